package client

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A client reads a group's grant and generation once, and goes by them until voters deny a request or give it something
// that is sealed with a later secret. It then reads them again, and if they have changed, repeats the request.
// A write that seals a name, a value or a note reads them first: holders would see it even if it were denied, and a removed member may be one.

// wanted is a group whose state a request depends on.
type wanted struct {
	group wire.ID
	// first is whether the state must be known before anything is sent, and payee whether only the public part is to be had.
	first, payee bool
	// fresh is whether it must have been read since the request began.
	fresh bool
}

// errRights, as an Error's Cause, means that the client refused a request by the rights that it knew of.
var errRights = errors.New("the member's rights may have changed")

func (k *keyring) statesOf(groups []wanted) (states []groupState, behind bool) {
	for _, w := range groups {
		g := cmp.Or(k.members.groups[w.group], &groupKeys{})
		states, behind = append(states, g.groupState), behind || k.isMember() && g.seen > g.upTo
	}
	return states, behind
}

// withGroups runs a request for as long as it fails for a stale state.
func withGroups[T any](c *Client, groups []wanted, writes bool, timeout time.Duration, done func(T, error), begin func(time.Duration, func(T, error)) func()) (cancel func()) {
	groups = slices.DeleteFunc(slices.Clone(groups), c.offCard) // the request itself is then denied, unsent
	r := &groupsRun[T]{Client: c, groups: groups, writes: writes, deadline: c.host.Elapsed() + timeout, done: done, begin: begin}
	unknown := slices.DeleteFunc(slices.Clone(groups), func(w wanted) bool {
		g := c.keys.members.groups[w.group]
		return !w.fresh && (!w.first || g != nil && g.known)
	})
	if len(unknown) == 0 {
		r.try()
	} else {
		r.stop = c.load(unknown, timeout, func(err error) {
			if err != nil {
				r.done(*new(T), err)
			} else {
				r.try()
			}
		})
	}
	return func() { r.stop() }
}

func (c *Client) offCard(w wanted) bool {
	device := c.grant.Device
	return device != nil && len(device.Groups) > 0 && !slices.Contains(device.Groups, w.group)
}

type groupsRun[T any] struct {
	*Client
	groups   []wanted
	writes   bool
	deadline time.Duration
	begin    func(time.Duration, func(T, error)) func()
	done     func(T, error)
	stop     func()
}

func (r *groupsRun[T]) left() time.Duration { return max(r.deadline-r.host.Elapsed(), 0) }

func (r *groupsRun[T]) try() {
	r.keys.forgetOthers(r.groups)
	before, _ := r.keys.statesOf(r.groups)
	r.stop = r.begin(r.left(), func(value T, err error) {
		refused := errors.Is(err, &Error{Code: CodeDenied}) || errors.Is(err, errRights)
		if _, behind := r.keys.statesOf(r.groups); !behind && (!refused || len(r.groups) == 0) {
			r.done(value, err)
			return
		}
		mayHaveApplied := r.writes && (err == nil || errors.Is(err, &Error{Code: CodeOutcomeUnknown}))
		if r.writes && !refused && !mayHaveApplied { // it has no results to open
			r.done(value, err)
			return
		}
		r.stop = r.load(r.groups, r.left(), func(unloaded error) {
			switch after, _ := r.keys.statesOf(r.groups); {
			case unloaded != nil && !mayHaveApplied:
				r.done(*new(T), unloaded)
			case unloaded != nil || slices.Equal(before, after):
				r.done(value, err)
			case mayHaveApplied:
				r.fallBackOn(value, err)
				fallthrough
			default:
				r.try()
			}
		})
	})
}

// fallBackOn keeps a write's outcome, in case its resend fails in a way that would deny it.
func (r *groupsRun[T]) fallBackOn(first T, firstErr error) {
	done := r.done
	r.done = func(value T, err error) {
		if err != nil {
			value, err = first, firstErr
		}
		done(value, err)
	}
}

// load reads the states of some groups, of which there must be one.
func (c *Client) load(groups []wanted, timeout time.Duration, done func(error)) (cancel func()) {
	var stops []func()
	cancel = func() {
		for _, stop := range stops {
			stop()
		}
	}
	var denial error
	waiting := len(groups)
	for _, w := range groups {
		q := wire.Query{App: c.keys.app, Ops: []wire.Op{{Kind: wire.OpGet, Name: txn.RecordName(w.group, txn.RecordSecrets, 0)}}}
		if c.keys.isMember() && !w.payee {
			q.Ops = append(q.Ops, wire.Op{Kind: wire.OpGet, Name: txn.RecordName(w.group, txn.RecordGrant, c.keys.members.self.Member)})
		}
		ask := func(answered func(courier.Delivery)) *courier.Errand {
			return c.courier.Read(q.Ops[0].Name.Position(q.App), q, answered)
		}
		stops = append(stops, within(c, timeout, ask, func(d courier.Delivery) (bool, error) { return true, c.keys.learn(w.group, d.Answer.Ops) }, func(_ bool, err error) {
			if errors.Is(err, &Error{Code: CodeDenied}) { // an inquiry's results may need the other groups
				denial, err = cmp.Or(denial, c.keys.unlearn(w, err)), nil
			}
			if waiting--; err != nil || waiting == 0 {
				cancel()
				done(cmp.Or(denial, err))
			}
		}))
	}
	return cancel
}

func (k *keyring) unlearn(w wanted, denial error) error {
	if g := k.members.groups[w.group]; g != nil {
		g.known = false
	}
	failure, _ := errors.AsType[*Error](denial)
	switch {
	case !k.isMember() || errors.Is(denial, ErrCardEnded):
		failure.Cause = ErrCardEnded // nothing else keeps the owner from a group
		return failure
	case w.payee:
		failure = errNoPayee()
	}
	failure.Cause = errRights
	return failure
}

// learn takes a group's secrets record, and the member's grant if that was read too.
func (k *keyring) learn(group wire.ID, found []wire.OpResult) error {
	if len(found) == 0 {
		return Errorf(CodeInvalid, "the ring gave no results for a group's secrets")
	}
	g, secrets := k.keysOf(group), txn.ParseSecrets(found[0].Value)
	if !k.isMember() && secrets.Next != 0 && k.rootOf(group, uint8(secrets.Next>>32)) == (wire.ID{}) {
		return Errorf(CodeDenied, "the group's secrets come from a newer file of this app: use that")
	}
	if len(found) > 1 {
		grant := txn.ParseRights(found[1].Value)
		plain, _ := k.openGrant(group, grant.Sealed) // it is then no ladder
		l, blinding, ok := parseLadder(plain, grant.Generation)
		if !ok || grant.Generation < secrets.Present {
			return Errorf(CodeDenied, "this pass cannot open its grant: the app's owner must reset the member")
		}
		g.right, g.upTo, g.ladder, g.blinder = grant.Right, l.upTo, l, hmac.New(sha256.New, blinding[:])
	}
	g.known, g.present, g.next, g.noteKey, g.seen = true, secrets.Present, secrets.Next, secrets.NoteKey, 0
	return nil
}
