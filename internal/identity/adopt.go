package identity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A checkpoint is genuine if a council that an earlier one names has signed it. That is not enough to
// adopt it, since the keys of stewards who have left may leak. The sitting council must have signed it,
// or it must come from a source that is trusted for other reasons: see Restore.
//
// Anyone may send checkpoints, so each costs a hash until it proves genuine, and one merge at most.

const (
	// maxPassedOver bounds the checkpoints of former councils that one chain is searched for, and
	// maxTried the verdicts that are remembered. A leaked key can sign any number.
	maxPassedOver = 8
	maxTried      = 1 << 12
)

// offer is a checkpoint whose signatures have been checked.
type offer struct {
	*wire.SignedCharter
	digest  wire.Hash
	signers map[wire.Key]bool
}

// Adopt takes in a checkpoint that the sitting council signed. One that is no newer than the
// newest is never an error, and counts only if it adds something.
func (t *Trust) Adopt(next *wire.SignedCharter) error {
	o, err := t.examine(t.current.Load(), next, nameOf(&next.Charter))
	if o != nil {
		if err = o.signedBy(t.Council()); err == nil {
			t.add(o)
		}
	}
	return t.unlessLate(next, err)
}

// AdoptAll adopts checkpoints in order, up to the first that is not genuine. It passes over those of a
// council that had left before it began.
func (t *Trust) AdoptAll(chain []wire.SignedCharter) error {
	_, err := t.Sift(chain)
	return err
}

// Sift is AdoptAll, and also gives what it passed over that would add something. Those may have been
// signed in office and missed by the change of council, or may be forged.
func (t *Trust) Sift(chain []wire.SignedCharter) (doubted []wire.SignedCharter, err error) {
	councils, met := []*wire.Council{t.Council()}, map[wire.Hash]bool{}
	for i, passed := 0, 0; i < len(chain) && passed < maxPassedOver; i++ {
		digest := nameOf(&chain[i].Charter)
		if met[digest] {
			continue
		}
		met[digest] = true
		switch o, err := t.examine(t.current.Load(), &chain[i], digest); {
		case err != nil && len(doubted) > 0: // its signers may be named in one of those
			return doubted, nil
		case err != nil:
			return nil, t.unlessLate(&chain[i], err)
		case o == nil:
		case slices.ContainsFunc(councils, func(c *wire.Council) bool { return o.signedBy(c) == nil }):
			t.add(o)
			councils = append(councils, t.Council())
		default:
			passed++
			if t.current.Load().adds(o) {
				doubted = append(doubted, chain[i])
			}
		}
	}
	return doubted, nil
}

// Restore takes in genuine checkpoints whoever signed them. It is for a party's own files, and for
// those that an honest peer is known to have adopted.
func (t *Trust) Restore(chain ...wire.SignedCharter) error {
	for i := range chain {
		o, err := t.examine(t.current.Load(), &chain[i], nameOf(&chain[i].Charter))
		if err != nil {
			return err
		}
		if o != nil {
			t.add(o)
		}
	}
	return nil
}

// CheckGenuine checks that some council of this ring signed a charter or checkpoint.
func (t *Trust) CheckGenuine(signed *wire.SignedCharter) error {
	_, err := t.examine(t.current.Load(), signed, CharterDigest(&signed.Charter))
	return err
}

func (t *Trust) unlessLate(next *wire.SignedCharter, err error) error {
	if next.Charter.Serial <= t.Charter().Serial {
		return nil
	}
	return err
}

