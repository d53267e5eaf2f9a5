package liars_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The bounds on a captured arc must not harm an honest one that is far larger than its neighbours.

const hundredth = smallBudget / 100

// lopsidedRing has data in its first arc alone.
type lopsidedRing struct {
	*simring.Ring
	t   *testing.T
	app *simring.App
	// keys are those that have been written, and next is where to look for another.
	keys []string
	next int
}

func newLopsidedRing(t *testing.T, seed uint64, peers int, arcs uint) *lopsidedRing {
	return foundLopsided(t, seed, peers, arcs, wire.Settings{Voters: 4, ArcPeers: 1000})
}

func foundLopsided(t *testing.T, seed uint64, peers int, arcs uint, settings wire.Settings) *lopsidedRing {
	r, err := simring.New(simring.Config{World: sim.Config{Seed: seed}, Peers: simring.Servers(peers), Arcs: arcs, Settings: settings})
	require.NoError(t, err)
	r.Run(10 * time.Second)
	return &lopsidedRing{Ring: r, t: t, app: r.NewApp("shop")}
}

func (r *lopsidedRing) limit(peers ...*simring.Peer) {
	for _, p := range peers {
		p.SetCapacity(smallBudget)
	}
	r.Run(10 * time.Second)
}

// grow writes up to so many hundredths of a small budget, and stops if the arc is full.
func (r *lopsidedRing) grow(hundredths int, pause time.Duration) {
	for range hundredths {
		key := r.newKey(r.Genesis.Founding.Cohorts[0])
		if err := r.app.Put(key, string(make([]byte, hundredth))); err != nil {
			require.ErrorContains(r.t, err, "full")
			return
		}
		r.keys = append(r.keys, key)
		r.Run(pause)
	}
}

func (r *lopsidedRing) newKey(in wire.Cohort) string {
	for {
		r.next++
		if key := fmt.Sprint("key", r.next); in.Arc.Contains(r.app.Position(key)) {
			return key
		}
	}
}

func (r *lopsidedRing) deleteAll() {
	for _, key := range r.keys {
		_, err := r.app.Do(client.Op{Kind: client.OpDelete, Key: key})
		require.NoError(r.t, err)
	}
	r.keys = nil
}

// Nobody can take the small voter's seat, and one voter's lack of room does not make an arc full.
func TestAVoterCatchesUpWithAnArcThatHasPassedItsRoom(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*lopsidedRing){
		"and stays so":   func(*lopsidedRing) {},
		"and is emptied": func(r *lopsidedRing) { r.deleteAll(); r.grow(1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newLopsidedRing(t, 1, 4, 2)
			r.limit(r.Peers[0])
			r.Peers[0].Kill()
			r.grow(88, 0)
			meanwhile(r)
			r.Peers[0].Restart()
			r.Run(time.Minute)
			r.Peers[1].Kill()
			r.deleteAll()
		})
	}
}

// The blocks past the room cite a cohort of another arc, which the voter has never heard of.
func TestAVoterPastItsRoomLearnsTheCohortsThatItsBlocksCite(t *testing.T) {
	t.Parallel()
	r := newLopsidedRing(t, 1, 40, 32)
	small := r.Voters(0)[1]
	for _, p := range r.Voters(0) {
		if len(p.Node.Status().Arcs) > len(small.Node.Status().Arcs) {
			small = p
		}
	}
	require.Greater(t, len(small.Node.Status().Arcs), 1, "set-up: it has other arcs")
	far := r.Genesis.Founding.Cohorts[16]
	r.Voters(far.Arc.Start)[0].Leave()
	r.Run(time.Minute)
	require.NotZero(t, r.Arc(far.Arc.Start).Epoch, "set-up: the charter does not name the cited cohort")
	r.limit(small)
	small.Kill()
	r.grow(88, 0)
	_, err := r.app.Do(client.Op{Kind: client.OpAdd, Key: r.newKey(far), Amount: 1}, client.Op{Kind: client.OpPut, Key: r.keys[0]})
	require.NoError(t, err)
	r.grow(1, 12*time.Second)
	height := r.Arc(0).Height
	small.Restart()
	require.True(t, r.Await(10*time.Second, func() bool { return small.Holding(0) != nil && small.Holding(0).Height >= height }))
}

// eightArcs has a little data in each, so that no peer's offer is made blind.
func eightArcs(t *testing.T) *lopsidedRing {
	r := newLopsidedRing(t, 1, 8, 8)
	for i := range 100 {
		require.NoError(t, r.app.Put(fmt.Sprint("small", i), string(make([]byte, 1000))))
	}
	return r
}

