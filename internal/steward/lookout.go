package steward

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A lookup ends at the first holder that answers, and asks about one position. That holder may have slept through
// a handoff or a split, and a recovery from its copy would roll back every part of the arc that has gone on.

const (
	lookEvery = time.Second
	// maxPlaces bounds the positions that a lookout asks about, and maxAsked the peers beside its seeds that it asks about each at a time.
	maxPlaces = 16
	maxAsked  = 64
)

// lookout keeps asking who holds the parts of an arc, whoever has answered already.
type lookout struct {
	*visit
	arc    ring.Arc
	began  time.Time
	alarm  *host.Alarm
	places []ring.Position
	asked  map[ring.Position][]wire.Hint
	held   []heldCohort
}

// heldCohort is a proved cohort, and where one of its members has said that it has a copy.
type heldCohort struct {
	*lineage.Cohort
	addr string
}

// lookOut asks the peers that the steward remembers, present and former, as well as those that she was given. It runs until its loop is closed.
func (s *Steward) lookOut(trust *identity.Trust, access Access, arc ring.Arc) (*lookout, error) {
	access.everyPeer = true
	v, err := s.visitWith(trust.Fork(), access)
	if err != nil {
		return nil, err
	}
	l := &lookout{visit: v, arc: arc, began: time.Now(), places: []ring.Position{arc.Start, arc.Last()}}
	v.loop.Call(func() {
		v.also = l
		l.alarm = host.NewAlarm(v.loop, l.askAll)
		l.askAll()
	})
	return l, nil
}

func (l *lookout) askAll() {
	l.alarm.Within(lookEvery)
	l.asked = map[ring.Position][]wire.Hint{}
	for _, at := range l.places {
		l.ask(at, l.seeds)
	}
}

func (l *lookout) ask(at ring.Position, peers []wire.Hint) {
	question := &wire.Locate{Position: at, Serial: l.trust.Charter().Serial, Known: lineage.Brief}
	for _, peer := range peers {
		if asked := l.asked[at]; len(asked) < len(l.seeds)+maxAsked && !slices.Contains(asked, peer) {
			l.asked[at] = append(asked, peer)
			l.loop.Send(host.Addr{ID: peer.ID, Dial: peer.Addr}, question)
		}
	}
}

// Receive comes after the courier has checked the lineage. A long one is known by the next round.
func (l *lookout) Receive(from host.Sender, m wire.Message) {
	located, ok := m.(*wire.Located)
	if !ok || !slices.Contains(l.places, located.Position) {
		return
	}
	l.ask(located.Position, located.Hints[:min(len(located.Hints), maxAsked/8)])
	if located.Lineage == nil {
		return
	}
	cohort := l.Directory().Get(located.Lineage.Cohort.Hash())
	if cohort == nil || !cohort.Arc.Overlaps(l.arc) {
		return
	}
	if located.Holds && cohort.Has(from.ID) && !slices.ContainsFunc(l.held, func(h heldCohort) bool { return h.ID == cohort.ID }) {
		l.held = append(l.held, heldCohort{cohort.Cohort, from.Dial})
	}
	for depth := l.arc.Depth; depth < cohort.Arc.Depth; depth++ {
		for _, half := range ring.ArcAt(cohort.Arc.Start, depth).Halves() {
			if len(l.places) < maxPlaces && !slices.ContainsFunc(l.places, half.Contains) {
				l.places = append(l.places, half.Start)
			}
		}
	}
}

func (*lookout) LinkDown(wire.Key) {}

// find gives a cohort that is held in some part of the arc, or nil. Peers get lastAnswerWait in all to answer.
func (l *lookout) find(such func(*lineage.Cohort) bool) (found *heldCohort) {
	time.Sleep(time.Until(l.began.Add(lastAnswerWait)))
	l.loop.Call(func() {
		if i := slices.IndexFunc(l.held, func(h heldCohort) bool { return such(h.Cohort) }); i >= 0 {
			found = new(l.held[i])
		}
	})
	return found
}

// checkNewest refuses a recovery from a cohort that has been succeeded, while a holder of the successor runs.
func (l *lookout) checkNewest(lost *lineage.Cohort) error {
	later := l.find(func(c *lineage.Cohort) bool { return c.Outranks(lost) })
	if later == nil {
		return nil
	}
	return fmt.Errorf("arc %s has a later cohort than these survivors know of, and recovering from them would undo what it has saved. "+
		"Restart them with --join %s, which holds arc %s. If that arc is out, run `ringcohort recover` on it with --via %[2]s", lost.Arc.Arc, later.addr, later.Arc.Arc)
}