// examine checks that a checkpoint is genuine. It gives nil for one that is known to add nothing, or that has taken its outline's place.
func (t *Trust) examine(a *adopted, next *wire.SignedCharter, digest wire.Hash) (*offer, error) {
	at, known := a.place(next.Charter.Serial, digest)
	if known && !t.pinned && a.isOutlined(at) && next.Charter.Outline == nil {
		t.fillIn(&next.Charter, digest)
	}
	if adds, tried := a.tried.Load(digest); known || tried && adds == false || t.pinned {
		return nil, nil
	}
	if next.Charter.Serial == 0 {
		return nil, errors.New("the ring has another charter")
	}
	if err := t.checkForm(&next.Charter); err != nil {
		return nil, err
	}
	var stewards []wire.Steward
	for i := range a.chain {
		stewards = append(stewards, a.chain[i].Charter.Council.Stewards...)
	}
	o := &offer{t.taken(next), digest, t.signers(stewards, digest, next.Endorsements)}
	// The council in force may be the remnant of a named one, with a lower threshold.
	err := o.signedBy(&a.councils[at-1])
	for i := 0; err != nil && i < at; i++ {
		if o.signedBy(&a.chain[i].Charter.Council) == nil || o.signedBy(&a.councils[i]) == nil {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	return o, nil
}

func (t *Trust) add(o *offer) {
	for {
		old := t.current.Load()
		if !old.adds(o) || t.current.CompareAndSwap(old, adopt(shorten(old.with(o)))) {
			return
		}
	}
}

// place is where a checkpoint goes in the chain: by serial, and those with one serial alike for everyone.
func (a *adopted) place(serial uint64, digest wire.Hash) (at int, known bool) {
	return sort.Find(len(a.chain), func(i int) int {
		return cmp.Or(cmp.Compare(serial, a.chain[i].Charter.Serial), bytes.Compare(digest[:], a.digests[i][:]))
	})
}

func (a *adopted) with(o *offer) []wire.SignedCharter {
	at, _ := a.place(o.Charter.Serial, o.digest)
	return slices.Insert(slices.Clone(a.chain), at, *o.SignedCharter)
}

// adds reports whether a checkpoint would change what the chain amounts to, or who may have signed the rest.
func (a *adopted) adds(o *offer) bool {
	adds, tried := a.tried.Load(o.digest)
	if !tried {
		at, known := a.place(o.Charter.Serial, o.digest)
		named := slices.ContainsFunc(a.chain[:at], func(c wire.SignedCharter) bool { return RingID(&c.Charter.Council) == RingID(&o.Charter.Council) })
		adds = !known && (!named || contentDigest(inForce(a.with(o))) != a.digest)
		if a.triedCount.Add(1) <= maxTried {
			a.tried.Store(o.digest, adds)
		}
	}
	return adds == true
}

func (o *offer) signedBy(council *wire.Council) error { return checkSigners(council, o.signers) }

// signers checks one endorsement at most for each steward.
func (t *Trust) signers(stewards []wire.Steward, digest wire.Hash, endorsements []wire.Endorsement) map[wire.Key]bool {
	signed := map[wire.Key]bool{}
	for _, steward := range stewards {
		if _, checked := signed[steward.Root]; !checked {
			i := slices.IndexFunc(endorsements, func(e wire.Endorsement) bool { return e.Root == steward.Root })
			signed[steward.Root] = i >= 0 && t.Verify(Claim{steward.Root, digest, endorsements[i].Signature})
		}
	}
	return signed
}

func checkSigners(by *wire.Council, signers map[wire.Key]bool) error {
	signed := map[wire.Key]bool{}
	for _, steward := range by.Stewards {
		if signers[steward.Root] {
			signed[steward.Root] = true
		}
	}
	if len(signed) < int(by.Threshold) {
		return fmt.Errorf("signed by %d stewards, and %d must sign", len(signed), by.Threshold)
	}
	return nil
}

func (t *Trust) checkEndorsed(by *wire.Council, digest wire.Hash, endorsements []wire.Endorsement) error {
	return checkSigners(by, t.signers(by.Stewards, digest, endorsements))
}

func (t *Trust) checkForm(charter *wire.Charter) error {
	switch council := &charter.Council; {
	case charter.Ring != t.Ring:
		return errors.New("the checkpoint belongs to another ring")
	case council.Threshold == 0 || int(council.Threshold) > len(council.Stewards):
		return fmt.Errorf("%d of %d stewards is not a usable threshold", council.Threshold, len(council.Stewards))
	case charter.Outline != nil && t.outlines == refused:
		return errors.New("it has only a checkpoint's outline, as a device's file does: use the app's own file")
	case !tiles(anchorsOf(charter)):
		return errors.New("the charter's arcs do not cover the ring exactly once")
	}
	return CheckSettings(charter.Settings)
}
