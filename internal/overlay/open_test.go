package overlay_test

import (
	"math"
	"testing"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// These are rare worlds in which other tests fail.

func TestNoOverloadRaisesAFalseAlarm(t *testing.T) {
	t.Parallel()
	overload(t, 4660)
}

func TestEveryJoinAmongLiarsIsKnownInHalfAMinute(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, "J50", "is wrong about its neighbour") {
		return
	}
	joinAmongLiars(t, 129003, 0.01)
	joinAmongLiars(t, 114003, float32(math.NaN()))
}
