package lineage

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type mapStore map[string][]byte

func (s mapStore) Names() (names [][]byte) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		names = append(names, []byte(name))
	}
	return names
}

func (s mapStore) Get(name []byte) []byte { return s[string(name)] }

func (s mapStore) Put(name, value []byte) {
	if s[string(name)] = value; value == nil {
		delete(s, string(name))
	}
}

func (s mapStore) open(t *identity.Trust) *Directory {
	d := clientDirectory(t)
	d.UseStore(s, 4)
	return d
}

// part is a true cohort of one of the arcs that the history's has split into.
func (h *history) part(arc ring.Arc) *Cohort {
	return h.invented(func(c *wire.Cohort) { c.Arc.Arc = arc })
}

func TestALaterRunBeginsWithTheNewestCohortAndItsHolders(t *testing.T) {
	h := newBridgeHistory(t, 6)
	store := mapStore{}
	d := store.open(h.newTrust())
	mustLearn(t, d, h.bridged(h.epoch(0), h.epoch(5)))
	stays := wire.Hint{ID: h.epoch(5).Standbys[0].ID, Addr: "stays:1"}
	d.NoteHolders(h.epoch(5).ID, []wire.Hint{{ID: wire.Key{1}, Addr: "leaves:1"}, stays})
	mustLearn(t, d, h.now().Proof(h.trust, 0, h.epoch(5).ID))
	require.Len(t, store, 1)

	d = store.open(h.newTrust())
	mustLearn(t, d, h.bridged(h.epoch(0), h.epoch(2)))
	require.Equal(t, h.now().ID, d.At(0).ID, "it never moves backward")
	require.Equal(t, []wire.Hint{stays}, d.Holders(0))
	mustLearn(t, clientDirectory(h.newTrust()), d.At(0).Proof(h.trust, 0, wire.Hash{}))
}

func TestEveryArcIsStoredAndFewAreInMemory(t *testing.T) {
	h := newBridgeHistory(t, 0)
	store, arcs := mapStore{}, ring.Divide(8)
	d := store.open(h.newTrust())
	for _, arc := range arcs {
		mustLearn(t, d, h.bridged(h.epoch(0), h.part(arc)))
	}
	for _, d := range []*Directory{d, store.open(h.newTrust())} {
		for i, arc := range arcs {
			require.Equal(t, h.part(arc).ID, d.At(arc.Start).ID)
			require.NotNil(t, d.Get(h.part(arcs[len(arcs)-1-i]).ID))
			require.LessOrEqual(t, d.byID.Len(), 4)
		}
	}
	t.Logf("%d bytes for each arc", d.stored.bytes/len(arcs))
}

func TestADamagedRecordGivesTheTrueCohortOrNone(t *testing.T) {
	h := newBridgeHistory(t, 3)
	sound, proof := mapStore{}, h.bridged(h.epoch(0), h.epoch(3))
	mustLearn(t, sound.open(h.trust), proof)
	name := sound.Names()[0]
	whole := slices.Concat(name, sound.Get(name))
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		for _, damaged := range [][]byte{flipped, whole[:max(i, len(name))]} {
			d := mapStore{string(damaged[:len(name)]): damaged[len(name):]}.open(h.trust)
			if found := d.At(0); found != nil {
				require.Equal(t, wire.Bytes(proof), wire.Bytes(found.ShortProof(h.trust, 0)), "byte %d", i)
			} else if i < len(name) || i%64 == 0 {
				require.Same(t, mustLearn(t, d, proof), d.At(0), "byte %d", i)
			}
		}
	}
}

func TestARecordThatTooFewSignedIsDropped(t *testing.T) {
	h := newBridgeHistory(t, 0)
	store, forged := mapStore{}, h.part(ring.Arc{})
	store.open(h.trust).Add(&Proved{Cohort: forged, Links: []wire.Link{h.bridge(h.epoch(0), &forged.Cohort, 6)}, bridged: true})
	require.Len(t, store, 1)
	require.Nil(t, store.open(h.trust).Get(forged.ID))
	require.Empty(t, store)
}

