package steward

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An arc whose holders have no path from its anchor still has one from the anchor before. Proving it from
// there trusts keys that a checkpoint has retired, so every steward who signs must ask for it.

// maxSuperseded bounds the checkpoints that a steward keeps for this.
const maxSuperseded = 16

// Reanchoring proves cohorts from the anchors of an earlier checkpoint.
type Reanchoring struct {
	From   wire.SignedCharter `json:"from"`
	Proofs []wire.Lineage     `json:"proofs"`
}

// ReanchoredArcs lists the arcs that a draft anchors again.
func (d *Draft) ReanchoredArcs() (arcs []wire.Arc) {
	for _, r := range d.Reanchored {
		for i := range r.Proofs {
			arcs = append(arcs, r.Proofs[i].Cohort.Arc)
		}
	}
	return arcs
}

// CheckReanchoring refuses a draft that may replace another history, unless the steward accepts that. Its cohort may come from
// retired keys, restored homes or a second recovery, and silence does not show that the anchor's has stopped.
func (d *Draft) CheckReanchoring(acceptLoss bool) error {
	if arcs := d.ReanchoredArcs(); len(arcs) > 0 && !acceptLoss {
		return fmt.Errorf("the anchor of arc %s may lead to another cohort that is only silent, and all that it has saved would be lost. "+
			"Start its holders, or reach them with --via. If there is none, or to give up its writes, add --accept-loss", arcs[0])
	}
	return nil
}

// superseded has the checkpoints that later ones have pushed out of a steward's chain, oldest first.
type superseded struct {
	Charters []wire.SignedCharter `json:"charters"`
}

// keepSuperseded comes before the steward's chain is saved.
func (s *Steward) keepSuperseded() error {
	gone := slices.DeleteFunc(slices.Clone(s.known.Charters), func(old wire.SignedCharter) bool {
		return slices.ContainsFunc(s.trust.Chain(), func(c wire.SignedCharter) bool { return slices.Equal(c.Charter.Anchors, old.Charter.Anchors) })
	})
	if len(gone) == 0 {
		return nil
	}
	saved, err := jsonfile.ReadOptional[superseded](s.path(supersededFile))
	if err != nil {
		return err
	}
	saved.Charters = append(saved.Charters, gone...)
	saved.Charters = saved.Charters[max(len(saved.Charters)-maxSuperseded, 0):]
	return jsonfile.Write(s.path(supersededFile), saved, jsonfile.Public)
}

// CheckpointsIn gives those in a card, an app file, a draft, or a steward's known.json or superseded.json.
func CheckpointsIn(path string) ([]wire.SignedCharter, error) {
	data, _, err := readApart(path)
	if errors.As(err, new(*fs.PathError)) {
		return nil, err
	}
	var file struct {
		Charters   []wire.SignedCharter `json:"charters"`
		Earlier    []wire.SignedCharter `json:"earlier"`
		Checkpoint *wire.SignedCharter  `json:"checkpoint"`
	}
	if json.Unmarshal(data, &file) != nil || len(file.Charters)+len(file.Earlier) == 0 {
		return nil, fmt.Errorf("%s has no checkpoints: give a card, an app file, a draft, or a steward's %s", path, knownFile)
	}
	if file.Checkpoint != nil {
		file.Earlier = append(file.Earlier, *file.Checkpoint)
	}
	return append(file.Charters, file.Earlier...), nil
}

// reanchor replaces the findings in which nothing serves, wherever an earlier checkpoint leads further.
func (s *Steward) reanchor(ctx context.Context, access Access, found []finding, given []wire.SignedCharter) (all []Reanchoring, err error) {
	saved, err := jsonfile.ReadOptional[superseded](s.path(supersededFile))
	if err != nil {
		return nil, err
	}
	bases := slices.Concat(s.trust.Chain(), saved.Charters, given)
	slices.SortStableFunc(bases, func(a, b wire.SignedCharter) int { return cmp.Compare(b.Charter.Serial, a.Charter.Serial) })
	tried := map[[2]wire.Anchor]bool{}
	for _, base := range bases {
		if s.trust.CheckGenuine(&base) != nil {
			continue
		}
		var stranded []*finding
		for i := range found {
			f := &found[i]
			if f.serves || len(f.silent) == 0 {
				continue
			}
			from := base.Charter.Anchors[slices.IndexFunc(base.Charter.Anchors, func(a wire.Anchor) bool { return a.Arc.Overlaps(f.anchors[0].Arc.Arc) })]
			if pair := [2]wire.Anchor{from, f.anchors[0]}; from != f.anchors[0] && !tried[pair] {
				tried[pair], stranded = true, append(stranded, f)
			}
		}
		proofs, err := s.proveFrom(ctx, access, base.Charter.Anchors, stranded)
		if err != nil {
			return nil, err
		}
		if len(proofs) > 0 {
			all = append(all, Reanchoring{From: base, Proofs: proofs})
		}
	}
	if len(all) == 0 {
		return nil, errors.New("no earlier checkpoint leads to an arc that the newest does not. " +
			"If one is out of reach, start its holders, or give --from a card, app file or draft from when it was not")
	}
	return all, nil
}

