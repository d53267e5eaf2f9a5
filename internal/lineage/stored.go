package lineage

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A directory keeps each arc's newest cohort in a store, with its shortest proof and its holders' addresses.
// The store is trusted no more than a peer is: a record is checked from the newest checkpoint's anchor when it is
// read, unless it is byte for byte one that this directory has checked. Storing bare cohorts would be smaller,
// but whoever could write the store could then forge answers, and a client could make no receipt.

const (
	// maxRecordBytes holds some years of bridges, and bounds the time to check a record.
	maxRecordBytes = 64 << 10
	maxStoreBytes  = 64 << 20
	maxRecords     = 16384
	maxHolders     = 32
)

// Store keeps small records by name. It may lose or damage any of them.
type Store interface {
	Names() [][]byte
	// Get gives nil for a record that it lacks.
	Get(name []byte) []byte
	// Put deletes the record if value is nil.
	Put(name, value []byte)
}

// recordName says enough of a record to rank it unread.
type recordName struct {
	Arc        ring.Arc
	Generation uint32
	Epoch      uint64
	ID         wire.Hash
	// Anchor begins the hash of the cohort that its proof starts from.
	Anchor [8]byte
	// ProofBytes leaves out the addresses, which change.
	ProofBytes uint32
}

func (n *recordName) bytes() []byte {
	name, _ := binary.Append(nil, binary.BigEndian, n) // its size is fixed
	return name
}

func (n *recordName) outranks(other *recordName) bool {
	return cmp.Or(cmp.Compare(n.Generation, other.Generation), cmp.Compare(n.Epoch, other.Epoch)) > 0
}

type record struct {
	recordName
	// checked is the hash of its proof, once that has been verified.
	checked [sha256.Size]byte
	// earlier is set while all that is known of it is from an earlier run.
	earlier bool
}

// stored is the index of a directory's store. Its zero value has no store.
type stored struct {
	store Store
	byArc map[ring.Arc]*record
	byID  map[wire.Hash]*record
	bytes int
	// loaded are the records whose cohorts are in memory too.
	loaded *simplelru.LRU[wire.Hash, struct{}]
}

// UseStore has an empty directory keep its cohorts in a store, and only so many of those in memory as well.
// Past cohorts, and those whose lineages its owner needs, are in memory alone. It counts the records that it finds.
func (d *Directory) UseStore(store Store, inMemory int) int {
	s := &d.stored
	*s = stored{store: store, byArc: map[ring.Arc]*record{}, byID: map[wire.Hash]*record{}}
	s.loaded, _ = simplelru.NewLRU(inMemory, func(id wire.Hash, _ struct{}) { // fails only for a size below 1
		if s.byID[id] != nil {
			d.byID.Remove(id)
		}
	})
	for _, name := range store.Names() {
		r := &record{earlier: true}
		if n, err := binary.Decode(name, binary.BigEndian, &r.recordName); err != nil || n != len(name) {
			continue
		}
		old := s.byArc[r.Arc]
		if !r.Arc.Valid() || r.ProofBytes > maxRecordBytes || s.byID[r.ID] != nil || old != nil && old.outranks(&r.recordName) {
			store.Put(name, nil)
			continue
		}
		s.index(r)
		d.deepest = max(d.deepest, r.Arc.Depth)
	}
	s.makeRoom()
	return len(s.byArc)
}

func (s *stored) index(r *record) {
	s.drop(s.byArc[r.Arc])
	s.drop(s.byID[r.ID])
	s.byArc[r.Arc], s.byID[r.ID], s.bytes = r, r, s.bytes+int(r.ProofBytes)
}

func (s *stored) unindex(r *record) {
	delete(s.byArc, r.Arc)
	delete(s.byID, r.ID)
	s.bytes -= int(r.ProofBytes)
	s.loaded.Remove(r.ID)
}

func (s *stored) drop(r *record) {
	if r != nil {
		s.unindex(r)
		s.store.Put(r.bytes(), nil)
	}
}

// dropOverlapping goes in the ring's order, so that simulated runs repeat.
func (s *stored) dropOverlapping(arc ring.Arc) {
	var gone []*record
	for _, r := range s.byArc {
		if r.Arc.Overlaps(arc) {
			gone = append(gone, r)
		}
	}
	slices.SortFunc(gone, byPlace)
	for _, r := range gone {
		s.drop(r)
	}
}

func byPlace(a, b *record) int {
	return cmp.Or(cmp.Compare(a.Arc.Start, b.Arc.Start), cmp.Compare(a.Arc.Depth, b.Arc.Depth))
}

// makeRoom drops what takes most bytes for its width, so a captured arc that splits without end pushes out only itself.
func (s *stored) makeRoom() {
	density := func(r *record) float64 { return math.Ldexp(float64(r.ProofBytes), int(r.Arc.Depth)) }
	for s.bytes > maxStoreBytes || len(s.byArc) > maxRecords {
		var densest *record
		for _, r := range s.byArc {
			if densest == nil || cmp.Or(cmp.Compare(density(r), density(densest)), byPlace(r, densest)) > 0 {
				densest = r
			}
		}
		s.drop(densest)
	}
}

// read gives nothing of a record that is damaged. A record is a Located with only its hints, and then the proof.
func (s *stored) read(r *record) (holders []wire.Hint, proof []byte) {
	if r == nil {
		return nil, nil
	}
	value := s.store.Get(r.bytes())
	var head wire.Located
	if split := len(value) - int(r.ProofBytes); split > 0 && wire.ParseUntrusted(value[:split], &head) == nil {
		return head.Hints[:min(len(head.Hints), maxHolders)], value[split:]
	}
	return nil, nil
}

