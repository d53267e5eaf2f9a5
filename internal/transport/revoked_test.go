package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestARevokedPeerIsShownTheCheckpointAndNothingElse(t *testing.T) {
	for _, how := range []string{"its link is open", "it dials", "it is dialled"} {
		w := newWorld(t)
		revoked, b := w.peer(), w.peer()
		if how == "its link is open" {
			revoked.tell(b.at(), 1)
			b.expect(1)
		}
		b.Call(func() { require.NoError(t, b.config.Trust.Adopt(new(w.charter(1, revoked.self.ID)))) })
		switch how {
		case "it dials":
			revoked.tell(b.at(), 2)
		case "it is dialled":
			b.tell(revoked.at(), 2)
		}
		shown, ok := next(t, revoked.got).message.(*wire.Checkpoints)
		require.True(t, ok, how)
		require.Equal(t, []wire.Key{revoked.self.ID}, shown.Chain[0].Charter.Revoked, how)
		require.Equal(t, b.self.ID, next(t, revoked.down), how)
		require.Empty(t, b.got, how)
		require.Empty(t, revoked.got, how)
	}
}
