package search

import (
	"hash/fnv"
	"math/rand/v2"
	"slices"
)

// dice are loaded: each run leans its own way on every question, and keeps to that. Fair dice would
// almost never make the same rare choice five times running, and most faults need that.
type dice struct {
	*rand.Rand
	run uint64
}

func newDice(run, step uint64) dice { return dice{rand.New(rand.NewPCG(run, step)), run} }

// about gives dice that always fall the same way for one subject.
func (d dice) about(subject string) dice {
	hash := fnv.New64a()
	hash.Write([]byte(subject))
	return newDice(d.run, hash.Sum64())
}

// leaning is how much the run favours something. It leaves some things out altogether.
func (d dice) leaning(subject string) int { return anyOf(d.about(subject), []int{0, 1, 1, 4}) }

// usually is pick, but half of all runs keep to the first option. Most faults need a few odd
// choices, and every other one to be plain.
func usually[T any](d dice, question string, options ...T) T {
	odd := pick(d, question, options...)
	if d.about("plain "+question).IntN(2) == 0 {
		return options[0]
	}
	return odd
}

// pick answers a question by the run's leanings. An option may be given twice, to favour it.
func pick[T any](d dice, question string, options ...T) T {
	leanings := d.about(question)
	var loaded []T
	for _, option := range options {
		loaded = append(loaded, slices.Repeat([]T{option}, anyOf(leanings, []int{0, 1, 1, 6}))...)
	}
	if len(loaded) == 0 {
		return options[0]
	}
	return anyOf(d, loaded)
}

// rarely is false in most runs, and sometimes true in the rest.
func (d dice) rarely(question string) bool { return d.about(question).IntN(6) == 0 && d.IntN(3) == 0 }

// anyOf gives the zero value if there are no options. It always uses one throw, so that a step's
// later choices do not depend on how much has happened before it.
func anyOf[T any](d dice, options []T) (option T) {
	at := int(d.Float64() * float64(len(options)))
	if len(options) > 0 {
		option = options[at]
	}
	return option
}

// recent picks among the last few of a history, or among all.
func recent[T any](d dice, question string, history []T) T {
	depth := pick(d, question, 1, 2, 4, len(history))
	return anyOf(d, history[max(len(history)-depth, 0):])
}
