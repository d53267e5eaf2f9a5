package ringcohort

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
)

// JoinWith gives Join a RequestID, and perhaps FirstSending. For an hour, whoever has that id and the invitation can get the member's file.
func JoinWith(options ...WriteOption) Option {
	return func(s *settings) { s.joining = append(s.joining, options...) }
}

// Join uses an invitation up, and gives the member's file, which must be saved. A used or expired one gives ErrNotFound.
// After ErrOutcomeUnknown or a crash, call it again within the hour. It keeps its request id for that, where Remember says.
func Join(ctx context.Context, invitation string, options ...Option) (file *App, err error) {
	guest, err := client.ParseLink(invitation)
	if err != nil {
		return nil, err
	}
	s, named := settingsOf(options), Txn{Ops: make([]Op, 1)}
	for _, option := range s.joining {
		option(&named)
	}
	if len(s.joining) > 0 && (named.RequestID == "" || len(named.Checks) > 0 || !reflect.ValueOf(named.Ops[0]).IsZero()) {
		return nil, client.Errorf(client.CodeInvalid, "JoinWith needs a RequestID, and takes only FirstSending besides")
	}
	c, err := connect(guest, "", options)
	if err != nil {
		return nil, members.Spent(err)
	}
	defer c.Close()
	take := func(id string, first bool) (err error) {
		c.members.Do = func(ctx context.Context, txn Txn) (Reply, error) {
			txn.RequestID, txn.FirstSending = id, first && txn.RequestID == ""
			return c.Do(ctx, txn)
		}
		if file, err = c.members.Join(ctx); err == nil && client.OnRingOf(file, guest).Unclaimed {
			file, err = claim(ctx, file, id, options)
		}
		return err
	}
	if named.RequestID != "" {
		err = take(named.RequestID, named.FirstSending)
	} else {
		err = members.WithJoinID(guest, s.joinPath(guest), take)
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

func claim(ctx context.Context, issued *App, secret string, options []Option) (*App, error) {
	var opened []*Client
	defer func() {
		for _, c := range opened {
			c.Close()
		}
	}()
	open := func(file *App) (*members.App, error) {
		c, err := connect(file, "", append(slices.Clip(options), Remember("")))
		if err != nil {
			return nil, err
		}
		opened = append(opened, c)
		return c.members, nil
	}
	first, err := open(issued)
	if err != nil {
		return nil, err
	}
	claimed, err := first.Claim(ctx, secret, open)
	if err != nil {
		return nil, err
	}
	return client.OnRingOf(claimed, issued), nil
}

// joinPath is empty if nothing is to be remembered.
func (s *settings) joinPath(guest *App) string {
	memory := s.memoryOr(cachedMemory(guest))
	if memory == "" {
		return ""
	}
	return fmt.Sprintf("%s.joining-%s", memory, guest.Grant.Acting().Pass)
}
