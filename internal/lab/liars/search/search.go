// Package search is a liar that looks for faults by itself. A seed gives it a small simulated arc,
// f of the voters, the network, and a random list of general moves. Afterwards the honest peers
// must agree, have their data, and serve.
//
//	if found := search.Agreement.Try(seed); found != nil {
//		fmt.Println(found.Shrink())
//	}
//
// It overhears every message, and signs only with the liars' keys.
package search

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Game is a kind of ring, and what a liar may do in it.
type Game struct {
	Name string
	// found makes the ring and picks the liars, and finish ends the run with the game's own checks.
	found  func(w *world, d dice)
	moves  []move
	finish func(w *world, d dice)
	// phrases is the most that a run has, and lies is how long a standing lie may last.
	phrases int
	lies    []time.Duration
}

// Games are all that there are.
var Games = []*Game{Agreement, Shards, Carriers, Closing, Reign, TwoArcs, Words, Edits, Reservations, Club, Seats, NarrowSeats, FullSeats, RaisedSeats, BusySeats, Vacancies, Copies, Heirs, Bridges, WholeCohort, Expiry, Quotas}

// move is one thing that the liar can do. Its dice decide how.
type move struct {
	name string
	play func(w *world, d dice)
	// often is how much more likely it is than the rarest, before a seed's own leanings.
	often int
}

// step is a move and the seed of its dice. Its choices are relative, such as "on the last block",
// so it keeps its sense when it is repeated or its neighbours go.
type step struct {
	move move
	seed uint64
}

// maxSteps bounds a run, and is enough to overflow the protocol's own bounds on what it keeps.
const maxSteps = 60

// script draws a few short phrases, and repeats some: many faults need one thing done often.
func (g *Game) script(seed uint64) (steps []step) {
	d := newDice(seed, 0)
	var moves []move
	for _, m := range g.moves {
		moves = append(moves, slices.Repeat([]move{m}, m.often*d.leaning("move "+m.name))...)
	}
	if len(moves) == 0 {
		moves = g.moves
	}
	for range 1 + d.IntN(g.phrases) {
		var phrase []step
		for range 1 + d.IntN(2) {
			phrase = append(phrase, step{anyOf(d, moves), d.Uint64()})
		}
		steps = append(steps, slices.Repeat(phrase, anyOf(d, []int{1, 1, 1, 1, 1, 1, 2, 3, 4, 20}))...)
	}
	return steps[:min(len(steps), maxSteps)]
}

// Try plays one seed, and gives nil if the honest peers bore it.
func (g *Game) Try(seed uint64) *Finding { return g.try(seed, g.script(seed)) }

func (g *Game) try(seed uint64, steps []step) *Finding {
	w := g.play(seed, steps)
	if w.harm == "" {
		return nil
	}
	return &Finding{Game: g, Seed: seed, Harm: w.harm, Detail: w.detail, Story: w.story, steps: steps}
}

func (g *Game) play(seed uint64, steps []step) *world {
	w := newWorld(seed, g.lies)
	g.found(w, newDice(seed, 1))
	for _, s := range steps {
		if w.harm == "" {
			s.move.play(w, newDice(seed, s.seed))
			w.inspect()
		}
	}
	if w.harm == "" {
		g.finish(w, newDice(seed, 2))
	}
	return w
}

// Finding is a run that did harm.
type Finding struct {
	Game   *Game
	Seed   uint64
	Harm   Harm
	Detail string
	// Story has a line for each thing that the liar did.
	Story []string

	steps []step
}

// Shrink leaves out as many steps as it can while the same harm is done.
func (f *Finding) Shrink() *Finding {
	for size := (len(f.steps) + 1) / 2; size > 0; size /= 2 {
		for start := len(f.steps) - size; start >= 0; start -= size {
			shorter := f.Game.try(f.Seed, slices.Delete(slices.Clone(f.steps), start, start+size))
			if shorter != nil && shorter.Harm == f.Harm {
				f = shorter
			}
		}
	}
	return f
}

// Summary names the run and its harm.
func (f *Finding) Summary() string {
	return fmt.Sprintf("%s, seed %d: %s: %s", f.Game.Name, f.Seed, f.Harm, f.Detail)
}

func (f *Finding) String() string { return f.Summary() + "\n\t" + strings.Join(f.Story, "\n\t") }
