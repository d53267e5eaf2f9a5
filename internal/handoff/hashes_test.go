package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func scanWith(state kv.Reader, known reusable) (w manifestWriter, hashed uint64) {
	w = manifestWriter{left: txn.Ranges(testArc), known: known}
	for len(w.left) > 0 {
		hashed += w.addBucket(state)
	}
	return w, hashed
}

// Snapshots are taken between random writes, and scanned later and out of order.
func TestRememberedLeavesGiveTheManifestOfAFullScan(t *testing.T) {
	type taken struct {
		state  kv.Reader
		recall recall
	}
	for seed := range uint64(8) {
		w := newWorld(t, seed, 1, 1)
		p := w.peers[0]
		hashes := p.copier.config.Hashes
		var waiting []taken
		var reused uint64
		for range 300 {
			switch draw := w.random.IntN(100); {
			case draw < 60:
				for range w.random.IntN(20) {
					change := w.record(w.random.IntN(1500), 8<<w.random.IntN(10))
					if w.random.IntN(4) == 0 {
						change.Value = nil
					}
					hashes.Write([]kv.Change{change})
				}
			case draw < 61:
				hashes.Write(nil, kv.Prefixed(recordKey(draw)[:4]))
			case draw < 80:
				waiting = append(waiting, taken{p.Clone(), hashes.recall(testArc)})
			case len(waiting) > 0:
				s := waiting[max(0, len(waiting)-1-w.random.IntN(3))]
				full, all := scanWith(s.state, reusable{})
				quick, some := scanWith(s.state, s.recall.reusable())
				require.Equal(t, full.manifest, quick.manifest)
				hashes.remember(s.recall, quick.leaves)
				reused += all - some
			}
		}
		require.Positive(t, reused)
	}
}

func TestAReturnMakesVotersReadLittleMoreThanChanged(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.fill(40000, 1000)
	p, voter := w.addPeer(true), w.peers[3]
	p.mustCopy(time.Minute)
	w.fill(40, 1000)
	p.lie = func(m wire.Message) wire.Message {
		if _, fetches := m.(*wire.CopyFetch); fetches {
			return nil
		}
		return m
	}
	voter.scanned = 0
	k, _ := p.start()
	require.True(t, w.run(time.Second, func() bool { return k.phase == fetching }))
	t.Log("read", voter.scanned, "of", voter.Bytes())
	require.Positive(t, voter.scanned)
	require.Less(t, uint64(voter.scanned), voter.Bytes()/25)
}

func TestAnAuditTrustsNoRememberedHash(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.fill(1000, 1000)
	w.addPeer(true).mustCopy(time.Second)
	w.wait(2 * leaseTime)
	rotten, verdict := w.peers[3], Unchecked
	rotten.Write([]kv.Change{w.record(7, 1000)})
	rotten.copier.Audit(w.cohort, func(v Verdict) { verdict = v })
	w.wait(time.Minute)
	require.Equal(t, Rotten, verdict)
}

// BenchmarkRescan has an arc of 200,000 records, and the keys that 20 minutes at the target's
// peak would change in an arc of its size if none were hot.
func BenchmarkRescan(b *testing.B) {
	w := newWorld(b, 1, 1, 1)
	w.fill(200_000, 1200)
	p := w.peers[0]
	hashes := p.copier.config.Hashes
	first, all := scanWith(p, reusable{})
	hashes.remember(hashes.recall(testArc), first.leaves)
	for range 1460 {
		hashes.Write([]kv.Change{w.record(w.random.IntN(200_000), 1200)})
	}
	var some uint64
	for b.Loop() {
		_, some = scanWith(p, hashes.recall(testArc).reusable())
	}
	b.ReportMetric(100*float64(some)/float64(all), "%read")
	b.ReportMetric(float64(len(first.leaves)), "leaves")
	b.ReportMetric(float64(len(first.manifest)), "manifest-bytes")
}
