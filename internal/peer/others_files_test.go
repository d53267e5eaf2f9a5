package peer_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/peer"
)

// keepIn makes files of the owner's, and gives a check that they are untouched.
func keepIn(t *testing.T, home peer.Home, names ...string) (expectKept func()) {
	const words = "words that only this disk has"
	for _, name := range names {
		path := filepath.Join(string(home), name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(words), 0o600))
	}
	return func() {
		for _, name := range names {
			kept, err := os.ReadFile(filepath.Join(string(home), name))
			require.NoError(t, err)
			require.Equal(t, words, string(kept), name)
		}
	}
}

func TestNoHomeIsMadeOverItsOwnersFiles(t *testing.T) {
	for _, name := range []string{"settings.json", "month.json", "data/001231.log", "data/LOCK"} {
		home := peer.Home(t.TempDir())
		expectKept := keepIn(t, home, name)
		require.ErrorContains(t, home.Create(identity.NewSeed(), peer.Settings{}), filepath.Base(name))
		require.NoFileExists(t, filepath.Join(string(home), "key.json"))
		expectKept()
	}
}

func TestAFirstStartTakesNoFileForItsStores(t *testing.T) {
	home, _ := lonelyHome(t, t.TempDir())
	for _, name := range []string{"data", "data.synced", "started.json"} {
		require.NoError(t, os.RemoveAll(filepath.Join(string(home), name)))
	}
	expectKept := keepIn(t, home, "data/001231.log")
	for range 2 {
		_, err := peer.Start(peer.Options{Home: string(home)})
		require.ErrorContains(t, err, "001231.log")
	}
	expectKept()
}

func TestOnlyTheStoresFilesAreOpenedOrSetAside(t *testing.T) {
	home, _ := lonelyHome(t, t.TempDir())
	require.NoError(t, start(t, home, peer.Options{}).Close())
	require.False(t, home.HasOthersFiles())
	expectKept := keepIn(t, home, "data/wedding.jpg", "data/1.log", "data/20261231.log", "data/CURRENT")
	require.True(t, home.HasOthersFiles())

	p := start(t, home, peer.Options{})
	require.NotEmpty(t, p.Status().Arcs)
	require.NoError(t, p.Close())
	expectKept()

	require.NoError(t, os.WriteFile(filepath.Join(string(home), "data", "DAMAGED"), nil, 0o600))
	require.Empty(t, start(t, home, peer.Options{}).Status().Arcs)
	expectKept()
}

func TestDatedLogsAreLeftAloneThoughOneIsEmptyOrTheMarkIsGone(t *testing.T) {
	home, _ := lonelyHome(t, t.TempDir())
	var names []string
	for day := 2; day <= 31; day++ {
		names = append(names, fmt.Sprintf("data/202612%02d.log", day))
	}
	expectKept, empty := keepIn(t, home, names...), filepath.Join(string(home), "data", "20261201.log")
	require.NoError(t, os.WriteFile(empty, nil, 0o600))
	for range 2 {
		require.NoError(t, start(t, home, peer.Options{}).Close())
		expectKept()
		require.FileExists(t, empty)
		require.NoError(t, os.Remove(filepath.Join(string(home), "data.synced")))
	}
}
