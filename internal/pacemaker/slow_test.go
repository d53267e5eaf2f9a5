package pacemaker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAVoterThatSaysItsLineIsSlowIsPassedOverOnlyAtFirst(t *testing.T) {
	for name, c := range map[string]struct {
		said map[int]uint64
		ago  time.Duration
		heir int
	}{
		"nobody":          {nil, 0, 1},
		"the next":        {map[int]uint64{1: dsl}, 0, 2},
		"long ago":        {map[int]uint64{1: dsl}, time.Minute, 1},
		"all, alike":      {map[int]uint64{1: dsl, 2: dsl, 3: dsl, 4: dsl, 5: dsl, 6: dsl}, 0, 1},
		"all, one better": {map[int]uint64{1: dsl, 2: dsl, 3: dsl, 4: dsl, 5: cable, 6: dsl}, 0, 5},
	} {
		v := newVoter(t, 3)
		for seat, rate := range c.said {
			v.OnSlowLine(v.ID(seat), &wire.SlowLine{BytesPerSecond: rate})
		}
		v.Run(c.ago)
		v.Complain()
		v.Run(0)
		require.Equal(t, []int{c.heir}, v.complaints(), name)
		v.Run(timeout)
		require.Equal(t, []int{1, 2}, v.complaints(), name)
	}
}

func TestAVoterSaysSoOnlyIfTheBlocksWouldFillItsLine(t *testing.T) {
	for bytes, says := range map[int]bool{10_000: false, 400_000: true} {
		v := newVoter(t, 3)
		v.machine.Uplink.Line = pacedLine{}
		for i := range 11 {
			b := v.certify(v.Put(i, bytes))
			v.Voted(b)
			v.Committed(b.Height)
			v.Run(time.Second)
		}
		words, _ := rostertest.Take[*wire.SlowLine](v.Holder)
		require.Equal(t, says, len(words) > 0, bytes)
	}
}
