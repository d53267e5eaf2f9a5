package placement

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An arc goes back to a peer that shed it only when a loss calls for a copy. The peer remembers, since voters change.

// shedPrefix begins the key of each arc that this peer has shed. The value is the arc.
var shedPrefix = []byte("p/shed/")

func loadShed(disk kv.Reader) (arcs []ring.Arc) {
	for _, arc := range kv.Records[wire.Arc](disk, shedPrefix) {
		arcs = append(arcs, arc.Arc)
	}
	return arcs
}

// noteShed remembers an arc that this peer has, if it no longer offers it.
func (g *guest) noteShed(arc ring.Arc) {
	if !g.offer.covers(arc) {
		g.rememberShed(arc)
	}
}

func (g *guest) rememberShed(arc ring.Arc) {
	if !slices.Contains(g.shed, arc) {
		g.shed = append(g.shed, arc)
		g.disk.Write([]kv.Change{{Key: arc.Key(shedPrefix), Value: wire.Bytes(&wire.Arc{Arc: arc})}})
		g.disk.AfterSync(func() {})
	}
}

// forgetShed is for an arc that this peer holds, and offers. The rest of a wider one that it shed stays shed.
func (g *guest) forgetShed(held ring.Arc) {
	for i := 0; i < len(g.shed); {
		arc := g.shed[i]
		if !arc.Overlaps(held) {
			i++
			continue
		}
		if !held.Covers(arc) {
			for _, half := range arc.Halves() {
				g.rememberShed(half)
			}
		}
		g.disk.Write([]kv.Change{{Key: arc.Key(shedPrefix)}})
		g.shed = slices.Delete(g.shed, i, i+1)
	}
}

// meant reports whether an invitation is to count. One to an arc that this peer has shed does only if its voter
// has just heard so, and asks again.
func (g *guest) meant(m *wire.Invite) bool {
	return !slices.ContainsFunc(g.shed, m.Arc.Overlaps) || slices.ContainsFunc(g.invitations, func(i invitation) bool {
		return i.arc == m.Arc.Arc && i.voter == m.Voter && g.host.Elapsed()-i.at < answerLasts && (i.meant || i.nonce != m.Nonce)
	})
}

// withoutShedders leaves out the candidates that have shed the arc, but for one for each voter that is lost and
// as many as keep the floor. They keep their turns, so no farther stranger is wanted instead.
func (a *arcState) withoutShedders(q queue, h holders) []wire.Member {
	if a.hedges() || a.stranded(q.candidates) {
		return q.candidates
	}
	shedders := slices.DeleteFunc(slices.Clone(q.candidates), func(m wire.Member) bool {
		w := a.findWatch(m.ID)
		return w == nil || !w.shed || a.cohort.Has(m.ID)
	})
	spare := len(h.live) + len(a.wantedStrangers(q)) - max(Floor(a.settings())-h.awaited, int(a.settings().Voters))
	needed := min(max(a.recallsOwed(h), len(shedders)-spare, 0), len(shedders))
	return slices.DeleteFunc(q.candidates, func(m wire.Member) bool { return has(shedders[needed:], m.ID) })
}
