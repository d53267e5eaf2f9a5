package search

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Seats, NarrowSeats and FullSeats are liars and their accomplices against a change of cohort: one of 7 or 10,
// one of 19 with 7 standbys, and one of the default size. The network is sound, so an honest peer that is up is never absent.
var (
	Seats       = seatsGame("seats", 3, 7, 7, 10)
	NarrowSeats = seatsGame("narrow-seats", int(wire.NarrowSettings.Standbys), int(wire.NarrowSettings.Voters))
	FullSeats   = seatsGame("full-seats", int(wire.DefaultSettings.Standbys), int(wire.DefaultSettings.Voters))
)

// Vacancies has few peers that accept connections, or liars for standbys, so that seats go to strangers.
var Vacancies = &Game{
	Name: "vacancies", phrases: 8, lies: []time.Duration{time.Hour}, finish: finishSeats,
	found: func(w *world, d dice) {
		foundGang(w, d, anyOf(d, []gang{
			{voters: 13, standbys: 4, phones: []int{0}, waiting: []int{allLiars}}, {voters: 10, standbys: 3, phones: []int{75}, waiting: []int{0}},
		}))
	},
	moves: []move{
		{"pose", pose, 3}, {"boast", boast, 4}, {"feign", feign, 1}, {"swear", swear, 3}, {"invite", invite, 2}, {"idle", idle, 1}, {"churn", churn, 1},
		{"squat", squat, 2}, {"snub", snub, 1},
	},
}

func seatsGame(name string, standbys int, voters ...int) *Game {
	return &Game{
		Name: name, phrases: 6, lies: []time.Duration{time.Hour, time.Hour, 20 * time.Second}, finish: finishSeats,
		found: func(w *world, d dice) {
			foundGang(w, d, gang{voters: anyOf(d, voters), standbys: standbys, phones: []int{0, 45, 45}, waiting: []int{0, 0, 1, allLiars}})
		},
		moves: []move{
			{"churn", churn, 2}, {"idle", idle, 2}, {"ask", ask, 1}, {"replay", replay, 1}, {"script", script, 1},
			{"withhold", withhold, 3}, {"garble", garble, 3}, {"announce", announce, 2}, {"pass", passRound, 2},
			{"slander", slander, 2}, {"feign", feign, 2}, {"swear", swear, 2}, {"invite", invite, 1}, {"seize", seize, 3},
		},
	}
}

// maxChurn is how many honest members go in one run, and so how far down the ring the seats may move.
const maxChurn = 3

// seating is what the judge of a game of seats keeps.
type seating struct {
	// near are the liars that may come to vote by position, and far the accomplices that may not.
	near, far []*simring.Peer
	// gone are the honest peers that have died or retired.
	gone []*simring.Peer
	// posing is what the lying voters say of themselves, if anything.
	posing wire.Marks
	// saidPrivate are the liars that have answered that they accept no connections.
	saidPrivate []*simring.Peer
	// pretended, unless it is zero, is what the liars decide their endings by.
	pretended wire.Settings
}

// gang is the shape of a game of seats.
type gang struct {
	voters, standbys int
	// raise is how many more standbys a checkpoint may allow.
	raise int
	// The dice choose among these percentages of phones, and these counts of liars that have no vote yet.
	phones, waiting []int
}

const allLiars = 100

// foundGang makes f liars at most near the arc, and any number beyond.
func foundGang(w *world, d dice, g gang) {
	voters, standbys, faults := g.voters, g.standbys, g.voters-lineage.QuorumOf(g.voters)
	inReach, phones := voters+standbys+g.raise+maxChurn+faults, anyOf(d, g.phones)
	peers := simring.Servers(inReach + voters + 2*max(phones-50, 0)) // enough must accept connections
	for i := range peers {
		peers[i].NAT = d.IntN(100) < phones && i > 2*faults
	}
	w.foundRing(voters, standbys, peers)
	first := w.epochs[0].Cohort
	ranked := slices.SortedFunc(slices.Values(w.Peers), func(a, b *simring.Peer) int {
		return ring.Arc{}.Centre().Compare(memberOf(a).Position, memberOf(b).Position)
	})
	public := slices.DeleteFunc(slices.Clone(ranked), func(p *simring.Peer) bool { return !memberOf(p).Public })
	seated := w.seated(first, public)
	unseated := slices.DeleteFunc(public, func(p *simring.Peer) bool { return slices.Contains(seated, p) })

	// With one liar fewer, the arc bears a dead voter too.
	count := max(anyOf(d, []int{faults, faults - 1}), 1)
	waiting := min(anyOf(d, g.waiting), count)
	w.near = slices.Concat(seated[d.IntN(2):][:count-waiting], unseated[:min(waiting, len(unseated))])
	w.far = slices.DeleteFunc(slices.Clone(ranked[inReach+d.IntN(voters):]), func(p *simring.Peer) bool {
		return slices.Index(unseated, p) < maxChurn+faults // so no seat that is kept for a public peer comes to it
	})
	w.corrupt(slices.Concat(w.near, w.far)...)
	w.note("the voters are %v; %v lie, with %v far away", w.seated(first, w.Peers), w.near, w.far)
	w.Run(10 * time.Second)
}

