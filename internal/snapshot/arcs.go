package snapshot

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
)

const lookupsAtOnce = 32

// ByArc puts together the indexes of keys that share an arc, in rising order. It only advises: an arc may split at any time,
// and keys whose arcs it has failed to find stay alone.
func ByArc(ctx context.Context, c Client, keys []string) [][]int {
	order := make([]int, len(keys))
	for i := range order {
		order[i] = i
	}
	if len(keys) < 2 {
		return apart(order)
	}
	s := &sorter{Source: c.source(), lookups: make(chan struct{}, lookupsAtOnce)}
	ctx, s.giveUp = context.WithCancel(ctx)
	defer s.giveUp()
	var err error
	s.positions, err = call(ctx, s.Source, func(_ time.Duration, done func([]ring.Position, error)) func() {
		return s.core.Positions(keys, done)
	})
	if err != nil {
		return apart(order)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(s.positions[a], s.positions[b]) })
	return s.split(ctx, order)
}

func apart(indexes []int) [][]int { return slices.Collect(slices.Chunk(indexes, 1)) }

type sorter struct {
	Source
	positions []ring.Position
	lookups   chan struct{}
	giveUp    func()
}

// split takes indexes in the ring's order. It looks up the middle one's arc, and then both sides at once.
func (s *sorter) split(ctx context.Context, order []int) [][]int {
	if len(order) < 2 {
		return apart(order)
	}
	s.lookups <- struct{}{}
	arc, err := s.arcAt(ctx, s.positions[order[len(order)/2]])
	<-s.lookups
	if err != nil {
		s.giveUp()
		return apart(order)
	}
	first := sort.Search(len(order), func(i int) bool { return s.positions[order[i]] >= arc.Start })
	end := sort.Search(len(order), func(i int) bool { return s.positions[order[i]] > arc.Last() })
	var before [][]int
	var both sync.WaitGroup
	both.Go(func() { before = s.split(ctx, order[:first]) })
	after := s.split(ctx, order[end:])
	both.Wait()
	return slices.Concat(before, [][]int{slices.Sorted(slices.Values(order[first:end]))}, after)
}

func (s Source) arcAt(ctx context.Context, at ring.Position) (ring.Arc, error) {
	return call(ctx, s, func(timeout time.Duration, done func(ring.Arc, error)) func() { return s.core.ArcAt(at, timeout, done) })
}
