package handoff

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// slowWorld has an arc of 40 MB, which takes each of 19 voters 20 s to read.
func slowWorld(t *testing.T) *world {
	w := newWorld(t, 1, 19, 19)
	w.fill(4000, 10_000)
	for _, p := range w.peers {
		p.readRate = 2 << 20
	}
	return w
}

func TestACopyBeginsLongBeforeItsScanEnds(t *testing.T) {
	w := slowWorld(t)
	k, done := w.addPeer(true).start()
	require.True(t, w.run(3*time.Second, func() bool { return k.doneBytes > 0 }))
	require.True(t, w.run(22*time.Second, done))
	require.Zero(t, k.stalls)
}

func TestNoLiarEndsOrStopsACopyWithItsParts(t *testing.T) {
	lies := map[string]func(s *wire.CopyStanding){
		"no more than the first": func(s *wire.CopyStanding) { s.Parts.Manifests, s.Vouch = s.Parts.Manifests[:1], nil },
		"a part for the whole":   func(s *wire.CopyStanding) { s.Vouch = &wire.Vouch{Base: s.Parts.Base, Manifest: s.Parts.Manifests[0]} },
		"false ones":             func(s *wire.CopyStanding) { s.Parts.Manifests = slices.Repeat([]wire.Hash{{1}}, maxParts) },
		"the first, again": func(s *wire.CopyStanding) {
			s.Parts.Manifests, s.Vouch = slices.Repeat(s.Parts.Manifests[:1], maxParts), nil
		},
		"of another block": func(s *wire.CopyStanding) { s.Parts.Base.Block[0]++ },
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := slowWorld(t)
			for _, liar := range w.peers[19-w.cohort.Faults():] { // those that are asked first
				liar.lie = func(m wire.Message) wire.Message {
					if report, ok := m.(*wire.CopyReport); ok && report.Standing.Parts != nil {
						lie(&report.Standing)
						return SignReport(w.trust, liar.signer, report.Standing)
					}
					return m
				}
			}
			w.addPeer(true).mustCopy(35 * time.Second)
		})
	}
}

// fillApart stores values apart from their heads, and gives the values' records.
func (w *world) fillApart(count, size int) (values []kv.Change) {
	var heads []kv.Change
	for i := range count {
		record := w.record(i, size)
		record.Key[1] = 'v'
		head := wire.Head{Kind: wire.KindValue, Value: wire.Stub(record.Value), Apart: uint32(size)}
		values, heads = append(values, record), append(heads, kv.Change{Key: slices.Concat([]byte("dk"), record.Key[2:]), Value: wire.Bytes(&head)})
	}
	w.commit(append(heads, values...)...)
	return values
}

func TestVotersVouchForValuesByTheirHeadsAndAnAuditReadsThem(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	values := w.fillApart(1000, 5000)
	w.addPeer(true).mustCopy(2 * time.Second)
	w.wait(2 * leaseTime)

	audit := func(p *peer) (verdict Verdict) {
		for _, other := range w.peers {
			other.restart()
			other.scanned = 0
		}
		p.copier.Audit(w.cohort, func(v Verdict) { verdict = v })
		w.wait(time.Minute)
		require.Less(t, w.peers[2].scanned, len(values)*500)
		require.Positive(t, w.peers[2].scanned)
		return verdict
	}
	rotten := w.peers[3]
	require.Equal(t, Sound, audit(rotten))
	spoilt := bytes.Clone(values[7].Value)
	spoilt[4000] ^= 1
	rotten.synced = rotten.synced.Clone()
	rotten.synced.Write([]kv.Change{{Key: values[7].Key, Value: spoilt}})
	require.Equal(t, Rotten, audit(rotten))

	w.peers[0].dead = true
	w.addPeer(true).mustCopy(time.Minute) // whoever serves it
}

func TestHoldersReadOnlyTheValuesThatAReturningPeerLacks(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.fillApart(2000, 5000)
	p := w.addPeer(true)
	p.Memory = w.states[1].Clone()
	w.fillApart(40, 5000)
	p.mustCopy(2 * time.Second)
	for _, holder := range w.peers[:4] {
		require.Less(t, holder.scanned, 2000*5000/10)
	}
}
