package identity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// MaxVoters is the largest cohort: a quorum names its signers in 64 bits.
const MaxVoters = 64

// RingID is the id of the ring that a first council founds.
func RingID(first *wire.Council) wire.Hash { return wire.Sum("council", first) }

// Digest is what gets signed. It covers the ring and the purpose, so that a signature means
// nothing anywhere else.
func Digest(ringID wire.Hash, purpose string, statement wire.Record) wire.Hash {
	return wire.Sum(purpose+string(ringID[:]), statement)
}

// CharterDigest is what stewards sign for a charter or checkpoint.
func CharterDigest(charter *wire.Charter) wire.Hash { return Digest(charter.Ring, "charter", charter) }

// CheckSettings checks that a charter's cohorts can be made.
func CheckSettings(settings wire.Settings) error {
	if settings.Voters == 0 || settings.Voters > MaxVoters || settings.Standbys > MaxVoters {
		return fmt.Errorf("a cohort has 1 to %d voters and at most as many standbys", MaxVoters)
	}
	return nil
}

// Endorse is one steward's signature of a charter or checkpoint.
func Endorse(root Signer, charter *wire.Charter) wire.Endorsement {
	return wire.Endorsement{Root: root.Key(), Signature: root.Sign(CharterDigest(charter))}
}

// Trust is one party's root of trust: the charter and the checkpoints that it has adopted since.
// It is safe for concurrent use.
type Trust struct {
	Scheme
	Ring wire.Hash

	current  atomic.Pointer[adopted]
	verified *lru.Cache[Claim, struct{}]
}

type adopted struct {
	chain []wire.SignedCharter
	// charter is what the chain amounts to, and the rest is drawn from it.
	charter     *wire.Charter
	fingerprint uint32
	revoked     map[wire.Key]bool
	kept        map[keptCard]bool
}

type keptCard struct {
	issuer wire.Key
	card   wire.ID
}

// NewTrust checks a charter, and any checkpoints that follow it.
func NewTrust(scheme Scheme, chain ...wire.SignedCharter) (*Trust, error) {
	if len(chain) == 0 {
		return nil, errors.New("the charter is missing")
	}
	first := &chain[0].Charter
	if first.Serial != 0 || first.Ring != RingID(&first.Council) {
		return nil, errors.New("the charter does not belong to the ring that it names")
	}
	t := &Trust{Scheme: scheme, Ring: first.Ring}
	t.verified, _ = lru.New[Claim, struct{}](4096) // fails only for a size below 1
	if err := t.checkCharter(&first.Council, &chain[0]); err != nil {
		return nil, err
	}
	t.current.Store(adopt(chain[:1]))
	if err := t.AdoptAll(chain[1:]); err != nil {
		return nil, err
	}
	return t, nil
}

// Fork is an independent Trust in the same state, made without checking anything again.
func (t *Trust) Fork() *Trust {
	fork := &Trust{Scheme: t.Scheme, Ring: t.Ring, verified: t.verified}
	fork.current.Store(t.current.Load())
	return fork
}

func adopt(chain []wire.SignedCharter) *adopted {
	charter := inForce(chain)
	a := &adopted{chain: chain, charter: charter, revoked: setOf(charter.Revoked), kept: map[keptCard]bool{}}
	if len(chain) > 1 {
		digest := CharterDigest(charter)
		a.fingerprint = binary.BigEndian.Uint32(digest[:])
	}
	for _, clause := range charter.Clauses {
		if clause.Kind != wire.ClauseKeep {
			continue
		}
		for _, id := range clause.IDs {
			a.kept[keptCard{clause.Key, id}] = true
		}
	}
	return a
}

// Chain is the charter, each checkpoint that changed the council or has something that later ones
// left out, and the newest: all that a newcomer needs to arrive at the same trust.
func (t *Trust) Chain() []wire.SignedCharter { return t.current.Load().chain }

// Since is the part of Chain that someone at the given serial lacks.
func (t *Trust) Since(serial uint64) []wire.SignedCharter {
	chain := t.Chain()
	for len(chain) > 0 && chain[0].Charter.Serial <= serial {
		chain = chain[1:]
	}
	return chain
}

// Charter is the newest checkpoint, or the charter if there is none, with whatever it left out of
// earlier ones. The pointer changes whenever the content does.
func (t *Trust) Charter() *wire.Charter { return t.current.Load().charter }

