package main

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/steward"
)

func TestANewCardKeepsItsAppsQuota(test *testing.T) {
	t := govern(test, 4)
	quota := func(line string) uint64 {
		t.run("admit %s --out mail", line)
		cards, err := filepath.Glob(filepath.Join(t.dir, "mail", "*"))
		require.NoError(t, err)
		admission, err := jsonfile.Read[peer.Admission](cards[0])
		require.NoError(t, err)
		require.NoError(t, os.Rename(cards[0], filepath.Join(t.dir, "last.card.json")))
		return admission.Card.QuotaBytes
	}
	t.run("keygen app --out club.json")
	require.EqualValues(t, 5e6, quota("club.request.json --steward steward --quota 5MB"))
	require.EqualValues(t, 5e6, quota("club.request.json --steward steward"))
	t.run("accept last.card.json --app club.json")
	t.run("rekey --app club.json --out club2.json")
	require.EqualValues(t, 5e6, quota("club2.request.json --replace-key --steward steward"))

	path := filepath.Join(t.dir, "club2.request.json")
	request, err := jsonfile.Read[steward.Request](path)
	require.NoError(t, err)
	request.Replaces = nil // as the first release wrote it
	require.NoError(t, jsonfile.Write(path, request, jsonfile.Public))
	require.EqualValues(t, 5e6, quota("club2.request.json --replace-key --steward steward"))
	require.Zero(t, quota("club2.request.json --replace-key --steward steward --quota 0"))

	t.council(t.Ring)
	t.run("rekey --app club.json --out club3.json")
	for _, name := range []string{"steward", "bo"} { // another may have given it a later card
		t.refused("admit club3.request.json --replace-key --steward "+name, "cannot tell what quota")
	}

	t.run("keygen peer --out home")
	t.refused("admit home --steward steward --quota 1GB", "--quota is for apps")
}

func TestNoStewardAdmitsAKeyThatOthersRevoked(test *testing.T) {
	t := govern(test, 4)
	t.council(t.Ring)
	t.run("keygen peer --out home")
	t.run("admit home --steward steward")
	t.run("revoke home --steward bo")
	t.refused("admit home --steward bo", "has signed checkpoint 101")
	t.run("sign checkpoint.json --steward cy")
	for _, name := range []string{"steward", "bo", "cy"} {
		t.refused("admit home --steward "+name, "has been revoked")
	}

	for i := range t.Running {
		require.NoError(t, t.Stop(i))
	}
	require.Contains(t, t.run("invite peer --out other --steward bo"), "the ring did not answer")
}

func TestAStewardsCommandReplacesOnlyItsOwnKindOfFile(test *testing.T) {
	t := governFromLastSeat(test, 4)
	t.council(t.Ring)
	t.devices("phone", "club.card")
	t.run("keygen app --out club.json")
	t.run("keygen peer --out a")
	t.run("keygen peer --out b")
	t.run("admit a --steward bo --out mail")
	require.NoError(t, os.WriteFile(filepath.Join(t.dir, "notes.txt"), []byte("mine"), 0o600))
	require.NoError(t, os.Symlink("bo/root.json", filepath.Join(t.dir, "link.json")))
	files := func() map[string]string {
		contents := map[string]string{}
		require.NoError(t, filepath.WalkDir(t.dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() == "peers" {
				return cmp.Or(err, fs.SkipDir)
			}
			data, _ := os.ReadFile(path) // a directory has none
			contents[path] = string(data)
			return nil
		}))
		return contents
	}
	before := files()
	for _, out := range []string{"bo/root.json", "bo/admission.json", "bo/known.json", "app.json", "a/key.json", "link.json", "notes.txt"} {
		t.refused("revoke phone.json --steward bo --out "+out, "will not be overwritten")
	}
	for _, line := range []string{
		"admit club.request.json --steward bo --quota 0", "admit b --steward bo --out mail", "keygen peer --out bo", "invite peer --steward bo --out cy",
		"keygen steward --out a", "keygen steward --out bo", "keygen app --out app.json",
	} {
		t.refused(line, "will not be overwritten")
	}
	t.refused("revoke phone.json --steward bo --out notes.txt/draft.json", "not a directory")
	require.Equal(t, before, files())

	require.NoError(t, t.Stop(2))
	require.NoError(t, t.Stop(3))
	t.refused("recover * --steward bo --timeout 1s --order app.json", "will not be overwritten")
	t.run("recover * --steward bo --timeout 1s")
	for _, out := range []string{"cy/root.json", "order.json"} {
		t.refused("recover order.json --steward cy --timeout 1s --out "+out, "will not be overwritten")
	}
	require.NotContains(t, t.run("status --home %s", t.Peers[0].Home), "halted")
}
