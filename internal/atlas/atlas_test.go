package atlas

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// quarters has split twice since its checkpoint. A client that has forgotten a silent arc's cohort can name only the anchor.
type quarters struct{ silent map[string]bool }

func (q quarters) Inspect(_ context.Context, position uint64) (client.Inspection, error) {
	arc := ring.ArcAt(ring.Position(position), 2).String()
	if q.silent[arc] {
		return client.Inspection{Arc: "*"}, nil
	}
	return client.Inspection{Arc: arc, Reporter: "holder", Current: true}, nil
}

func TestAnArcThatFallsSilentDoesNotStayHealthy(t *testing.T) {
	source := quarters{map[string]bool{}}
	a := New(source)
	a.Round(t.Context())
	source.silent["00*"], source.silent["10*"] = true, true
	a.Round(t.Context())
	var states []string
	for _, arc := range a.Last().Arcs {
		states = append(states, arc.State)
	}
	require.Equal(t, []string{Silent, Healthy, Silent, Healthy}, states)
}
