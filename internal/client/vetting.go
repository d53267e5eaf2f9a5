package client

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A file with no checksum may be mistyped, so no request is sent until the app's
// stored keys have borne out the secrets that it rests on, or all of them have been seen. One readable
// key usually does. Any device can leave junk, so a file is refused only when every key has been seen.
//
// Time proves nothing: a mistyped file whose app's keys are out of reach gets the very answers
// that a sound file of an empty app does.

const (
	maxStretches = 32
	stretchGap   = 100 * time.Millisecond
	// firstPageWait doubles for a stretch whose page does not come, since its link may be slow.
	firstPageWait = 4 * time.Second
	largestPage   = 256
	// maxHints is how many of a request's keys are looked at first.
	maxHints = 8
	// searchLinger is how long the search goes on after a request has given up, for the sake of its retry.
	searchLinger = 10 * time.Minute
)

// reliance is how much of a file a request rests on. Each includes those before it.
type reliance uint8

const (
	onNames reliance = iota
	onSealing
	onAll
)

// vetting searches the ring, while a request waits for that and for a time afterwards.
type vetting struct {
	client   *Client
	evidence evidence
	// stretches cover all that is left to search. hints are groups that are likely to have a key.
	stretches, hints []*stretch
	waiting          []*vetted
	again            *host.Alarm
	// least is what every request waits for.
	least reliance
	// missed is the most that a request has waited for in vain. It is sought until lingersUntil.
	missed       reliance
	lingersUntil time.Duration
}

// stretch is a group, or a range of positions, that is left to search.
type stretch struct {
	kind   wire.OpKind
	from   cursor
	last   ring.Position
	limit  uint32
	wait   time.Duration
	cancel func()
	// owner is the request that named the group, if any did.
	owner *vetted
}

// vetted is a request that waits.
type vetted struct {
	needs reliance
	timer host.Timer
	done  func(*Error)
}

// VetThoroughly makes each request of a file's clients wait until the ring has borne out all of it.
func VetThoroughly(a *App) { a.least = onAll }

func newVetting(c *Client, app *App) *vetting {
	v := &vetting{client: c, evidence: evidence{keys: c.keys, secrets: slices.Clone(app.Sealing)}, least: app.least}
	v.again = host.NewAlarm(c.host, v.widen)
	if device := app.Grant.Device; device != nil && len(device.Groups) > 0 { // it may read nothing else
		v.evidence.carded = true
		for _, group := range device.Groups {
			v.stretches = append(v.stretches, v.listAfter(wire.Name{Group: group}, nil))
		}
		return v
	}
	v.add(cursor{}, math.MaxUint64)
	if len(app.Sealing) > 1 {
		v.hints = append(v.hints, v.listAfter(wire.Name{Group: c.keys.sealingRecord.Group}, nil))
	}
	return v
}

func (v *vetting) add(from cursor, last ring.Position) {
	v.stretches = append(v.stretches, &stretch{kind: wire.OpScan, from: from, last: last, limit: 1, wait: firstPageWait})
}

func (v *vetting) listAfter(name wire.Name, owner *vetted) *stretch {
	at := name.Position(v.client.keys.app)
	return &stretch{kind: wire.OpList, from: cursor{at, name}, last: at, limit: 1, wait: firstPageWait, owner: owner}
}

// lacks reports whether a request must wait. It is false if there is no vetting.
func (v *vetting) lacks(needs reliance) bool {
	return v != nil && !v.evidence.proves(max(needs, v.least))
}

// await calls done later, with nil if the file may be used. The search first looks at the request's own keys.
func (v *vetting) await(needs reliance, names []wire.Name, timeout time.Duration, done func(*Error)) (cancel func()) {
	w := &vetted{needs: needs, done: done}
	cancel = func() {
		w.timer.Stop()
		w.done = nil
		v.missed, v.lingersUntil = max(v.missed, needs), v.client.host.Elapsed()+searchLinger
	}
	w.timer = v.client.host.After(timeout, func() {
		cancel()
		done(Errorf(CodeUnavailable, "nothing was sent: this app file has no checksum, and the ring has not yet borne out its secrets "+
			"(%d stored keys could not be read). Retry, or try a longer timeout. `ringcohort accept` gives an app's file a checksum", v.evidence.unreadable))
	})
	v.waiting = append(v.waiting, w)
	for _, name := range names[:min(len(names), maxHints)] {
		v.hints = append(v.hints, v.listAfter(wire.Name{Group: name.Group}, w))
		if name.Key != name.Group && name.Key != (wire.ID{}) { // a group may be large, so also from just before the key
			clear(name.Key[len(name.Key)/2:])
			v.hints = append(v.hints, v.listAfter(name, w))
		}
	}
	v.again.Within(0)
	return cancel
}

func (v *vetting) split(s *stretch, at ring.Position) {
	if s.from.at < at && at <= s.last && len(v.stretches) < maxStretches {
		v.add(cursor{at: at}, s.last)
		s.last = at - 1
	}
}

// widen halves each stretch that passes its arc, so that neither a large ring nor a silent arc holds the search up.
func (v *vetting) widen() {
	for _, s := range v.stretches {
		if cohort := v.client.courier.Directory().At(s.from.at); s.cancel != nil && (cohort == nil || !cohort.Arc.Contains(s.last)) {
			v.split(s, s.last-(s.last-s.from.at)/2)
		}
	}
	v.advance()
}