func (s *Steward) proveFrom(ctx context.Context, access Access, anchors []wire.Anchor, stranded []*finding) (proofs []wire.Lineage, err error) {
	if len(stranded) == 0 {
		return nil, nil
	}
	v, err := s.visitWith(s.trust.Pin(anchors), access)
	if err != nil {
		return nil, err
	}
	defer v.loop.Close()
	surveyor := v.surveyor(surveyPlan{patience: access.patience()})
	var mu sync.Mutex
	var arcs errgroup.Group
	arcs.SetLimit(arcsAtOnce)
	for _, f := range stranded {
		arcs.Go(func() error {
			old := f.anchors[0]
			isBehind := func(a wire.Anchor) bool {
				return cmp.Or(cmp.Compare(a.Generation, old.Generation), cmp.Compare(a.Epoch, old.Epoch)) < 0
			}
			parts := surveyor.partsOf(ctx, old.Arc.Arc)
			for i := range parts {
				// An anchor cannot move back. And an arc that is out must be found before it can be recovered.
				if p := &parts[i]; p.named != nil && (isBehind(p.named.Anchor()) || p.named.ID == old.Cohort) || p.named == nil && len(f.cohorts) == 0 {
					p.named = p.cohort
				}
			}
			if better := surveyor.find(old, parts); len(better.lineages) > 0 && !slices.ContainsFunc(better.anchors, isBehind) {
				mu.Lock()
				defer mu.Unlock()
				proofs, better.lineages = append(proofs, better.lineages...), nil
				*f = better
			}
			return ctx.Err()
		})
	}
	err = arcs.Wait()
	return proofs, err
}

// checkOutOfReach refuses a draft that anchors again an arc which serves. The arc may only have been silent
// when it was made, and retired keys could name a cohort with older data, or one of their own.
func (s *Steward) checkOutOfReach(ctx context.Context, v *visit, patience time.Duration, draft *Draft) error {
	if len(draft.Reanchored) == 0 {
		return nil
	}
	proved := map[wire.Anchor]bool{}
	if err := s.addProved(ctx, proved, v.trust, draft.Proofs); err != nil {
		return err
	}
	surveyor := v.surveyor(surveyPlan{patience: patience})
	var arcs errgroup.Group
	arcs.SetLimit(arcsAtOnce)
	for _, old := range v.trust.Charter().Anchors {
		replaces := func(a wire.Anchor) bool { return a != old && !proved[a] && a.Arc.Overlaps(old.Arc.Arc) }
		if !slices.ContainsFunc(draft.Checkpoint.Charter.Anchors, replaces) {
			continue
		}
		arcs.Go(func() error {
			if surveyor.anyServes(ctx, old.Arc.Arc) {
				return fmt.Errorf("arc %s serves from the anchor that it has, and must not be given another: draft a new checkpoint", old.Arc.Arc)
			}
			return nil
		})
	}
	return errors.Join(arcs.Wait(), ctx.Err())
}

// servesUnder reports whether any part of an arc serves from the anchor that it has in trust.
func (s *Steward) servesUnder(ctx context.Context, access Access, trust *identity.Trust, arc ring.Arc) (bool, error) {
	access.everyPeer = true
	v, err := s.visitWith(trust, access)
	if err != nil {
		return false, err
	}
	defer v.loop.Close()
	return v.surveyor(surveyPlan{patience: access.patience()}).anyServes(ctx, arc), ctx.Err()
}

func (s *surveyor) anyServes(ctx context.Context, arc ring.Arc) bool {
	return slices.ContainsFunc(s.partsOf(ctx, arc), func(p part) bool { return p.named != nil })
}