// Two of the large arc's first voters have small budgets.
func TestAnArcThatNearsItsRoomMovesAloneAndIsNeverFull(t *testing.T) {
	t.Parallel()
	r := eightArcs(t)
	first := r.Voters(0)[:2]
	r.limit(first...)
	r.grow(75, 30*time.Second)
	require.Len(t, r.keys, 75)
	require.NotSubset(t, r.Voters(0), first)
	for _, other := range r.Genesis.Founding.Cohorts[1:] {
		require.Zero(t, r.Arc(other.Arc.Start).Epoch)
	}
}

// Every peer has the same budget and a few arcs, so one is as short of room for the large arc as the next.
func TestAnArcThatIsShedForItsRoomDoesNotBounce(t *testing.T) {
	t.Parallel()
	r := eightArcs(t)
	r.limit(r.Peers...)
	r.grow(60, time.Second)
	r.Run(2 * time.Minute)
	epoch := r.Arc(0).Epoch
	r.Run(15 * time.Minute)
	require.Equal(t, epoch, r.Arc(0).Epoch)
	require.False(t, slices.ContainsFunc(r.Peers, func(p *simring.Peer) bool { return p.Holding(0) != nil && p.Holding(0).Copying }))
}

// The data still fits the lower budget, but the arc no longer fits its part of it.
func TestADipInTheBudgetsMakesNoArcFullAtOnce(t *testing.T) {
	t.Parallel()
	r := newLopsidedRing(t, 1, 4, 2)
	r.limit(r.Peers...)
	r.grow(55, 0)
	r.Run(10 * time.Second)
	for _, p := range r.Peers {
		p.SetCapacity(0.7 * smallBudget)
	}
	r.Run(20 * time.Second)
	r.grow(1, 2*time.Minute)
	require.Len(t, r.keys, 56)
	r.grow(1, 0)
	require.Len(t, r.keys, 56, "a fall that lasts counts")
}

// wipedPastItsRoom has an arc that fits the budgets and not its room, as an older release could leave it. One voter has
// lost its disk, and comes back with some capacity.
func wipedPastItsRoom(t *testing.T, capacity uint64) (r *lopsidedRing, copied func() bool) {
	r = newLopsidedRing(t, 1, 4, 2)
	r.grow(88, 0)
	r.limit(r.Peers...)
	r.Run(time.Minute)
	r.Peers[0].Wipe()
	r.Peers[0].SetCapacity(capacity)
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool { // or it might copy the large arc before it had found the other
		_, piece := m.(*wire.CopyPiece)
		return !piece || r.Peers[0].Holding(1<<63) != nil
	})
	r.Peers[0].Restart()
	r.Run(3 * time.Minute)
	return r, func() bool { return r.Peers[0].Holding(0) != nil && !r.Peers[0].Holding(0).Copying }
}

func TestAWipedVoterCopiesAnArcThatFitsItsBudget(t *testing.T) {
	t.Parallel()
	r, copied := wipedPastItsRoom(t, smallBudget)
	require.True(t, copied())
	r.Peers[1].Kill()
	r.deleteAll()
}

func TestAWipedVoterGoesOnWithALargeCopyAfterARestart(t *testing.T) {
	t.Parallel()
	r, copied := wipedPastItsRoom(t, smallBudget/2)
	r.Run(15 * time.Minute)
	require.False(t, copied(), "set-up: the arc does not fit")
	r.Peers[0].Kill()
	r.Peers[0].SetCapacity(smallBudget)
	r.Peers[0].Restart()
	require.True(t, r.Await(time.Minute, copied))
}

// crowdedOut has an arc of so many hundredths of every budget, and three strangers to it that hold its neighbours and decline it.
func crowdedOut(t *testing.T, arcs uint, hundredths int) *lopsidedRing {
	r := foundLopsided(t, 1, 4, arcs, wire.Settings{Voters: 4, Standbys: 3, ArcPeers: 1000})
	for _, cohort := range r.Genesis.Founding.Cohorts {
		require.NoError(t, r.app.Put(r.newKey(cohort), "so that no offer is made blind"))
	}
	r.grow(hundredths, 0)
	r.limit(r.Peers...)
	large := r.Genesis.Founding.Cohorts[0].Arc
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool { // or they might take the large arc before the others
		invite, is := m.(*wire.Invite)
		return !is || invite.Arc != large
	})
	for range 3 {
		r.Join(simring.PeerConfig{})
	}
	r.Run(2 * time.Minute)
	r.limit(r.Peers[4:]...)
	r.Filter(nil)
	r.Run(2 * time.Minute)
	for _, p := range r.Peers[4:] {
		require.Nil(t, p.Holding(0), "set-up: it declines")
	}
	return r
}

