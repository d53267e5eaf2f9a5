package placement

import (
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

func TestVotersAreTheNearestWithinAMinuteThoughACopyIsSlow(t *testing.T) {
	if openbug.Fails(t, "R170", "arcs that are not ideal after 60 s") {
		return
	}
	r := newRing(t, 1, 40, 0)
	r.arcs[0].bytes = 100 * copyRate
	r.start(r.joinNear(r.arcs[0], true))
	r.requireSettles()
}
