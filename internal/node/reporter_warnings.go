package node

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/overlay"
)

// startGrace keeps a peer that has only just started from warning of arcs it has yet to reach.
const startGrace = 10 * time.Second

// A warning tells the peer's owner of a fault that has lasted, and what to do.
type warning struct {
	// holding is nil if the fault is the whole peer's.
	holding *holding
	gravity gravity
	text    string
}

// gravity orders a holding's warnings. Only the gravest is shown, since the others follow from it.
type gravity int

const (
	outOfTouch gravity = iota
	behind
	stopped
	twoHistories
)

func (rp *reporter) warnings() []string {
	if rp.Trust.Withdrawn(&rp.Card) {
		return []string{"the stewards have revoked this peer, so it serves nothing: stop it"}
	}
	warnings := append([]string{}, rp.planner.Warnings()...)
	if len(rp.arcs.all()) == 0 && rp.Host.Elapsed() > startGrace && !slices.ContainsFunc(rp.overlay.Table(), func(p overlay.Peer) bool { return p.Live }) {
		warnings = append(warnings, "this peer reaches no other, so it does nothing for the ring: check its network and its clock, or give a running peer's address with --join")
	}
	warnings = append(warnings, rp.rulesWarnings()...)
	gravest := map[*holding]warning{}
	for _, warner := range rp.warners {
		for _, w := range warner() {
			if w.holding == nil {
				warnings = append(warnings, w.text)
			} else if other, ok := gravest[w.holding]; !ok || w.gravity > other.gravity {
				gravest[w.holding] = w
			}
		}
	}
	for _, h := range rp.arcs.all() {
		if w, ok := gravest[h]; ok {
			warnings = append(warnings, w.text)
		}
	}
	return warnings
}
