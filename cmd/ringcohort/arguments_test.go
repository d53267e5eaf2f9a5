package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASizeIsNeverGuessed(t *testing.T) {
	var got size
	for text, want := range map[string]size{"1.5GB": 1.5e9, "512 MiB": 512 << 20, "200kB/s": 2e5, "4096": 4096, "20B": 20, "0": 0} {
		require.NoError(t, got.UnmarshalText([]byte(text)))
		require.Equal(t, want, got, text)
	}
	for text, why := range map[string]string{"1,5GB": "comma", "20": "20GB", "0.5": "needs a unit", "-1GB": "not a size"} {
		require.ErrorContains(t, got.UnmarshalText([]byte(text)), why)
	}
}
