package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// oldCopy is the Holder of the arc's first state.
type oldCopy struct {
	height         uint64
	paused, gaveUp bool
}

func (o *oldCopy) Height() uint64 { return o.height }
func (o *oldCopy) Resume()        { o.paused = false }

func (o *oldCopy) Pause(wire.Base) bool {
	o.paused = true
	return true
}

func (o *oldCopy) GiveUp() ([]kv.Change, []kv.Range) {
	o.gaveUp = true
	return nil, nil
}

// replacing has a peer whose copy lacks half of 8 MB, and has 3 MB that the cohort has deleted.
func replacing(t *testing.T) (w *world, p *peer, old *oldCopy, k *Copy, done func() bool) {
	w = newWorld(t, 1, 4, 4)
	w.fill(2000, 4000)
	p, old = w.addPeer(true), &oldCopy{height: 1}
	p.Memory = w.states[1].Clone()
	p.Write([]kv.Change{w.record(9000, 1<<20), w.record(9001, 1<<20), w.record(9002, 1<<20)})
	keys := arcRanges(w.cohort)[0]
	for i := range byte(8) {
		p.Write([]kv.Change{{Key: append(keys.Start[:len(keys.Start):len(keys.Start)], 0, 0, i), Value: make([]byte, 300<<10)}})
	}
	w.fill(1000, 4000)
	finished := false
	k = p.copier.Replace(w.cohort, old, func(wire.Base) { finished = true })
	return w, p, old, k, func() bool { return finished }
}

func TestAWholeCopyIsUnchangedUntilItsReplacementIsVerified(t *testing.T) {
	w, p, old, k, done := replacing(t)
	before := fingerprint(p)
	require.True(t, w.run(time.Minute, halfway(k)))
	require.True(t, old.paused)
	for _, holder := range w.peers[:4] {
		holder.dead = true
	}
	w.wait(10 * time.Minute)
	require.Equal(t, before, fingerprint(p))
	require.False(t, old.paused || old.gaveUp)

	for _, holder := range w.peers[:4] {
		holder.dead = false
		holder.restart()
	}
	p.copier.Tidy()
	require.True(t, w.run(time.Minute, done))
	require.Equal(t, fingerprint(w.states[2]), fingerprint(p))
	require.Equal(t, w.states[2].Bytes(), p.Bytes(), "nothing staged is left")
	in, _ := p.copier.Moved()
	require.Less(t, in, uint64(1000*4000*11/10), "what was staged is not fetched again")
}

func TestAReplacementWaitsAtTheDisksEndThoughItsArcDoesNotGrow(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.fill(100, 40_000)
	p, bears, done := w.addPeer(true), false, false
	p.Memory = w.states[1].Clone()
	for i := range 100 {
		p.Write([]kv.Change{{Key: recordKey(i), Value: make([]byte, 41_000)}})
	}
	p.copier.config.Room = room.NewMeter(room.Config{
		Clock: p, Disk: p, Footprint: Footprint, DiskBears: func(bool) bool { return bears }, RoomFor: room.For,
		Budget: func() uint64 { return 1 << 30 }, Claimed: func() []room.Stored { return nil },
	})
	before := p.Bytes()
	k := p.copier.Replace(w.cohort, &oldCopy{}, func(wire.Base) { done = true })
	require.True(t, w.run(time.Minute, k.LacksRoom))
	w.wait(time.Minute)
	require.Equal(t, before, p.Bytes())
	bears = true
	require.True(t, w.run(time.Minute, func() bool { return done }))
	require.Equal(t, fingerprint(w.states[1]), fingerprint(p))
}

// nearlyFull offers a peer only a little more than it stores, apart from the store's working room.
type nearlyFull struct {
	*peer
	offered uint64
}

func (d nearlyFull) Usage() (used, free uint64) {
	return d.Bytes(), d.offered - min(d.offered, d.Bytes())
}

func TestAReplacementOfTheWholeRingMayBeStagedInTheWorkingRoom(t *testing.T) {
	defer func(usual ring.Arc) { testArc = usual }(testArc) // so this test runs alone
	testArc = ring.Arc{}
	w := newWorld(t, 1, 4, 4)
	w.fill(600, 40_000)
	p, done := w.addPeer(true), false
	p.Memory = w.states[1].Clone()
	for i := range 600 {
		p.Write([]kv.Change{{Key: recordKey(i), Value: make([]byte, 39_000)}})
	}
	p.copier.config.Room = room.NewMeter(room.Config{Disk: nearlyFull{p, p.Bytes() + 2<<20}, DiskBears: func(bool) bool { return true }})
	p.copier.Replace(w.cohort, &oldCopy{}, func(wire.Base) { done = true })
	require.True(t, w.run(5*time.Minute, func() bool { return done }))
	require.Equal(t, fingerprint(w.states[1]), fingerprint(p))
}

func TestASealedReplacementIsFinishedAfterACrashWithNoHelp(t *testing.T) {
	w, p, old, _, done := replacing(t)
	require.True(t, w.run(time.Minute, func() bool { return old.gaveUp }))
	require.False(t, done())
	require.NotEqual(t, fingerprint(w.states[2]), fingerprint(p))
	for _, holder := range w.peers[:4] {
		holder.dead = true
	}
	p.synced = p.Clone()
	p.restart()
	p.mustCopy(time.Second)
	require.Equal(t, w.states[2].Bytes(), p.Bytes())
}

func TestACancelledReplacementIsTidiedAway(t *testing.T) {
	w, p, _, k, _ := replacing(t)
	before := p.Bytes()
	require.True(t, w.run(time.Minute, halfway(k)))
	k.Cancel()
	require.Greater(t, p.Bytes(), before)
	p.copier.Tidy()
	require.Equal(t, before, p.Bytes())
}

func TestAReplacementIsNeverOlderThanTheCopy(t *testing.T) {
	w, _, old, _, done := replacing(t)
	old.height = 3
	require.False(t, w.run(time.Minute, func() bool { return old.paused }))
	w.obeyDrives()
	require.True(t, w.run(time.Minute, done))
}
