package identity

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A checkpoint of 4,096 arcs is a megabyte of JSON, and a device uses a few of its anchors. So for a large one, stewards sign
// its outline: the council, the settings, and hashes of the rest. A device's file has only that, and a holder proves each
// anchor to it along with the lineage. Until then the anchor has no cohort, and so proves nothing.
//
// What an outline says beside what is signed is believed only from a device's own file. Nobody takes an outline from the
// network, where it could hide a revocation.

// rootedBytes keeps small rings' checkpoints in a form that clients which are too old can read, so that they can be told so.
const rootedBytes = 2 << 10

// Root decides how a finished charter or checkpoint is to be signed.
func Root(charter *wire.Charter) { charter.Rooted = len(wire.Bytes(charter)) > rootedBytes }

func anchorLeaf(anchor *wire.Anchor) wire.Hash { return wire.Sum("anchor", anchor) }

func anchorTree(anchors []wire.Anchor) merkle.Tree {
	leaves := make([]wire.Hash, len(anchors))
	for i := range anchors {
		leaves[i] = anchorLeaf(&anchors[i])
	}
	return merkle.New(leaves)
}

// signedOutline is all that is signed of a rooted checkpoint, or of its outline.
func signedOutline(charter *wire.Charter) *wire.Charter {
	outline := *charter
	outline.Anchors, outline.Revoked = nil, nil
	outline.Clauses = slices.DeleteFunc(slices.Clone(charter.Clauses), func(c wire.Clause) bool { return c.Kind != wire.ClauseCouncil })
	if o := charter.Outline; o != nil {
		outline.Outline = &wire.Outline{Root: o.Root, Count: o.Count, Whole: o.Whole}
	} else {
		outline.Outline = &wire.Outline{Root: anchorTree(charter.Anchors).Root(), Count: uint32(len(charter.Anchors)), Whole: contentDigest(charter)}
	}
	return &outline
}

func outlineDigest(charter *wire.Charter) wire.Hash {
	return Digest(charter.Ring, "outline", signedOutline(charter))
}

// nameOf is CharterDigest, but an outline has that of its checkpoint.
func nameOf(charter *wire.Charter) wire.Hash {
	if charter.Outline != nil {
		return outlineDigest(charter)
	}
	return CharterDigest(charter)
}

// Outlined is Chain for a device of an app. Of the revoked keys it has only stewards' roots, and any of those given.
func (t *Trust) Outlined(app wire.ID, keys ...wire.Key) []wire.SignedCharter {
	chain := slices.Clone(t.Chain())
	newest := &t.Chain()[len(chain)-1].Charter
	for i, whole := range t.Chain() {
		if !whole.Charter.Rooted || whole.Charter.Outline != nil {
			continue
		}
		outline := signedOutline(&whole.Charter)
		if i == 0 || i == len(chain)-1 || !slices.Equal(newest.Anchors, t.Charter().Anchors) { // receipts do not carry the charter
			outline.Outline.Ranks = packRanks(whole.Charter.Anchors)
		}
		for _, key := range whole.Charter.Revoked {
			if slices.Contains(keys, key) || t.everNamed(func(s wire.Steward) bool { return s.Root == key }) {
				outline.Revoked = append(outline.Revoked, key)
			}
		}
		if quota, has := Quotas(whole.Charter.Clauses)[app]; has {
			outline.Clauses = append(outline.Clauses, quota)
		}
		chain[i].Charter = *outline
	}
	// The device's receipts must convince those who believe only what is signed. They would not if what was left of a council had signed.
	stranger, err := NewDeviceTrust(t.Scheme, chain[0])
	if err != nil || stranger.ForReceipts().AdoptAll(chain[1:]) != nil {
		return t.Chain()
	}
	return chain
}

// ToRemember is the checkpoints for a file that clients share. Nobody would take an outline from it, so the
// saved ones that an outline stands for stay.
func (t *Trust) ToRemember(saved []wire.SignedCharter) (all []wire.SignedCharter) {
	chain, outlined, met := t.Since(0), uint64(0), map[wire.Hash]bool{}
	for i, signed := range slices.Concat(chain, saved) {
		own, digest := i < len(chain), nameOf(&signed.Charter)
		if c := &signed.Charter; own && c.Outline != nil {
			outlined = c.Serial
		} else if c.Outline == nil && !met[digest] && (own || c.Serial <= outlined) {
			all, met[digest] = append(all, signed), true
		}
	}
	slices.SortStableFunc(all, func(a, b wire.SignedCharter) int { return cmp.Compare(a.Charter.Serial, b.Charter.Serial) })
	return all
}

// isOutlined leaves out the charter, which revokes nobody.
func (a *adopted) isOutlined(i int) bool { return i > 0 && a.chain[i].Charter.Outline != nil }

// WholeDigests is Digests without those of outlined checkpoints, and whether there are any.
func (t *Trust) WholeDigests() (whole []wire.Hash, outlined bool) {
	a := t.current.Load()
	for i, digest := range a.digests {
		if !a.isOutlined(i) {
			whole = append(whole, digest)
		}
	}
	return whole, len(whole) < len(a.digests)
}

// fillIn puts a checkpoint in its outline's place. It needs no signatures, since their common digest covers all of it.
func (t *Trust) fillIn(whole *wire.Charter, digest wire.Hash) {
	for {
		old := t.current.Load()
		at, known := old.place(whole.Serial, digest)
		if !known || !old.isOutlined(at) {
			return
		}
		chain := slices.Clone(old.chain)
		chain[at].Charter = *whole
		if t.current.CompareAndSwap(old, adopt(chain)) {
			return
		}
	}
}

