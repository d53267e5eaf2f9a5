package liars_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The colluders speak only for their own arc. Its copy has one record, whose key lies in the other.
func TestACopyOfACapturedArcCannotWriteOutsideIt(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		// Any past or present holder knows the blinded name.
		key := otherArcsKeys(r, r.holders[0].Disk())[0]
		r.smuggled = &kv.Change{Key: key, Value: wire.Bytes(&wire.Head{Kind: wire.KindCounter, Version: 1, Number: 1100})}
		r.enlist()
		got, err := r.app.Get(r.far)
		require.NoError(t, err)
		assert.Equal(t, int64(100), got.Number, "a read that the other arc's true and honest cohort signed")
	})
}

func TestACopyOfACapturedArcCannotWriteAPeersOwnRecords(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		// A note that a peer is a former member lets it copy an arc for 30 days.
		key := r.other.Arc.Key(append([]byte("nf"), r.speaker.peer.Card.Key[:]...))
		r.smuggled = &kv.Change{Key: key, Value: wire.Bytes(&wire.Holding{Arc: r.other.Arc, Since: wire.TimeOf(r.Now())})}
		r.enlist()
		planted := 0
		for _, holder := range r.holders {
			if holder.Disk().Get(key) != nil {
				planted++
			}
		}
		assert.Zero(t, planted, "holders whose own records now have the colluders' note")
	})
}