func (v *vetting) advance() {
	v.client.keys.advance(v.client.trust.Revoked)
	if len(v.stretches) == 0 || !v.lacks(onAll) {
		v.conclude()
		return
	}
	v.release(nil, func(w *vetted) bool { return !v.lacks(w.needs) })
	v.hints = slices.DeleteFunc(v.hints, func(s *stretch) bool { return s.cancel == nil && s.owner != nil && s.owner.done == nil })
	if len(v.waiting) == 0 && (!v.lacks(v.missed) || v.client.host.Elapsed() >= v.lingersUntil) {
		return
	}
	v.again.Within(stretchGap)
	for _, s := range slices.Concat(v.hints[:min(len(v.hints), maxStretches)], v.stretches[:min(len(v.stretches), maxStretches)]) {
		if s.cancel == nil {
			v.read(s)
		}
	}
}

func (v *vetting) read(s *stretch) {
	c, op := v.client, wire.Op{Kind: s.kind, Name: s.from.after, Limit: s.limit}
	if s.kind == wire.OpScan {
		op.Item = uint64(s.from.at)
	}
	s.cancel = within(c, s.wait,
		func(answered func(courier.Delivery)) *courier.Errand {
			return c.courier.Read(s.from.at, wire.Query{App: c.keys.app, Ops: []wire.Op{op}}, answered)
		},
		func(d courier.Delivery) (courier.Delivery, error) { return d, nil },
		func(d courier.Delivery, err error) {
			s.cancel = nil
			refusal, _ := errors.AsType[*Error](err)
			switch {
			case refusal != nil && !refusal.Retryable():
				v.lingersUntil = 0
				v.release(refusal, everyRequest)
			case refusal != nil:
				s.limit, s.wait = 1, min(2*s.wait, time.Minute)
			case len(d.Answer.Ops) == 1 && c.inOrder(s.kind, s.from, d.Cohort.Arc.Arc, &d.Answer.Ops[0]):
				v.take(s, d.Cohort.Arc.Arc, &d.Answer.Ops[0])
			}
		})
}

func (v *vetting) take(s *stretch, arc ring.Arc, page *wire.OpResult) {
	for i := range page.Keys {
		v.evidence.add(&page.Keys[i])
	}
	s.from, s.limit = cursor{ring.Position(page.Item), page.After}, min(s.limit+uint32(len(page.Keys)), largestPage)
	if !page.More {
		s.from = cursor{at: arc.Last() + 1}
	}
	if !page.More && arc.Last() >= s.last || s.from.at > s.last {
		ended := func(other *stretch) bool { return other == s }
		v.stretches, v.hints = slices.DeleteFunc(v.stretches, ended), slices.DeleteFunc(v.hints, ended)
	}
	v.advance()
}

// conclude begins afresh after a refusal, since the junk that caused it may be deleted.
func (v *vetting) conclude() {
	v.again.Close()
	for _, s := range slices.Concat(v.hints, v.stretches) {
		if s.cancel != nil {
			s.cancel()
		}
	}
	refusal := v.evidence.refusal()
	v.client.vetting = nil
	if refusal != nil {
		v.client.vetting = newVetting(v.client, &App{Grant: v.client.grant, Sealing: v.evidence.secrets, least: v.least})
	}
	v.release(nil, func(w *vetted) bool { return !v.lacks(w.needs) })
	v.release(refusal, everyRequest)
}

func everyRequest(*vetted) bool { return true }

// release ends the waits of some requests, and forgets those that have gone.
func (v *vetting) release(refusal *Error, which func(*vetted) bool) {
	for _, w := range slices.Clone(v.waiting) {
		done := w.done
		if done == nil || !which(w) {
			continue
		}
		w.timer.Stop()
		w.done = nil
		if refusal == nil {
			done(nil)
		} else {
			done(new(*refusal))
		}
	}
	v.waiting = slices.DeleteFunc(v.waiting, func(w *vetted) bool { return w.done == nil })
}

// vet admits a request once its file may be used for it.
func (r *request) vet() {
	c, needs := r.client, onNames
	// A delete by blinded name rests on the secrets too, since they are what made the key look like junk.
	// The record of rekeys is what bears a new secret out, so it cannot wait for that.
	if r.writes && slices.ContainsFunc(r.ops, func(op wire.Op) bool { return op.Name != c.keys.sealingRecord }) {
		needs = onSealing
	}
	if !c.vetting.lacks(needs) {
		r.admit()
		return
	}
	var names []wire.Name
	for i := range r.ops {
		names = append(names, r.ops[i].Name)
	}
	for i := range r.checks {
		names = append(names, r.checks[i].Name)
	}
	r.abandon = c.vetting.await(needs, slices.Compact(names), r.left(), func(refusal *Error) {
		r.abandon = nil
		if refusal != nil {
			r.fail(refusal)
			return
		}
		if r.writes {
			r.reseal() // the search may have heard of a revocation
		}
		r.admit()
	})
}

// vetPage reads a page once the file may be used.
func (c *Client) vetPage(from cursor, op wire.Op, limit int, timeout time.Duration, done func(Page, error)) (cancel func()) {
	deadline := c.host.Elapsed() + timeout
	if !c.vetting.lacks(onNames) {
		return c.page(from, op, limit, timeout, done)
	}
	var names []wire.Name
	if op.Kind == wire.OpList {
		names = append(names, from.after)
	}
	var stop func()
	stop = c.vetting.await(onNames, names, timeout, func(refusal *Error) {
		if refusal != nil {
			done(Page{}, refusal)
			return
		}
		stop = c.page(from, op, limit, deadline-c.host.Elapsed(), done)
	})
	return func() { stop() }
}
