package rack

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// standBy is the ring's steward, on the first host.
func (r *Rack) standBy() {
	at := r.Plan.RecoverAt.Duration
	if at == 0 || r.Spread != nil && r.Spread.Index > 0 || !r.Await(at) {
		return
	}
	if _, err := r.RecoverAll(); err != nil {
		r.recorder.Problem("recover --all failed at %v: %v", r.Now().Round(time.Second), err)
	}
}

// RecoverAll takes the steps of `ringcohort recover --all`, and counts the arcs that it brought back.
// It accepts no loss.
func (r *Rack) RecoverAll() (arcs int, err error) {
	s, err := r.openSteward()
	if err != nil {
		return 0, err
	}
	access := steward.Access{Network: r.networkOf(r.Plan.ClientCount())}
	watch, err := s.Watch(access, false)
	if err != nil {
		return 0, err
	}
	order, prospects, err := s.DraftOrderForAll(r.ctx, access, watch)
	if watch.Close(); err == nil && order != nil {
		arcs, prospects, err = r.revive(s, access, order, prospects)
	}
	for _, p := range prospects {
		if p.Err != nil {
			err = errors.Join(err, fmt.Errorf("arc %s is left out: %w", p.Arc, p.Err))
		}
	}
	r.say("recover --all brought back %d arcs by %v", arcs, r.Now().Round(time.Second))
	return arcs, err
}

func (r *Rack) revive(s *steward.Steward, access steward.Access, order *steward.Order, prospects []steward.Prospect) (int, []steward.Prospect, error) {
	if _, err := s.SignOrder(order); err != nil {
		return 0, prospects, err
	}
	draft, err := s.DraftRevival(r.ctx, access, order, false)
	if err != nil {
		return 0, prospects, err
	}
	prospects = append(prospects, draft.LeftOut...)
	for _, revival := range draft.Revivals() {
		if plan, err := s.Weigh(draft, revival); err != nil {
			return 0, prospects, err
		} else if plan.Bears < 0 {
			return 0, prospects, steward.CheckLossless(plan)
		}
	}
	if _, err := s.SignCheckpoint(draft); err != nil {
		return 0, prospects, err
	}
	if _, err := s.Publish(r.ctx, access); err != nil {
		return 0, prospects, err
	}
	return len(draft.Revivals()), prospects, nil
}

// openSteward makes the directory of a steward who has not looked at the ring since she signed its charter.
func (r *Rack) openSteward() (*steward.Steward, error) {
	dir, err := os.MkdirTemp(r.dir, "steward-")
	if err != nil {
		return nil, err
	}
	root, admission := r.genesis.Seeds()
	if _, err := steward.Create(dir, root, admission); err != nil {
		return nil, err
	}
	known := map[string]any{"charters": []wire.SignedCharter{r.genesis.Founding.Charter}, "peers": r.genesis.Hints("steward")}
	if err := jsonfile.Write(filepath.Join(dir, "known.json"), known, jsonfile.Public); err != nil {
		return nil, err
	}
	return steward.Open(dir)
}