func (r *lopsidedRing) requireReplaced(lose func(*simring.Peer)) {
	lost := r.Voters(0)[1]
	lose(lost)
	r.Run(time.Minute)
	require.Len(r.t, r.Voters(0), 4)
	require.False(r.t, slices.Contains(r.Voters(0), lost))
}

// Such an arc is not yet full, so it can have grown to that size on these very budgets.
func TestALostVoterOfALargeArcIsReplacedThoughEveryPeerDeclinedIt(t *testing.T) {
	t.Parallel()
	for arcs, hundredths := range map[uint]int{2: 70, 4: 52} {
		t.Run(fmt.Sprint(arcs, " arcs"), func(t *testing.T) {
			t.Parallel()
			r := crowdedOut(t, arcs, hundredths)
			r.requireReplaced((*simring.Peer).Kill)
			r.requireReplaced((*simring.Peer).Leave)
			epoch := r.Arc(0).Epoch
			r.Run(15 * time.Minute)
			require.Equal(t, epoch, r.Arc(0).Epoch)
			holders := slices.DeleteFunc(slices.Clone(r.Peers), func(p *simring.Peer) bool { return p.Holding(0) == nil })
			require.Equal(t, 4, len(holders), "one copy for each loss")
			r.deleteAll()
		})
	}
}

// The cohort has fewer voters than it may, and has lost none. Three more with no slack would soon make it full.
func TestASmallCohortPleadsWithNobodyToGrow(t *testing.T) {
	t.Parallel()
	r := foundLopsided(t, 1, 4, 1, wire.Settings{Voters: 7, ArcPeers: 1000})
	r.grow(85, 0)
	for range 3 {
		r.Join(simring.PeerConfig{Capacity: smallBudget})
	}
	r.Run(2 * time.Minute)
	r.grow(20, 5*time.Second)
	require.Len(t, r.keys, 105)
}

func TestALostVoterOfAnArcPastEveryPeersRoomIsReplaced(t *testing.T) {
	t.Parallel()
	r := crowdedOut(t, 2, 78)
	r.Voters(0)[1].Kill()
	r.Run(2 * time.Minute)
	for _, p := range r.Peers[4:] {
		require.Nil(t, p.Holding(0), "it looks like junk")
	}
	next := *r.Peers[4].Trust.Charter()
	next.Serial++
	next.Clauses = []wire.Clause{{Kind: wire.ClauseRoom, IDs: []wire.ID{identity.ArcID(r.Genesis.Founding.Cohorts[0].Arc.Arc)}, Number: smallBudget, Serial: next.Serial}}
	news := &wire.Located{Lineage: &wire.Lineage{Checkpoints: []wire.SignedCharter{r.Genesis.Sign(next)}, Cohort: r.Genesis.Founding.Cohorts[0]}}
	for _, p := range r.Peers {
		r.Peers[4].Process().Send(p.Addr(), news)
		r.Peers[5].Process().Send(p.Addr(), news)
	}
	require.True(t, r.Await(time.Minute, func() bool {
		return len(slices.DeleteFunc(r.Voters(0), func(p *simring.Peer) bool { return !p.Up() })) == 4
	}), "the stewards have vouched for it")
	r.requireReplaced((*simring.Peer).Kill)
	epoch := r.Arc(0).Epoch
	r.Run(15 * time.Minute)
	require.Equal(t, epoch, r.Arc(0).Epoch)
}

func TestACopyThatWaitsForRoomSaysSoAndEndsOnceItHasSome(t *testing.T) {
	t.Parallel()
	for name, remedy := range map[string]func(*lopsidedRing){
		"by deletes":  func(r *lopsidedRing) { r.keys = r.keys[:40]; r.deleteAll() },
		"by capacity": func(r *lopsidedRing) { r.Peers[0].SetCapacity(2 * smallBudget) },
	} {
		t.Run(name, func(t *testing.T) {
			r, copied := wipedPastItsRoom(t, 0.7*smallBudget)
			require.Contains(t, fmt.Sprint(r.Peers[0].Node.Status().Warnings), "cannot catch up with arc 0*")
			remedy(r)
			require.True(t, r.Await(3*time.Minute, copied))
			require.NotContains(t, fmt.Sprint(r.Peers[0].Node.Status().Warnings), "cannot catch up")
		})
	}
}
