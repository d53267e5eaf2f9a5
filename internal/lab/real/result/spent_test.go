package result

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/real/column"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/spent"
)

func TestThinningKeepsBothEndsOfATracedWriteAndEveryError(t *testing.T) {
	const writes, limit = 20_000, 40_000
	random, s := rand.New(rand.NewPCG(1, 2)), &record.Spent{}
	for i := range writes {
		tag, due, took := spent.Tag(random.Uint32()), time.Duration(i)*10*time.Millisecond, time.Duration(random.Int64N(int64(time.Second)))
		s.Calls = append(s.Calls, record.Call{Due: due, Wait: took, Class: record.Write, Call: spent.Call{Tag: tag, InArc: took}})
		s.Votes = append(s.Votes, record.Vote{Tag: tag, Rounds: took / 2})
		s.Failures = append(s.Failures, record.Failure{Due: due, Message: "the arc is overloaded", Count: 1})
	}
	s.Changes = []record.Change{{At: time.Minute, Change: spent.Change{Term: 7, Why: spent.WhySilent}, Voters: 3}}
	packed, level, err := packSpent(s, record.Tracing{}, limit)
	require.NoError(t, err)
	require.LessOrEqual(t, len(packed), limit)

	var got record.Spent
	require.NoError(t, column.Unpack(packed, nil, &got))
	require.Positive(t, level)
	require.InEpsilon(t, writes>>level, len(got.Calls), 0.1)
	timed := map[spent.Tag]bool{}
	for _, v := range got.Votes {
		timed[v.Tag] = true
	}
	for _, c := range got.Calls {
		require.True(t, timed[c.Tag])
	}
	failed := 0
	for _, f := range got.Failures {
		require.Equal(t, "the arc is overloaded", f.Message)
		failed += f.Count
	}
	require.Equal(t, writes, failed)
	require.Equal(t, s.Changes, got.Changes)
}
