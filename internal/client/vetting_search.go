package client

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxStretches = 32
	stretchGap   = 100 * time.Millisecond
	// firstPageWait doubles for a stretch whose page does not come, since its link may be slow.
	firstPageWait   = 4 * time.Second
	longestPageWait = time.Minute
)

// stretch is a group, or a range of positions, that is left to search.
type stretch struct {
	kind   wire.OpKind
	from   cursor
	last   ring.Position
	limit  uint32
	wait   time.Duration
	cancel func()
	// owner is the request that named the key which a hint seeks. A hint with none seeks a record.
	owner  *vetted
	sought wire.Name
}

func stop(stretches []*stretch) {
	for _, s := range stretches {
		if s.cancel != nil {
			s.cancel()
		}
	}
}

func (v *vetting) beginSearch() {
	stop(v.stretches)
	v.stretches, v.began = nil, wire.TimeOf(v.client.host.Now())
	keys := v.client.keys
	switch v.scope {
	case ownGroups:
		v.stretches = v.listings(v.client.grant.Device.Groups, 1)
	case attestationOnly:
		v.stretches = v.listings(keys.attestations[:], txn.MaxPage)
	case wholeApp:
		v.add(cursor{}, math.MaxUint64)
		if v.seeksRecords() {
			return
		}
		v.hints = append(v.hints, v.listings(keys.attestations[:], txn.MaxPage)...)
		if len(v.evidence.secrets) > 1 {
			v.hints = append(v.hints, v.listAfter(wire.Name{Group: keys.sealingRecord.Group}, 1))
		}
	}
}

// seeksRecords reports whether an attestation may be about to come, which junk must not outrun.
func (v *vetting) seeksRecords() bool {
	return slices.ContainsFunc(v.hints, func(s *stretch) bool { return s.owner == nil })
}

func (v *vetting) add(from cursor, last ring.Position) {
	v.stretches = append(v.stretches, &stretch{kind: wire.OpScan, from: from, last: last, limit: 1, wait: firstPageWait})
}

func (v *vetting) listings(groups []wire.ID, limit uint32) (all []*stretch) {
	for _, group := range groups {
		all = append(all, v.listAfter(wire.Name{Group: group}, limit))
	}
	return all
}

func (v *vetting) listAfter(name wire.Name, limit uint32) *stretch {
	at := name.Position(v.client.keys.app)
	return &stretch{kind: wire.OpList, from: cursor{at, name}, last: at, limit: limit, wait: firstPageWait}
}

// lookAt lists from just before a key, since a get would not bring its sealed name. A device searches that group first.
func (v *vetting) lookAt(name wire.Name, owner *vetted) {
	hint := v.listAfter(justBefore(name), 1)
	hint.owner, hint.sought = owner, name
	v.hints, owner.unseen = append(v.hints, hint), owner.unseen+1
	if i := slices.IndexFunc(v.stretches, func(s *stretch) bool { return s.from.after.Group == name.Group }); i > 0 {
		v.stretches = slices.Concat(v.stretches[i:i+1], v.stretches[:i], v.stretches[i+1:])
	}
}

// widen halves each stretch that passes its arc, so that neither a large ring nor a silent arc holds the search up.
func (v *vetting) widen() {
	for _, s := range v.stretches {
		cohort, middle := v.client.courier.Directory().At(s.from.at), s.last-(s.last-s.from.at)/2
		if s.cancel != nil && (cohort == nil || !cohort.Arc.Contains(s.last)) && s.from.at < middle && len(v.stretches) < maxStretches {
			v.add(cursor{at: middle}, s.last)
			s.last = middle - 1
		}
	}
	v.advance()
}

// readOn reads the hints that a request waits for, and the stretches if the search is wanted.
func (v *vetting) readOn(searching bool) {
	v.hints = slices.DeleteFunc(v.hints, func(s *stretch) bool {
		needless := s.owner != nil && (s.owner.done == nil || s.owner.needsAll && !v.wasEmpty)
		if needless && s.cancel != nil {
			s.cancel()
		}
		return needless
	})
	if !searching && len(v.waiting) == 0 {
		return
	}
	v.again.Within(stretchGap)
	due := v.hints[:min(len(v.hints), MaxTxnKeys)]
	if searching {
		due = slices.Concat(due, v.stretches[:min(len(v.stretches), maxStretches)])
	}
	for _, s := range due {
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
				waiting := v.waiting
				v.waiting = nil
				for _, w := range waiting {
					v.release(w, refusal)
				}
				v.lingersUntil = 0
			case refusal != nil:
				s.wait = min(2*s.wait, longestPageWait)
				if slices.Contains(v.stretches, s) {
					s.limit = 1
				}
			case len(d.Answer.Ops) == 1 && c.inOrder(s.kind, s.from, d.Cohort.Arc.Arc, &d.Answer.Ops[0]):
				v.take(s, d.Cohort.Arc.Arc, &d.Answer.Ops[0])
			}
		})
}

func (v *vetting) take(s *stretch, arc ring.Arc, page *wire.OpResult) {
	found := silent
	for i := range page.Keys {
		if finding := v.evidence.add(&page.Keys[i]); page.Keys[i].Name == s.sought {
			found = finding
		}
	}
	if w := s.owner; w != nil {
		if w.unseen--; found == readable {
			w.generations = append(w.generations, generationOf(&page.Keys[0]))
		}
		w.needsAll = w.needsAll || found == foreign || found == silent && v.scope != ownGroups
	}
	s.from, s.limit = cursor{ring.Position(page.Item), page.After}, min(s.limit+uint32(len(page.Keys)), txn.MaxPage)
	if !page.More {
		s.from = cursor{at: arc.Last() + 1}
	}
	ended := func(other *stretch) bool { return other == s }
	if !page.More && arc.Last() >= s.last || s.from.at > s.last {
		v.stretches = slices.DeleteFunc(v.stretches, ended)
	}
	v.hints = slices.DeleteFunc(v.hints, ended)
	v.advance()
}

// generationOf takes a readable key. Before rules 5 its name kept the seal of its first write.
func generationOf(listed *wire.Listed) uint8 {
	if len(listed.Value) > 0 {
		return listed.Value[0]
	}
	return listed.Label[0]
}

func justBefore(name wire.Name) wire.Name {
	for i := len(name.Key) - 1; i >= 0; i-- {
		if name.Key[i]--; name.Key[i] != math.MaxUint8 {
			break
		}
	}
	return name
}
