package handoff

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestSmallIdleArcTakesThreeRoundTripsAndLeavesNothingRunning(t *testing.T) {
	w := newWorld(t, 1, 19, 19)
	w.fill(50, 100)
	took := w.addPeer(true).mustCopy(4 * roundTrip)
	t.Log("took", took)
	require.Zero(t, w.driveTo)
	scans := 0
	for _, p := range w.peers[:19] {
		height, ok := p.copier.Pinned(w.cohort.ID)
		require.True(t, ok && height == 1)
		if p.copier.snapshots[0].vouch != nil {
			scans++
		}
	}
	require.Equal(t, 7+spareScanners, scans)
	w.wait(2 * leaseTime)
	require.Empty(t, w.events)
	for _, p := range w.peers {
		require.Zero(t, p.openSnapshots)
	}
}

func TestWipedVoterCopiesAStalledArc(t *testing.T) {
	for _, public := range []bool{true, false} {
		w := newWorld(t, 1, 7, 3)
		w.fill(3000, 300)
		wiped := w.peers[map[bool]int{true: 2, false: 6}[public]]
		wiped.holds, wiped.synced = false, kv.NewMemory()
		wiped.restart()
		w.peers[0].dead, w.peers[3].dead = true, true
		wiped.mustCopy(5 * time.Second)
	}
}

func TestVouchesAreRelayedWhenOnePublicVoterLives(t *testing.T) {
	w := newWorld(t, 1, 19, 7)
	w.fill(3000, 300)
	for _, p := range w.peers[:6] {
		p.dead = true
	}
	w.addPeer(false).mustCopy(10 * time.Second)
}

func TestHoldersBehindNATServeOnlyIfNoOtherDoes(t *testing.T) {
	for _, publicLive := range []bool{true, false} {
		w, pieces := newWorld(t, 1, 19, 3), 0
		w.fill(3000, 300)
		for _, p := range w.peers {
			p.dead = p.public && !publicLive
			p.lie = func(m wire.Message) wire.Message {
				if _, ok := m.(*wire.CopyPiece); ok && !p.public {
					pieces++
				}
				return m
			}
		}
		w.addPeer(false).mustCopy(10 * time.Second)
		require.Equal(t, publicLive, pieces == 0)
	}
}

func TestDamagedReceiverIsRepairedInPlace(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.fill(2000, 300)
	p := w.addPeer(true)
	p.Memory = w.states[1].Clone()
	outside := kv.Change{Key: []byte("n-other"), Value: []byte("kept")}
	damage := []kv.Change{outside, w.record(1, 300), {Key: recordKey(2)}}
	for i := range 100 { // far more than a bucket
		damage = append(damage, w.record(5000+i, 100<<10))
	}
	p.Write(damage)
	p.mustCopy(time.Second)
	require.Equal(t, outside.Value, p.Get(outside.Key))

	var all []kv.Change
	for i := range 2000 {
		all = append(all, kv.Change{Key: recordKey(i)})
	}
	w.commit(all...)
	p.mustCopy(time.Second)
}

func TestReturningPeerMovesLittleMoreThanItMissed(t *testing.T) {
	for _, c := range []struct{ records, size, every int }{{16000, 1000, 100}, {16000, 1000, 10}, {40000, 200, 20}, {40000, 200, 100}, {20, 1 << 20, 5}} {
		w := newWorld(t, 1, 4, 4)
		w.fill(c.records, c.size)
		p := w.addPeer(true)
		p.Memory = w.states[1].Clone()
		var changes []kv.Change
		missed := 0
		for i := range c.records / c.every {
			change := []kv.Change{w.record(i, c.size), w.record(c.records+i, c.size), w.record(i, c.size), {Key: recordKey(i)}}[i%4]
			changes, missed = append(changes, change), missed+len(change.Key)+len(change.Value)
		}
		w.commit(changes...)
		digests := 0
		p.lie = func(m wire.Message) wire.Message {
			if fetch, ok := m.(*wire.CopyFetch); ok {
				digests += len(fetch.Digests)
			}
			return m
		}
		p.mustCopy(5 * time.Second)
		in, out := p.copier.Moved()
		t.Logf("%+v: missed %d, in %d, out %d", c, missed, in, out)
		require.Less(t, in, uint64(2*missed))
		require.LessOrEqual(t, digests, digestBytes*c.records)
	}
}

func TestBusyArcIsCopiedByReceiversThatShareASnapshot(t *testing.T) {
	for _, every := range []time.Duration{time.Millisecond, 20 * time.Millisecond, roundTrip, time.Second} {
		w := newWorld(t, 1, 7, 7)
		w.fill(1000, 100)
		w.keepWriting(every)
		_, first := w.addPeer(true).start()
		_, second := w.addPeer(false).start()
		require.True(t, w.run(3*time.Second, func() bool { return first() && second() }))
		t.Log("a block every", every, "took", w.now)
		require.Equal(t, 1, w.peers[0].openSnapshots)
	}
}

