package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestPhonesShareTheListAndCannotTouchTheLedger(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{})
	try := func(file, line string) (string, error) {
		var out strings.Builder
		err := run(t.Context(), file, strings.Fields(line), &out)
		return out.String(), err
	}
	do := func(file string, lines ...string) (out string) {
		for _, line := range lines {
			var err error
			out, err = try(file, line)
			assert.NoError(t, err, line)
		}
		return out
	}
	do(ring.AppFile, "join ada ada@example.org", "join bo bo@example.org", "deposit ada 100", "pay ada bo 30 first", "pay ada bo 30 first")
	for line, why := range map[string]string{"join ada other": "taken", "pay ada bo 71 second": "too little", "deposit cy 1": "no such member"} {
		_, err := try(ring.AppFile, line)
		require.ErrorContains(t, err, why)
	}
	require.Equal(t, "ada deposited 100\nada paid bo 30\n", do(ring.AppFile, "history ada"))
	require.Equal(t, "ada paid bo 30\n", do(ring.AppFile, "history bo"))

	do(ring.AppFile, "book boat ada 1h", "book oars ada 1ms")
	_, err := try(ring.AppFile, "book boat bo 1h")
	require.ErrorContains(t, err, "someone else")
	require.Eventually(t, func() bool {
		_, err := try(ring.AppFile, "book oars bo 1h")
		return err == nil
	}, time.Minute, 10*time.Millisecond)

	var phones sync.WaitGroup
	for i := range 3 {
		file := filepath.Join(t.TempDir(), "phone.json")
		device, err := ring.App.Device(identity.Ed25519, []string{"shopping"}, false, time.Time{})
		require.NoError(t, err)
		require.NoError(t, device.Save(file))
		phones.Go(func() {
			do(file, fmt.Sprint("need milk", i), fmt.Sprint("need eggs", i), fmt.Sprint("got milk", i))
			for _, line := range []string{"pay ada bo 1 theft", "deposit bo 1000", "join eve eve@example.org", "members"} {
				_, err := try(file, line)
				assert.ErrorIs(t, err, ringcohort.ErrDenied, line)
			}
		})
	}
	phones.Wait()
	require.ElementsMatch(t, []string{"eggs0", "eggs1", "eggs2"}, strings.Fields(do(ring.AppFile, "shopping")))
	require.Equal(t, "ada <ada@example.org> has 70\nbo <bo@example.org> has 30\n", do(ring.AppFile, "members"))
}
