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

// A file with no checksum may be mistyped, so no request that names a key is sent until the app's
// stored keys have borne its secrets out. One readable key usually does. Any device can leave junk,
// so a file is refused only when every key has been seen. A sound file must not depend on every arc,
// or on reading a large ring, so a search that finds nothing against the file is soon given up.

const (
	maxStretches = 32
	stretchGap   = 100 * time.Millisecond
	// firstPageWait doubles for a stretch whose page does not come, since its link may be slow.
	firstPageWait = 4 * time.Second
	largestPage   = 256
	// A search that finds nothing against the file takes one part in timeoutParts of a request's timeout, up to longestSearch.
	timeoutParts  = 3
	longestSearch = 5 * time.Second
)

// vetting searches the ring, while a request waits for that.
type vetting struct {
	client    *Client
	evidence  evidence
	stretches []*stretch
	waiting   []*vetted
	again     *host.Alarm
	// thorough is set if it may not be given up.
	thorough bool
}

// stretch is a group, or a range of positions, that is left to search.
type stretch struct {
	kind   wire.OpKind
	from   cursor
	last   ring.Position
	limit  uint32
	wait   time.Duration
	cancel func()
}

// vetted is a request that waits.
type vetted struct {
	at    ring.Position
	timer host.Timer
	done  func(*Error)
	// search counts from began, which moves on until the request's arc has been found.
	began, search time.Duration
}

// VetThoroughly makes a file's clients wait until the ring has borne it out, however long that takes.
func VetThoroughly(a *App) { a.thorough = true }

func newVetting(c *Client, app *App) *vetting {
	v := &vetting{client: c, evidence: evidence{keys: c.keys, secrets: slices.Clone(app.Sealing)}, thorough: app.thorough}
	v.again = host.NewAlarm(c.host, v.widen)
	var groups []wire.ID
	if device := app.Grant.Device; device != nil {
		groups = device.Groups
	}
	if len(groups) == 0 {
		v.add(wire.OpScan, cursor{}, math.MaxUint64)
		if len(app.Sealing) > 1 {
			groups = []wire.ID{c.keys.sealingRecord.Group}
		}
	}
	for _, group := range groups {
		name := wire.Name{Group: group}
		at := name.Position(c.keys.app)
		v.add(wire.OpList, cursor{at, name}, at)
	}
	return v
}

func (v *vetting) add(kind wire.OpKind, from cursor, last ring.Position) {
	v.stretches = append(v.stretches, &stretch{kind: kind, from: from, last: last, limit: 1, wait: firstPageWait})
}

// await calls done later, with nil if the file may be used. The search also looks at the request's own position.
func (v *vetting) await(at ring.Position, timeout time.Duration, done func(*Error)) (cancel func()) {
	w := &vetted{at: at, done: done, began: v.client.host.Elapsed(), search: min(timeout/timeoutParts, longestSearch)}
	cancel = func() {
		w.timer.Stop()
		w.done = nil
	}
	w.timer = v.client.host.After(timeout, func() {
		cancel()
		done(Errorf(CodeUnavailable, "nothing was sent: this app file has no checksum, and the ring has not yet borne out its secrets "+
			"(%d stored keys could not be read). Try a longer timeout. `ringcohort accept` gives an app's file a checksum", v.evidence.unreadable))
	})
	v.waiting = append(v.waiting, w)
	for _, s := range v.stretches {
		v.split(s, at)
	}
	if i := slices.IndexFunc(v.stretches, func(s *stretch) bool { return s.from.at == at }); i >= maxStretches {
		v.stretches[0], v.stretches[i] = v.stretches[i], v.stretches[0]
	}
	v.again.Within(0)
	return cancel
}

func (v *vetting) split(s *stretch, at ring.Position) {
	if s.from.at < at && at <= s.last && len(v.stretches) < maxStretches {
		v.add(s.kind, cursor{at: at}, s.last)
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
	v.waiting = slices.DeleteFunc(v.waiting, func(w *vetted) bool { return w.done == nil })
	v.client.keys.advance(v.client.trust.Revoked)
	if len(v.stretches) == 0 || v.evidence.enough() || v.overdue() && !v.thorough && v.evidence.refusal() == nil {
		v.conclude()
		return
	}
	if len(v.waiting) == 0 {
		return
	}
	v.again.Within(stretchGap)
	for _, s := range v.stretches[:min(len(v.stretches), maxStretches)] {
		if s.cancel == nil {
			v.read(s)
		}
	}
}

// overdue reports whether a request has waited its part. Time in which the ring was out of reach does not count.
func (v *vetting) overdue() bool {
	now := v.client.host.Elapsed()
	for _, w := range v.waiting {
		if v.client.courier.Directory().At(w.at) == nil {
			w.began = now
		} else if now-w.began >= w.search {
			return true
		}
	}
	return false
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
				v.release(refusal)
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
		v.stretches = slices.DeleteFunc(v.stretches, func(other *stretch) bool { return other == s })
	}
	v.advance()
}

// conclude begins afresh after a refusal, since the junk that caused it may be deleted.
func (v *vetting) conclude() {
	v.again.Close()
	for _, s := range v.stretches {
		if s.cancel != nil {
			s.cancel()
		}
	}
	refusal := v.evidence.refusal()
	v.client.vetting = nil
	if refusal != nil {
		v.client.vetting = newVetting(v.client, &App{Grant: v.client.grant, Sealing: v.evidence.secrets, thorough: v.thorough})
	}
	v.release(refusal)
}

func (v *vetting) release(refusal *Error) {
	waiting := v.waiting
	v.waiting = nil
	for _, w := range waiting {
		if w.done == nil {
			continue
		}
		w.timer.Stop()
		if refusal == nil {
			w.done(nil)
		} else {
			w.done(new(*refusal))
		}
	}
}

// vet starts a request once its file may be used. Blinded names owe nothing to the file, and clear junk away.
func (r *request) vet(txn *Txn) {
	c := r.client
	if c.vetting == nil || len(txn.Checks) == 0 && !slices.ContainsFunc(txn.Ops, func(op Op) bool { return op.Blinded == "" || op.hasValue() }) {
		r.start()
		return
	}
	var at ring.Position
	if len(r.ops) > 0 {
		at = r.position()
	} else {
		at = r.checks[0].Name.Position(c.keys.app)
	}
	r.abandon = c.vetting.await(at, r.left(), func(refusal *Error) {
		r.abandon = nil
		if refusal != nil {
			r.fail(refusal)
			return
		}
		r.start()
	})
}

// vetList reads a page of a group once the file may be used.
func (c *Client) vetList(from cursor, limit int, timeout time.Duration, done func(Page, error)) (cancel func()) {
	op, deadline := wire.Op{Kind: wire.OpList}, c.host.Elapsed()+timeout
	if c.vetting == nil {
		return c.page(from, op, limit, timeout, done)
	}
	var stop func()
	stop = c.vetting.await(from.at, timeout, func(refusal *Error) {
		if refusal != nil {
			done(Page{}, refusal)
			return
		}
		stop = c.page(from, op, limit, deadline-c.host.Elapsed(), done)
	})
	return func() { stop() }
}