func TestArcThatFallsIdleIsDrivenToTheHeight(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.fill(100, 100)
	w.obeyDrives()
	w.after(roundTrip, func() { w.commit() })
	w.addPeer(true).mustCopy(1500 * time.Millisecond)
	require.Greater(t, w.driveTo, uint64(2))
}

func lieInReports(change func(*wire.CopyReport)) func(*peer, wire.Message) wire.Message {
	return func(p *peer, m wire.Message) wire.Message {
		report, ok := m.(*wire.CopyReport)
		if !ok {
			return m
		}
		lie := *report
		change(&lie)
		lie.Signature = SignReport(p.w.trust, p.signer, lie.Standing).Signature
		return &lie
	}
}

func lieInPieces(change func(wire.CopyPiece) wire.Message) func(*peer, wire.Message) wire.Message {
	return func(_ *peer, m wire.Message) wire.Message {
		if piece, ok := m.(*wire.CopyPiece); ok {
			return change(*piece)
		}
		return m
	}
}

func emptyManifest(w *world) []byte {
	writer := manifestWriter{left: arcRanges(w.cohort)}
	for len(writer.left) > 0 {
		writer.addBucket(kv.NewMemory())
	}
	return writer.manifest
}

var lies = map[string]func(*peer, wire.Message) wire.Message{
	"silent":      func(*peer, wire.Message) wire.Message { return nil },
	"high":        lieInReports(func(r *wire.CopyReport) { r.Standing.Height, r.Standing.Bytes = 1<<64-1, 1<<64-1 }),
	"low":         lieInReports(func(r *wire.CopyReport) { r.Standing.Height, r.Standing.Shared = 0, []uint64{0} }),
	"refuses":     lieInReports(func(r *wire.CopyReport) { r.Standing.Holding, r.Standing.Vouch = wire.HoldingNever, nil }),
	"never signs": lieInReports(func(r *wire.CopyReport) { r.Standing.Holding, r.Standing.Vouch = wire.HoldingNow, nil }),
	"says empty in every voter's name": func(p *peer, m wire.Message) wire.Message {
		return lieInReports(func(r *wire.CopyReport) {
			r.Manifest = emptyManifest(p.w)
			r.Standing.Holding, r.Standing.Vouch = wire.HoldingNow, &wire.Vouch{Base: wire.Base{Cohort: p.w.cohort.ID, Height: r.Standing.Question.Height}, Manifest: sha256.Sum256(r.Manifest)}
			if p.w.random.IntN(2) == 0 {
				r.Standing.Question.Voter = p.w.cohort.Voters[p.w.random.IntN(len(p.w.cohort.Voters))].ID
			}
		})(p, m)
	},
	"stalls": lieInPieces(func(wire.CopyPiece) wire.Message { return nil }),
	"gone":   lieInPieces(func(piece wire.CopyPiece) wire.Message { return &wire.CopyPiece{Salt: piece.Salt, Gone: true} }),
	"alters": lieInPieces(func(piece wire.CopyPiece) wire.Message {
		if piece.Data = slices.Clone(piece.Data); len(piece.Data) > 0 {
			piece.Data[len(piece.Data)-1]++
		}
		return &piece
	}),
	"keeps stale records": lieInPieces(func(piece wire.CopyPiece) wire.Message {
		piece.Keep, piece.Data = slices.Repeat([]byte{0xff}, len(piece.Keep)), nil
		return &piece
	}),
}

func TestLiarsAndLossCostOnlyTime(t *testing.T) {
	for name, lie := range lies {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, seed, 10, []int{10, 4}[seed/2])
				w.fill(1500, 1000)
				p := w.addPeer(seed < 2)
				p.Memory = w.states[1].Clone()
				w.fill(700, 1000)
				w.loss = 0.02
				if seed%2 == 1 {
					w.keepWriting(30 * time.Millisecond)
				}
				first := []int{7, 1}[seed/2] // those asked to scan first
				for _, liar := range w.peers[first : first+3] {
					liar.lie = func(m wire.Message) wire.Message { return lie(liar, m) }
				}
				t.Log("took", p.mustCopy(time.Minute))
			})
		}
	}
}

func TestOneHonestRelayIsEnough(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed, 19, 7)
		w.fill(1000, 100)
		w.keepWriting(30 * time.Millisecond)
		for _, liar := range w.peers[1:7] {
			liar.lie = func(m wire.Message) wire.Message { return lies["low"](liar, m) }
		}
		w.addPeer(false).mustCopy(10 * time.Second)
	}
}

func TestTooFewVouchesWriteNothing(t *testing.T) {
	w := newWorld(t, 1, 7, 7)
	w.fill(100, 100)
	for _, p := range w.peers[2:] {
		p.dead = true
	}
	p := w.addPeer(true)
	_, done := p.start()
	require.False(t, w.run(time.Minute, done))
	require.Zero(t, p.Bytes())
	w.peers[2].dead = false
	require.True(t, w.run(10*time.Second, done))
}