func TestARecordThatChangesUnderARunningDirectoryIsCheckedAgain(t *testing.T) {
	h := newBridgeHistory(t, 0)
	store := mapStore{}
	d := store.open(h.trust)
	var signature wire.Signature
	for _, arc := range slices.Backward(ring.Divide(3)) {
		signature = mustLearn(t, d, h.bridged(h.epoch(0), h.part(arc))).Links[0].End.Quorum.Signatures[0]
	}
	for name, value := range store {
		store[name] = bytes.ReplaceAll(value, signature[:], make([]byte, len(signature)))
	}
	for _, arc := range ring.Divide(3)[1:] {
		require.NotNil(t, d.At(arc.Start))
	}
	require.Nil(t, d.At(0))
}

func TestACheckpointRetiresWhatIsStored(t *testing.T) {
	h := newBridgeHistory(t, 6)
	checkpoint := h.checkpoint(1, h.past[3])
	for name, test := range map[string]struct {
		proof *wire.Lineage
		stays bool
	}{
		"older":                   {proof: h.bridged(h.epoch(0), h.epoch(2))},
		"made up by retired keys": {proof: h.bridged(h.epoch(0), h.part(ring.Arc{}))},
		"through the new anchor":  {proof: h.bridged(h.epoch(0), h.epoch(3), h.epoch(6)), stays: true},
	} {
		store, trust := mapStore{}, h.newTrust()
		running := store.open(trust)
		id := mustLearn(t, running, test.proof).ID
		later := maps.Clone(store).open(h.newTrust(checkpoint))
		running.byID.Purge()
		require.NoError(t, trust.Adopt(&checkpoint))
		for _, d := range []*Directory{running, later} {
			require.Equal(t, test.stays, d.Get(id) != nil, name)
			require.Equal(t, test.stays, d.At(0) != nil, name)
			require.Same(t, mustLearn(t, d, h.bridged(h.epoch(3), h.epoch(6))), d.At(0), name)
		}
	}
}

func TestAnArcThatSplitsWithoutEndPushesOutNoOther(t *testing.T) {
	h := newBridgeHistory(t, 0)
	store, honest := mapStore{}, h.part(ring.Arc{}.Halves()[1])
	d := store.open(h.trust)
	links := mustLearn(t, d, h.bridged(h.epoch(0), honest)).Links
	for _, arc := range ring.Divide(16)[:maxRecords+10] {
		d.Add(&Proved{Cohort: h.part(arc), Links: links, bridged: true})
	}
	require.Len(t, store, maxRecords)
	require.NotNil(t, d.Get(honest.ID))
}

func TestAForgottenCohortLeavesTheStore(t *testing.T) {
	h := newBridgeHistory(t, 1)
	store := mapStore{}
	d := store.open(h.trust)
	mustLearn(t, d, h.bridged(h.epoch(0), h.epoch(1)))
	d.Forget(ring.Arc{})
	require.Nil(t, d.At(0))
	require.Empty(t, store)
}

func BenchmarkAStoredCohort(b *testing.B) {
	h := newHistoryUnder(b, Rules)
	store, arcs := mapStore{}, ring.Divide(12)
	d := store.open(h.trust)
	for _, arc := range arcs {
		_, err := d.Learn(h.bridged(h.epoch(0), h.part(arc)))
		require.NoError(b, err)
	}
	for name, reopen := range map[string]bool{"read": false, "read and checked": true} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1) % len(arcs) {
				if reopen && i == 0 {
					d = store.open(h.newTrust())
				}
				require.NotNil(b, d.At(arcs[i].Start))
			}
			b.ReportMetric(float64(d.stored.bytes)/1e6, "MB-stored")
		})
	}
}
