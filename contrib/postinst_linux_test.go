package contrib

import (
	"os"
	"os/exec"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestThePackageUpgradesAPeerThatSetupInstalled(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root, fstest.MapFS{
		Program[1:]: {Data: []byte("old")}, "usr/bin/ringcohort": {Data: []byte("new")}, "etc/systemd/system/ringcohort.service": {Data: []byte(Unit)},
	}))
	t.Setenv("DPKG_ROOT", root)
	for range 2 {
		require.NoError(t, exec.CommandContext(t.Context(), "sh", "postinst", "configure").Run())
		program, err := os.ReadFile(root + Program)
		require.NoError(t, err)
		require.Equal(t, "new", string(program))
	}
}