func (s *stored) write(r *record, holders []wire.Hint, proof []byte) {
	s.store.Put(r.bytes(), append(wire.Append(nil, &wire.Located{Hints: holders}), proof...))
}

func (d *Directory) anchorMark(at ring.Position) [8]byte {
	anchor := d.trust.AnchorAt(at).Cohort
	return [8]byte(anchor[:])
}

// keep stores a cohort that has become its arc's newest in memory.
func (d *Directory) keep(p *Proved) {
	s := &d.stored
	if s.store == nil || d.loading || d.needsLineage(p.Cohort) {
		return
	}
	r := &record{recordName: recordName{Arc: p.Arc.Arc, Generation: p.Generation, Epoch: p.Epoch, ID: p.ID, Anchor: d.anchorMark(p.Arc.Start)}}
	old := s.byArc[r.Arc]
	if old != nil && old.Anchor == r.Anchor && (old.ID == r.ID || old.outranks(&r.recordName)) {
		return
	}
	short := d.storedProof(p)
	if len(short.Links) > maxRecordBytes>>10 {
		return
	}
	proof := wire.Append(nil, short)
	if len(proof) > maxRecordBytes {
		return
	}
	holders, _ := s.read(d.recordAt(p.Arc.Start, p.Arc.Depth))
	r.ProofBytes, r.checked, r.earlier = uint32(len(proof)), sha256.Sum256(proof), old != nil && old.ID == r.ID && old.earlier
	s.index(r)
	s.write(r, First(slices.DeleteFunc(holders, func(h wire.Hint) bool { return !p.Has(h.ID) }), p.Coordinator(0)), proof)
	s.loaded.Add(r.ID, struct{}{})
	if r.Arc.Depth > 0 {
		parent := ring.ArcAt(r.Arc.Start, r.Arc.Depth-1)
		if halves := parent.Halves(); s.byArc[halves[0]] != nil && s.byArc[halves[1]] != nil {
			s.drop(s.byArc[parent])
		}
	}
	s.makeRoom()
}

func (d *Directory) storedProof(p *Proved) *wire.Lineage {
	proof := p.ShortProof(d.trust, d.trust.Charter().Serial)
	proof.Anchors = d.trust.TakenAnchor(p.Arc.Start)
	return proof
}

// First moves one peer's hint, if it is there, to the front.
func First(hints []wire.Hint, id wire.Key) []wire.Hint {
	if i := slices.IndexFunc(hints, func(h wire.Hint) bool { return h.ID == id }); i > 0 {
		hints[0], hints[i] = hints[i], hints[0]
	}
	return hints
}

// recordAt is the narrowest record that holds a position, and is no deeper than depth.
func (d *Directory) recordAt(p ring.Position, depth uint8) *record {
	for depth := int(depth); depth >= 0 && len(d.stored.byArc) > 0; depth-- {
		if r := d.stored.byArc[ring.ArcAt(p, uint8(depth))]; r != nil {
			return r
		}
	}
	return nil
}

// loadAt brings into memory the stored cohort that holds a position.
func (d *Directory) loadAt(p ring.Position) {
	for r := d.recordAt(p, d.deepest); r != nil && !d.loading && d.Get(r.ID) == nil; r = d.recordAt(p, d.deepest) {
		d.stored.drop(d.stored.byID[r.ID])
	}
}

// load brings a cohort into memory, or drops its record if that proves nothing now.
func (d *Directory) load(id wire.Hash) *Proved {
	s := &d.stored
	r := s.byID[id]
	if r == nil || d.loading {
		return nil
	}
	d.loading = true
	proved := d.check(r)
	if d.loading = false; proved == nil {
		s.drop(r)
		return nil
	}
	s.loaded.Add(id, struct{}{})
	d.keep(proved) // its proof may have passed through a new anchor
	return proved
}

func (d *Directory) check(r *record) *Proved {
	_, encoded := d.stored.read(r)
	var proof wire.Lineage
	if wire.ParseUntrusted(encoded, &proof) != nil || len(proof.Checkpoints) > 0 {
		return nil
	}
	cohort, err := NewCohort(proof.Cohort)
	if err != nil || cohort.Anchor() != (wire.Anchor{Arc: wire.Arc{Arc: r.Arc}, Generation: r.Generation, Epoch: r.Epoch, Cohort: r.ID}) {
		return nil
	}
	sum := sha256.Sum256(encoded)
	if sum != r.checked {
		proved, _ := d.Learn(&proof)
		if proved != nil {
			r.checked = sha256.Sum256(wire.Append(nil, d.storedProof(proved))) // Learn may have passed over some links
		}
		return proved
	}
	proved := &Proved{Cohort: cohort, Links: proof.Links, bridged: hasBridge(proof.Links)}
	if !proved.Follows(d.trust) || d.needsLineage(cohort) {
		return nil
	}
	d.Add(proved)
	return proved
}

// Recalled reports whether a cohort is known only from an earlier run.
func (d *Directory) Recalled(id wire.Hash) bool {
	r := d.stored.byID[id]
	return r != nil && r.earlier
}

// Holders is where the holders of a position were last said to listen, the coordinator first. Nothing proves it.
func (d *Directory) Holders(p ring.Position) []wire.Hint {
	holders, _ := d.stored.read(d.recordAt(p, d.deepest))
	return holders
}

// NoteHolders stores what one of a cohort's members has just said.
func (d *Directory) NoteHolders(id wire.Hash, holders []wire.Hint) {
	r := d.stored.byID[id]
	if r == nil {
		return
	}
	r.earlier, holders = false, holders[:min(len(holders), maxHolders)]
	if old, proof := d.stored.read(r); proof != nil && !slices.Equal(old, holders) {
		d.stored.write(r, holders, proof)
	}
}