func halfway(k *Copy) func() bool {
	return func() bool {
		done, total := k.Progress()
		return done > total/2
	}
}

func TestCrashLosesOnlyUnsyncedWrites(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.fill(2000, 4000)
	p := w.addPeer(true)
	k, _ := p.start()
	require.True(t, w.run(time.Minute, halfway(k)))
	p.synced = p.Clone()
	require.True(t, w.run(time.Minute, func() bool { return k.phase == syncing }))
	p.restart()
	lacking := w.states[1].Bytes() - p.Bytes()
	require.NotZero(t, lacking)
	p.mustCopy(time.Minute)
	require.Less(t, p.moved(), lacking*11/10)
}

func TestLostSnapshotsLoseNoProgress(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.fill(3000, 4000)
	p := w.addPeer(true)
	k, done := p.start()
	require.True(t, w.run(time.Minute, halfway(k)))
	for _, holder := range w.peers[:4] {
		holder.restart()
	}
	w.commit(w.record(1, 4000))
	require.True(t, w.run(time.Minute, done))
	require.Equal(t, fingerprint(w.states[2]), fingerprint(p))
	require.Less(t, p.moved(), p.Bytes()*11/10)
}

func TestCancelledCopyStops(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.fill(10, 100)
	k, done := w.addPeer(true).start()
	require.True(t, w.run(time.Second, func() bool { return k.phase == syncing }))
	k.Cancel()
	require.False(t, w.run(2*leaseTime, done))
	require.Empty(t, w.events)
}

func TestUploadsKeepToTheirLimitAndYield(t *testing.T) {
	for _, c := range []struct {
		limit, rate uint64
		busy        bool
	}{{1 << 20, 1 << 20, false}, {10 << 10, 10 << 10, false}, {0, link.LeastTrickle, true}} {
		w := newWorld(t, 1, 1, 1)
		w.fill(1000, 4000)
		w.peers[0].copier.LimitUpload(c.limit)
		if c.busy {
			w.peers[0].copier.Wrote()
		}
		ideal := timeFor(w.states[1].Bytes(), c.rate)
		took := w.addPeer(true).mustCopy(2 * ideal)
		t.Logf("%+v: took %v of an ideal %v", c, took, ideal)
		require.Greater(t, took, ideal*9/10)
	}
}

func TestAVotersCopyGoesFirst(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	w.fill(1000, 4000)
	wiped := w.peers[1]
	wiped.holds, wiped.synced = false, kv.NewMemory()
	wiped.restart()
	w.peers[0].copier.LimitUpload(4 << 20)
	lazy, lazyDone := w.addPeer(true).start()
	_, urgentDone := wiped.start()
	require.True(t, w.run(time.Minute, urgentDone))
	require.False(t, halfway(lazy)())
	require.True(t, w.run(time.Minute, lazyDone))
}

func TestAnswersToAnotherQuestionAreIgnored(t *testing.T) {
	for name, change := range map[string]func(q *wire.CopyQuestion){
		"height":  func(q *wire.CopyQuestion) { q.Height-- },
		"attempt": func(q *wire.CopyQuestion) { q.Nonce[0]++ },
		"asker":   func(q *wire.CopyQuestion) { q.Receiver[0]++ },
		"cohort":  func(q *wire.CopyQuestion) { q.Cohort[0]++ },
	} {
		w := newWorld(t, 1, 4, 4)
		w.fill(100, 100)
		p := w.addPeer(true)
		k, done := p.start()
		require.True(t, w.run(time.Second, func() bool { return k.phase == vouching }))
		for _, voter := range w.peers[:4] {
			q := k.question(voter.signer.Key())
			change(&q)
			manifest := emptyManifest(w)
			vouch := &wire.Vouch{Base: wire.Base{Cohort: q.Cohort, Height: q.Height}, Manifest: sha256.Sum256(manifest)}
			report := SignReport(w.trust, voter.signer, wire.CopyStanding{Question: q, Holding: wire.HoldingNow, Vouch: vouch})
			report.Manifest = manifest
			p.copier.Receive(voter.sender(), report)
		}
		require.True(t, w.run(time.Second, done), name)
	}
}

// SD1
func TestACopyThatTricklesGoesOnOnceACutHeals(t *testing.T) {
	w := newWorld(t, 1, 7, 7)
	w.fill(2000, 8<<10)
	for _, holder := range w.peers {
		holder.copier.Wrote()
	}
	k, done := w.addPeer(true).start()
	require.False(t, w.run(8*time.Second, done), "set-up")
	w.loss = 1
	w.wait(12 * time.Second)
	w.loss = 0
	before, _ := k.Progress()
	require.Positive(t, before, "set-up")
	require.True(t, w.run(renewEvery+time.Second, func() bool {
		after, _ := k.Progress()
		return after > before
	}))
	require.True(t, w.run(time.Minute, done))
}