// ForReceipts is a Fork that adopts outlines too, without their unsigned lists. It must serve no request.
func (t *Trust) ForReceipts() *Trust {
	fork := t.Fork()
	fork.outlines = onlySigned
	return fork
}

// outlineUse is what a Trust does with an outline.
type outlineUse uint8

const (
	refused outlineUse = iota
	onlySigned
	believed
)

// taken is a checkpoint as it is to join the chain.
func (t *Trust) taken(next *wire.SignedCharter) *wire.SignedCharter {
	if next.Charter.Outline == nil || t.outlines == believed {
		return next
	}
	signed := signedOutline(&next.Charter)
	signed.Outline.Ranks = next.Charter.Outline.Ranks // false ones name anchors that nothing proves
	return &wire.SignedCharter{Charter: *signed, Endorsements: next.Endorsements}
}

// packRanks gives each anchor's epoch, and its depth and generation where those change.
func packRanks(anchors []wire.Anchor) (packed []byte) {
	var last wire.Anchor
	for _, a := range anchors {
		if a.Arc.Depth == last.Arc.Depth && a.Generation == last.Generation && a.Epoch+1 != 0 {
			packed = binary.AppendUvarint(packed, a.Epoch+1)
		} else {
			for _, field := range []uint64{0, uint64(a.Arc.Depth), uint64(a.Generation), a.Epoch} {
				packed = binary.AppendUvarint(packed, field)
			}
		}
		last = a
	}
	return packed
}

// anchorsOf unpacks an outline's. With no ranks it has one, which any other outranks.
func anchorsOf(charter *wire.Charter) (anchors []wire.Anchor) {
	if charter.Outline == nil {
		return charter.Anchors
	}
	packed := charter.Outline.Ranks
	next := func() uint64 {
		field, bytes := binary.Uvarint(packed)
		if packed = packed[max(bytes, 0):]; bytes <= 0 {
			packed = nil
		}
		return field
	}
	for a := (wire.Anchor{}); len(packed) > 0 || anchors == nil; a.Arc.Start = a.Arc.Last() + 1 {
		if a.Epoch = next() - 1; a.Epoch+1 == 0 {
			a.Arc.Depth, a.Generation, a.Epoch = uint8(next()), uint32(next()), next()
		}
		anchors = append(anchors, a)
	}
	return anchors
}

func indexAt(anchors []wire.Anchor, p ring.Position) int {
	return sort.Search(len(anchors), func(i int) bool { return anchors[i].Arc.Last() >= p })
}

func (t *Trust) listedAt(p ring.Position) wire.Anchor {
	anchors := t.Charter().Anchors
	return anchors[indexAt(anchors, p)]
}

// AnchorAt is the newest checkpoint's anchor for a position. It has no Cohort if that is yet to be proved.
func (t *Trust) AnchorAt(p ring.Position) wire.Anchor {
	anchor := t.listedAt(p)
	if anchor.Cohort == (wire.Hash{}) {
		if path, proved := t.paths.Load(anchor); proved {
			return path.(wire.AnchorPath).Anchor
		}
	}
	return anchor
}

// LacksAnchor reports whether a lineage for a position needs AnchorPaths with it.
func (t *Trust) LacksAnchor(p ring.Position) bool { return t.AnchorAt(p).Cohort == wire.Hash{} }

// maxAnchorPaths allows for checkpoints that missed each other.
const maxAnchorPaths = 3

// AnchorPaths prove a position's anchor to a device whose newest checkpoint has the given serial.
func (t *Trust) AnchorPaths(p ring.Position, serial uint64) (paths []wire.AnchorPath) {
	a := t.current.Load()
	for i := len(a.chain) - 1; i >= 0 && len(paths) < maxAnchorPaths; i-- {
		charter := &a.chain[i].Charter
		if !charter.Rooted || charter.Outline != nil || charter.Serial > serial {
			continue
		}
		index := indexAt(charter.Anchors, p)
		if anchor := charter.Anchors[index]; paths == nil || charter.Serial == serial || byAge(anchor, paths[0].Anchor) > 0 {
			paths = append(paths, wire.AnchorPath{Anchor: anchor, Index: uint32(index), Path: a.trees[i]().Path(index)})
		}
	}
	return paths
}

func lazyTree(anchors []wire.Anchor) func() merkle.Tree {
	return sync.OnceValue(func() merkle.Tree { return anchorTree(anchors) })
}

// TakeAnchors keeps the paths that prove anchors which it lacks. A path counts only against the outline that its anchor comes from,
// since rival recoveries can name different cohorts of one rank.
func (t *Trust) TakeAnchors(paths []wire.AnchorPath) {
	a := t.current.Load()
	for _, path := range paths[:min(len(paths), maxAnchorPaths)] {
		listed := path.Anchor
		listed.Cohort = wire.Hash{}
		for i, anchors := range slices.Backward(a.anchors) {
			if o := a.chain[i].Charter.Outline; o != nil && anchors[indexAt(anchors, listed.Arc.Start)] == listed {
				if merkle.Proves(o.Root, o.Count, anchorLeaf(&path.Anchor), path.Index, path.Path) {
					t.paths.Store(listed, path)
				}
				break
			}
		}
	}
}

// TakenAnchor is what TakeAnchors has kept for a position, if anything.
func (t *Trust) TakenAnchor(p ring.Position) []wire.AnchorPath {
	if path, proved := t.paths.Load(t.listedAt(p)); proved {
		return []wire.AnchorPath{path.(wire.AnchorPath)}
	}
	return nil
}
