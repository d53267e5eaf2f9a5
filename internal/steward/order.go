package steward

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/atlas"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Order is an order to halt arcs, on its way round the stewards.
type Order struct {
	jsonfile.Notice
	wire.SignedHalt
	// More has the arcs after the first. Each is signed by itself, since a survivor is shown only its own.
	More []wire.SignedHalt `json:"more,omitempty"`
	// Earlier leads from the charter to the council that must sign.
	Earlier []wire.SignedCharter `json:"earlier"`
}

// Halts has one for each arc.
func (o *Order) Halts() []*wire.SignedHalt {
	halts := []*wire.SignedHalt{&o.SignedHalt}
	for i := range o.More {
		halts = append(halts, &o.More[i])
	}
	return halts
}

// Arcs are those that it halts.
func (o *Order) Arcs() (arcs []ring.Arc) {
	for _, signed := range o.Halts() {
		arcs = append(arcs, signed.Halt.Arc.Arc)
	}
	return arcs
}

func haltOf(lost *lineage.Cohort) wire.SignedHalt {
	return wire.SignedHalt{Halt: wire.Halt{Arc: lost.Arc, Generation: lost.Generation, Expires: wire.TimeOf(time.Now().Add(orderLife))}}
}

// DraftOrder makes an unsigned order for an arc that has a holder left and needs recovering.
func (s *Steward) DraftOrder(ctx context.Context, access Access, arc ring.Arc) (*Order, error) {
	v, err := s.visit(access)
	if err != nil {
		return nil, err
	}
	defer v.loop.Close()
	lost, _, err := s.muster(ctx, v, access.patience(), arc)
	if err != nil {
		return nil, err
	}
	return &Order{SignedHalt: haltOf(lost.Cohort), Earlier: v.trust.Chain()}, nil
}

// Prospect says whether an arc can be recovered with every saved write.
type Prospect struct {
	Arc               ring.Arc
	Survivors, Voters int
	// Err is why not.
	Err error
}

func (p Prospect) serves() bool { return errors.Is(p.Err, errServes) }

// DraftOrderForAll looks at every arc, and halts nobody. Its order, which may be nil, has each that is out and can be
// recovered with every saved write. The prospects cover all that are out.
func (s *Steward) DraftOrderForAll(ctx context.Context, access Access, w *Watch) (order *Order, prospects []Prospect, err error) {
	view, err := w.Survey(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := s.trust.Restore(w.visit.trust.Chain()...); err != nil {
		return nil, nil, err
	}
	suspects := slices.DeleteFunc(view.Arcs, atlas.Sighting.Serves)
	prospects, halts := make([]Prospect, len(suspects)), make([]wire.SignedHalt, len(suspects))
	eachArc(len(suspects), func(i int) {
		p := &prospects[i]
		p.Arc, _ = ring.ParseArc(suspects[i].Arc) // the atlas has checked it
		r, err := s.beginRecovery(ctx, access, p.Arc)
		if p.Err = err; err == nil {
			defer r.close()
			p.Survivors, p.Err = r.checkCount(ctx, false)
			p.Voters, halts[i] = len(r.lost.Voters), haltOf(r.lost.Cohort)
		}
	})
	for i, p := range prospects {
		if p.Err == nil && order == nil {
			order = &Order{SignedHalt: halts[i], Earlier: s.trust.Chain()}
		} else if p.Err == nil {
			order.More = append(order.More, halts[i])
		}
	}
	return order, slices.DeleteFunc(prospects, Prospect.serves), ctx.Err()
}

// Follow takes in the checkpoints that an order follows.
func (s *Steward) Follow(order *Order) error {
	for _, signed := range order.Halts() {
		if err := s.followRecovery(order.Earlier, signed.Halt.Arc.Arc); err != nil {
			return err
		}
	}
	return nil
}

// SignOrder adds this steward's signature, and says how many more are needed.
func (s *Steward) SignOrder(order *Order) (missing int, err error) {
	if err := s.Follow(order); err != nil {
		return 0, err
	}
	for _, signed := range order.Halts() {
		lacks, err := s.signHalt(signed)
		if err != nil {
			return 0, err
		}
		missing = max(missing, lacks)
	}
	return missing, nil
}

func (s *Steward) signHalt(signed *wire.SignedHalt) (missing int, err error) {
	halt := &signed.Halt
	if now := wire.TimeOf(time.Now()); halt.Expires < now || halt.Expires > now.Add(2*orderLife) {
		return 0, errors.New("the order has expired, or would last too long: draft a new one with `ringcohort recover ARC`")
	}
	if s.trust.AnchorAt(halt.Arc.Start).Generation != halt.Generation {
		return 0, fmt.Errorf("the order is for another generation of arc %s, which may have been recovered already", halt.Arc.Arc)
	}
	digest := s.trust.HaltDigest(halt)
	missing, needed, err := s.tally(s.trust.Council(), digest, &signed.Endorsements)
	if !needed {
		return missing, err
	}
	root, err := s.signer(rootFile)
	if err != nil {
		return 0, err
	}
	signed.Endorsements = append(signed.Endorsements, wire.Endorsement{Root: root.Key(), Signature: root.Sign(digest)})
	return missing - 1, nil
}
