package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// It starts alone, as if only the holders of retired keys could reach it.
func TestAWipedPeerRemembersTheNewestCheckpoint(test *testing.T) {
	t := govern(test, 4)
	t.run("checkpoint --steward steward")
	t.awaitCheckpoint(1)
	t.only()
	home := t.Peers[0].Home
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(home, "data")), t.Restart(0)))
	require.EqualValues(t, 1, t.Running[0].Status().Checkpoint)

	t.only()
	require.NoError(t, errors.Join(os.WriteFile(filepath.Join(home, "checkpoints"), []byte("damaged"), 0o644), t.Restart(0)))
	require.EqualValues(t, 1, t.Running[0].Status().Checkpoint)
}
