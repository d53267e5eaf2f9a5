package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestAnInvoiceCanBePaidOnceTheMoneyIsThere(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{})
	try := func(line string) error { return run(t.Context(), ring.AppFile, strings.Fields(line), io.Discard) }
	require.NoError(t, try("join ada ada@example.org"))
	require.NoError(t, try("join bo bo@example.org"))
	require.Error(t, try("pay ada bo 30 first"))
	require.NoError(t, try("deposit ada 100"))
	require.NoError(t, try("pay ada bo 30 first"), "ada has 100")
}
