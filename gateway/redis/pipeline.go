package redis

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Neighbours in a pipeline share a transaction. With a trip to the ring for each, a short pipeline
// outlasts a stock client's patience, and it sends everything again. Running them side by side
// instead would let others see them out of order.

const (
	batchCommands = ringcohort.MaxTxnKeys
	batchBytes    = 256 << 10
)

var (
	errStopping    = txnjson.Errorf("unavailable", "nothing was changed: the gateway is stopping")
	errTooLate     = txnjson.Errorf("unavailable", "nothing was changed: earlier commands used up this one's time; send fewer at once, or give the gateway a longer --timeout")
	errBehindDoubt = txnjson.Errorf("unavailable", "nothing was changed: an earlier write in this pipeline may yet be applied, and this must not overtake it")
)

// handleSome answers as many of the first commands as can go together. If it answers none, it will try fewer next time.
func (s *session) handleSome(ctx context.Context, waiting [][][]byte, due time.Time) (replies []any) {
	ctx, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	if time.Now().After(s.lastStart(due)) {
		s.barred = errTooLate
	}
	calls := s.batchOf(waiting[:min(len(waiting), batchCommands>>s.halvings)])
	if len(calls) <= 1 {
		s.halvings = max(0, s.halvings-1)
		return []any{s.handle(ctx, waiting[0])}
	}
	err := s.allOnce(calls, func() (err error) {
		replies, err = s.runBatch(ctx, calls)
		return err
	})
	switch {
	case err == nil:
		s.halvings = max(0, s.halvings-1)
		return replies
	case errors.Is(err, ringcohort.ErrUnavailable) || errors.Is(err, ringcohort.ErrOutcomeUnknown):
		return failures(calls, err)
	}
	// Nothing was changed, and some command is to blame, contended or suspect.
	for batchCommands>>s.halvings >= len(calls) {
		s.halvings++
	}
	return nil
}

// lastStart leaves a write a fair chance of a known outcome.
func (s *Server) lastStart(due time.Time) time.Time { return due.Add(-s.timeout / 5) }

func (s *session) batchOf(waiting [][][]byte) (calls []call) {
	if s.multi != nil || s.barred != nil {
		return nil
	}
	var bytes int64
	for _, words := range waiting {
		c, refusal := s.parse(words)
		if bytes += bytesOf(words); refusal != "" || c.run == nil || bytes > batchBytes || c.writes && s.unheard.suspects(c.digest, &s.trail) {
			break
		}
		calls = append(calls, c)
	}
	return calls
}

// runBatch tries once.
func (s *session) runBatch(ctx context.Context, calls []call) ([]any, error) {
	if replies, err := s.runBlind(ctx, calls); err != errMustRead {
		return replies, err
	}
	replies, err := s.attempt(ctx, calls, nil, false)
	all, _ := replies.([]any)
	return all, err
}

// failures leaves no read in doubt.
func failures(calls []call, err error) []any {
	replies := slices.Repeat([]any{err}, len(calls))
	for i, c := range calls {
		if !c.writes && inDoubt(err) {
			replies[i] = txnjson.Errorf("unavailable", "the writes beside this read got no answer")
		}
	}
	return replies
}