// Fingerprint tells apart two parties that have the same serial and different checkpoints.
func (t *Trust) Fingerprint() uint32 { return t.current.Load().fingerprint }

// Adopt takes in a checkpoint that the present council signed. One that is no newer than the
// newest is never an error, and counts only if it adds something.
func (t *Trust) Adopt(next *wire.SignedCharter) error {
	for {
		old := t.current.Load()
		var chain []wire.SignedCharter
		if next.Charter.Serial > old.charter.Serial {
			if err := t.checkCharter(&old.charter.Council, next); err != nil {
				return err
			}
			chain = append(slices.Clip(old.chain), *next)
		} else {
			chain = t.insert(old, next)
		}
		if chain == nil || t.current.CompareAndSwap(old, adopt(shorten(chain))) {
			return nil
		}
	}
}

// insert gives the chain with a late checkpoint in its place, or nil. Stewards who have left office
// cannot add one, and a newcomer must still be able to check the whole chain.
func (t *Trust) insert(old *adopted, late *wire.SignedCharter) []wire.SignedCharter {
	at, known := slices.BinarySearchFunc(old.chain, *late, inOrder)
	if known || late.Charter.Serial == 0 || t.checkCharter(&old.charter.Council, late) != nil {
		return nil
	}
	chain := slices.Insert(slices.Clone(old.chain), at, *late)
	if CharterDigest(inForce(chain)) == CharterDigest(old.charter) {
		return nil
	}
	for i := at; i < len(chain); i++ {
		if t.checkCharter(&inForce(chain[:i]).Council, &chain[i]) != nil {
			return nil
		}
	}
	return chain
}

// AdoptAll adopts checkpoints in order, up to the first that fails.
func (t *Trust) AdoptAll(chain []wire.SignedCharter) error {
	for i := range chain {
		if err := t.Adopt(&chain[i]); err != nil {
			return err
		}
	}
	return nil
}

// Digest is the package's Digest for this ring.
func (t *Trust) Digest(purpose string, statement wire.Record) wire.Hash {
	return Digest(t.Ring, purpose, statement)
}

// Revoked reports whether the stewards have withdrawn a key.
func (t *Trust) Revoked(key wire.Key) bool { return t.current.Load().revoked[key] }

// Holds checks signatures that are likely to be seen again, such as a card's.
func (t *Trust) Holds(claims ...Claim) bool {
	var fresh []Claim
	for _, claim := range claims {
		if _, ok := t.verified.Get(claim); !ok && !slices.Contains(fresh[max(len(fresh)-64, 0):], claim) {
			fresh = append(fresh, claim)
		}
	}
	if len(fresh) > 0 && !t.Verify(fresh...) {
		return false
	}
	for _, claim := range fresh {
		t.verified.Add(claim, struct{}{})
	}
	return true
}

func (t *Trust) checkCharter(by *wire.Council, signed *wire.SignedCharter) error {
	charter := &signed.Charter
	council := &charter.Council
	switch {
	case charter.Ring != t.Ring:
		return errors.New("the checkpoint belongs to another ring")
	case council.Threshold == 0 || int(council.Threshold) > len(council.Stewards):
		return fmt.Errorf("%d of %d stewards is not a usable threshold", council.Threshold, len(council.Stewards))
	case !tiles(charter.Anchors):
		return errors.New("the charter's arcs do not cover the ring exactly once")
	}
	if err := CheckSettings(charter.Settings); err != nil {
		return err
	}
	return t.checkEndorsed(by, CharterDigest(charter), signed.Endorsements)
}

func (t *Trust) checkEndorsed(by *wire.Council, digest wire.Hash, endorsements []wire.Endorsement) error {
	signed := map[wire.Key]bool{}
	for _, steward := range by.Stewards {
		i := slices.IndexFunc(endorsements, func(e wire.Endorsement) bool { return e.Root == steward.Root })
		if i >= 0 && t.Verify(Claim{steward.Root, digest, endorsements[i].Signature}) {
			signed[steward.Root] = true
		}
	}
	if len(signed) < int(by.Threshold) {
		return fmt.Errorf("signed by %d stewards, and %d must sign", len(signed), by.Threshold)
	}
	return nil
}

func tiles(anchors []wire.Anchor) bool {
	var next ring.Position
	for i, anchor := range anchors {
		if !anchor.Arc.Valid() || anchor.Arc.Start != next || i > 0 && next == 0 {
			return false
		}
		next = anchor.Arc.Last() + 1
	}
	return len(anchors) > 0 && next == 0
}
