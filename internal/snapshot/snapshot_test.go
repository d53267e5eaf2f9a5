package snapshot

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnArcThatHasSplitFortyTimesIsRefusedAtOnce(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := namePins(ctx, []ring.Arc{ring.ArcAt(0, 40)}, wire.ID{}, rand.New(rand.NewPCG(1, 1)))
	require.ErrorContains(t, err, "split too often")
}
