package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
)

// The captured arc's copy is empty, and is said to have a petabyte. Every peer has 100 GB free.
func TestBugU6ACapturedArcsFalseSizeCannotFillAnother(t *testing.T) {
	if openbug.Fails(t, "U6") {
		return
	}
	uCases(t, func(t *testing.T, r *uRing) {
		r.claimed = 1e15
		r.enlist()
		r.Run(10 * time.Minute)
		require.NoError(t, r.app.Put("{"+r.far+"}new", string(make([]byte, 1000))))
	})
}
