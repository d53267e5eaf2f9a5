package transport

import (
	"crypto/rand"
	"testing"

	"github.com/flynn/noise"
	"github.com/stretchr/testify/require"
)

func TestKeyAgreementMatchesTheNoiseLibrarys(t *testing.T) {
	for range 200 {
		ours, err := keyAgreement{}.GenerateKeypair(nil)
		require.NoError(t, err)
		theirs, err := noise.DH25519.GenerateKeypair(nil)
		require.NoError(t, err)
		want, err := noise.DH25519.DH(theirs.Private, ours.Public)
		require.NoError(t, err)
		got, err := keyAgreement{}.DH(ours.Private, theirs.Public)
		require.NoError(t, err)
		require.Equal(t, want, got)

		anyBytes := make([]byte, 32)
		_, _ = rand.Read(anyBytes)
		want, err = noise.DH25519.DH(ours.Private, anyBytes)
		require.NoError(t, err)
		got, err = keyAgreement{}.DH(ours.Private, anyBytes)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func BenchmarkKeyAgreement(b *testing.B) {
	for name, dh := range map[string]noise.DHFunc{"ours": keyAgreement{}, "library": noise.DH25519} {
		b.Run(name, func(b *testing.B) {
			key, _ := dh.GenerateKeypair(nil)
			for b.Loop() {
				_, _ = dh.DH(key.Private, key.Public)
			}
		})
	}
}
