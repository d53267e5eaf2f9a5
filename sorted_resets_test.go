package ringcohort

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortedEndsThoughItsGroupKeepsBeingReset(t *testing.T) {
	// The first sound pages are the listing's last. Any resets after those come while the page is brought to one instant.
	for _, sound := range []int{0, 1} {
		for resets, want := range map[int]error{maxResets: nil, 100: ErrUnavailable} {
			c, reads := new(Client), 0
			_, err := c.sortedBy(t.Context(), "g", Range{}, func(string, bool) (Changes, error) {
				reads++
				reset := reads > sound && reads <= sound+resets
				return Changes{Reset: reset, More: reset}, nil
			})
			require.ErrorIs(t, err, want)
			require.LessOrEqual(t, reads, maxResets+2)
		}
	}
}
