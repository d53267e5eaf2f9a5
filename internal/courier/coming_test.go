package courier_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAFalseWordOfALargeAnswerDelaysOneRead(t *testing.T) {
	w := warmWorld(t)
	lead := w.At(low).Lead()
	var readsSeen []time.Duration
	lead.Script = func(m wire.Message) bool {
		read, ok := m.(*wire.Read)
		if ok {
			readsSeen = append(readsSeen, w.Elapsed())
			lead.Say(&wire.Coming{Query: read.Queries[0].Hash(), Bytes: math.MaxUint32})
		}
		return ok
	}
	firstWait := func() time.Duration {
		readsSeen = nil
		o := w.read(low)
		w.Run(5 * time.Second)
		o.Cancel()
		require.Greater(t, len(readsSeen), 2, "it is heeded once")
		return readsSeen[1] - readsSeen[0]
	}
	require.InDelta(t, 3.25, firstWait().Seconds(), 0.25)
	require.Less(t, firstWait(), 500*time.Millisecond)
}