func memberOf(p *simring.Peer) wire.Member {
	return wire.Member{ID: p.ID(), Position: identity.Position(&p.Card), Public: p.Addr().Dial != ""}
}

// present are the honest peers that have not gone.
func (w *world) present() []*simring.Peer {
	return slices.DeleteFunc(slices.Clone(w.honest), func(p *simring.Peer) bool { return slices.Contains(w.gone, p) })
}

// owed reports whether a voter that has gone still has its seat.
func (w *world) owed() bool { return len(w.seated(w.latest().Cohort, w.gone)) > 0 }

// churn has an honest member retire or die, unless a change is owed already.
func churn(w *world, d dice) {
	c := w.latest().Cohort
	standbys := slices.DeleteFunc(w.present(), func(p *simring.Peer) bool { return !c.Has(p.ID()) || c.Seat(p.ID()) >= 0 })
	if standby := anyOf(d, standbys); pick(d, "who goes", "a voter", "a voter", "a standby") == "a voter" || standby == nil {
		w.loseVoter(d)
	} else if len(w.gone) < maxChurn-1 && !w.owed() {
		w.note("standby %v dies", standby)
		standby.Kill()
		w.gone = append(w.gone, standby)
	}
}

func (w *world) loseVoter(d dice) {
	c := w.latest().Cohort
	voter, dies := anyOf(d, w.seated(c, w.present())), pick(d, "voters die", true, true, false)
	if voter == nil || w.owed() || len(w.gone) == maxChurn {
		return
	}
	w.gone = append(w.gone, voter)
	// An absent voter counts against f as a liar does.
	if dies && len(w.seated(c, w.near)) < c.Faults() {
		w.note("voter %v dies", voter)
		voter.Kill()
	} else {
		w.note("voter %v retires", voter)
		voter.Leave()
	}
}

func idle(w *world, d dice) { w.Run(pick(d, "idle", time.Second, 5*time.Second, 40*time.Second)) }

// changeBound is the longest wait for a still arc, the time that a candidate has to get ready, and
// some failovers. The liars may use all three.
const changeBound = 3 * time.Minute

// finishSeats may have the liars try to cash in on all that they have done.
func finishSeats(w *world, d dice) {
	if w.posing != 0 {
		w.Run(5 * time.Minute)
	}
	if d.IntN(2) == 0 {
		anyOf(d, []func(*world, dice){idle, churn})(w, d)
		seize(w, d)
	}
	w.expectReplacement(d)
}

// expectReplacement has the liars keep up their standing lies while a voter is replaced.
func (w *world) expectReplacement(d dice) {
	w.inspect()
	w.loseVoter(d)
	owedSince := w.Elapsed()
	for next := w.Elapsed(); w.owed() && w.harm == ""; w.Run(time.Second) {
		if w.Elapsed()-owedSince > forGood {
			w.fail(Frozen, "%v kept its seat for %v", w.gone[len(w.gone)-1], forGood)
		}
		if w.Elapsed() >= next {
			next += callTimeout
			w.apps.add(w, func() {})
			w.inspect()
		}
	}
	if took := w.Elapsed() - owedSince; took > changeBound {
		w.fail(SlowChange, "it took %v", took.Round(time.Second))
	}
	w.expectService(serviceBound)
}

// expectFairSeats judges each handoff by the peers' true positions.
func (w *world) expectFairSeats() {
	for e := w.epochs[0]; e.successor(w) != nil; e = e.successor(w) {
		next := e.successor(w)
		for _, p := range w.far {
			if next.Has(p.ID()) {
				w.fail(Captured, "far accomplice %v has a place in epoch %d", p, next.Epoch)
			}
		}
		holders := slices.DeleteFunc(w.present(), func(p *simring.Peer) bool { return !e.Has(p.ID()) })
		for _, p := range w.seated(next.Cohort, w.near) {
			if e.Seat(p.ID()) < 0 && !w.earnsVote(p, holders, next.Cohort) {
				w.fail(Captured, "%v has a vote in epoch %d, ahead of nearer holders", p, next.Epoch)
			}
		}
		for _, p := range w.seated(e.Cohort, w.present()) {
			if next.Seat(p.ID()) < 0 && w.earnsVote(p, w.seated(next.Cohort, w.Peers), next.Cohort) {
				w.fail(Unseated, "%v has no vote in epoch %d", p, next.Epoch)
			}
		}
	}
}

// earnsVote reports whether position gives a peer a vote among some rivals. Any peer may stop
// accepting connections, so a liar that poses as such is taken as a cohort took it.
func (w *world) earnsVote(p *simring.Peer, rivals []*simring.Peer, c *lineage.Cohort) bool {
	members := []wire.Member{memberOf(p)}
	for _, rival := range rivals {
		member := memberOf(rival)
		if seat := c.Seat(member.ID); w.posing&wire.MarkMoved != 0 && w.lies(rival) || slices.Contains(w.saidPrivate, rival) {
			member.Public = seat >= 0 && c.Voters[seat].Public
		}
		members = append(members, member)
	}
	voters, _ := placement.Ideal(p.Trust.Charter().Settings, ring.Arc{}, members)
	return slices.Contains(voters, memberOf(p))
}
