package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// rekeyedClub has the files old.json and new.json. The old key is to be revoked last, and nobody has been reset.
// Ada may write {minutes}, she and bo have accounts, and {safe} has lost its only member.
type rekeyedClub struct {
	terminal
	ring *peertest.Ring
}

func newRekeyedClub(test *testing.T) rekeyedClub {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{})
	c := rekeyedClub{terminal{test, ring.Dir}, ring}
	require.NoError(c, os.Rename(ring.OwnerFile(test), filepath.Join(c.dir, "old.json")))
	for _, name := range []string{"ada", "bo"} {
		c.as("old", "member invite "+name)
		c.as("old", "account open --currency hours --credit-limit 100 "+name)
	}
	c.as("old", "member grant ada --group minutes --right write")
	c.as("old", "member grant bo --group safe --right read")
	c.as("old", "member remove bo --group safe")
	c.as("old", "append {minutes}log first")
	c.run("rekey --app old.json --out new.json")
	c.run("admit new.request.json --steward steward --replace-key")
	c.run("accept new.card.json --app new.json")
	return c
}

func (c rekeyedClub) as(file, command string) string {
	c.Helper()
	return c.run("%s --app %s.json --timeout 30s --remember off", command, file)
}

func (c rekeyedClub) reset(name string) (address string) {
	link := regexp.MustCompile(`ringcohort:join#\S+`).FindString(c.as("new", "member reset "+name))
	return regexp.MustCompile(`address (\w+)`).FindStringSubmatch(c.run("join %s --out %s.json --timeout 30s", link, name))[1]
}

// revoke leaves thief.json, which has only the leaked secrets. Its card stands in for a holder's copy of the sealed bytes.
func (c rekeyedClub) revoke() {
	old, err := client.LoadApp(filepath.Join(c.dir, "old.json"))
	require.NoError(c, err)
	c.run("revoke %s --steward steward", old.Grant.Card.Key)
	require.Eventually(c, func() bool {
		return !slices.ContainsFunc(c.ring.Running, func(p *peer.Peer) bool { return p.Status().Checkpoint == 0 })
	}, time.Minute, 50*time.Millisecond)
	c.editApp("new.json", "thief.json", func(app *client.App) { app.Sealing = app.Sealing[:1] })
}

func TestARefusedExportIsRefusedAgain(t *testing.T) {
	c := newRekeyedClub(t)
	c.reset("ada")
	c.as("ada", "append {minutes}log second")
	for range 2 {
		c.refused("export --out backup --app old.json --timeout 30s", "a newer app file")
	}
}

func TestAnExportThatCannotOpenANoteIsRefused(t *testing.T) {
	c := newRekeyedClub(t)
	c.reset("ada")
	c.as("ada", "pay --currency hours --note invoice "+c.reset("bo")+" 2")
	c.refused("export --out backup --app old.json --timeout 30s", "a newer app file")
	require.Contains(t, c.as("old", "history --member bo --currency hours --json"), `"unreadable":true`)
}

func TestALeakedSecretSealsNothingNewForMembers(t *testing.T) {
	c := newRekeyedClub(t)
	c.run("device --app new.json --out laptop.json")
	c.revoke()
	c.refused("put {safe}code 4711 --app laptop.json --timeout 30s", "from before a rekey")
	for key, file := range map[string]string{"untagged": "laptop", "{free}k": "laptop", "{safe}code": "new"} {
		c.as(file, "put "+key+" 4711")
		require.Equal(t, "4711\n", c.as("new", "get "+key))
		c.refused("get "+key+" --app thief.json --timeout 30s", "this app file lacks")
	}
	c.as("laptop", "put {safe}code 4712")

	c.reset("ada")
	c.refused("balance --member ada --currency hours --app thief.json --timeout 30s", "this app file lacks")
	bo := regexp.MustCompile(`"address":"(\w+)"`).FindStringSubmatch(c.as("new", "balance --member bo --currency hours --json"))[1]
	c.refused("pay "+bo+" 1 --currency hours --note private --app ada.json --timeout 30s", "from before a rekey")
	c.as("ada", "pay "+bo+" 1 --currency hours")
	c.as("new", "pay bo 1 --member ada --currency hours --note private")
	require.Contains(t, c.as("new", "history --currency hours --member "+bo), "private")
	require.NotContains(t, c.as("thief", "history --currency hours --member "+bo), "private")
}

func TestAGrantAfterARekeyGivesItsGroupANewSecret(t *testing.T) {
	c := newRekeyedClub(t)
	c.revoke()
	c.reset("bo")
	c.as("new", "member grant bo --group safe --right write")
	c.as("bo", "put {safe}code 4711")
	c.refused("get {safe}code --app thief.json --timeout 30s", "this app file lacks")
}

func TestAcceptRenewsEveryGroupOnceTheOldKeyIsRevoked(t *testing.T) {
	c := newRekeyedClub(t)
	c.as("old", "put {safe}code 1")
	c.revoke()
	c.run("admit new.request.json --steward steward --replace-key")
	c.run("accept new.card.json --app new.json")
	c.run("device --app new.json --out laptop.json")
	c.as("laptop", "put {safe}code 4711")
	c.refused("get {safe}code --app thief.json --timeout 30s", "this app file lacks")
}

func TestARestoreThatItsFileCannotFinishDeletesNothing(t *testing.T) {
	c := newRekeyedClub(t)
	c.as("old", "pay bo 5 --member ada --currency hours")
	c.reset("ada")
	c.as("new", "export --out backup")
	c.as("new", "put later v")
	c.run("device --app new.json --out laptop.json")
	require.NoError(t, os.WriteFile(filepath.Join(c.dir, "plain"), []byte(`{"key":"k","value":"v"}`+"\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(c.dir, "reserved"), []byte(`{"key":".ringcohort/k","value":"v"}`+"\n"), 0o600))
	for command, why := range map[string]string{"backup --app old.json": "a newer file", "plain --app laptop.json": "its own file", "reserved --app new.json": "line 1"} {
		c.refused("import --replace --timeout 30s "+command, why)
		require.Equal(t, "5\n", c.as("new", "balance --member bo --currency hours"))
		require.Equal(t, "v\n", c.as("new", "get later"))
	}
}

func TestMembersGetBackInAfterTheFileThatResetOneIsLost(t *testing.T) {
	c := newRekeyedClub(t)
	c.as("old", "member grant bo --group minutes --right read")
	c.revoke()
	address := c.reset("ada")
	for _, file := range []string{"new.json", "new.request.json", "new.card.json", "ada.json"} {
		require.NoError(t, os.Remove(filepath.Join(c.dir, file)))
	}
	c.run("rekey --app old.json --out new.json")
	c.run("admit new.request.json --steward steward --replace-key")
	c.run("accept new.card.json --app new.json --other-file-lost")

	require.Contains(t, c.as("new", "member list"), "unreadable")
	c.refused("member remove ada --app new.json --timeout 30s", "key revoked")
	c.reset("bo")
	require.Contains(t, c.as("bo", "get {minutes}log"), "first")
	require.Contains(t, c.as("new", "member reset ada --json"), `"rights_lost":true`)
	c.as("new", "member grant ada --group minutes --right read")
	c.as("new", "account open ada --currency hours")
	c.as("new", "pay ada 5 --currency hours --member "+address)
	c.reset("ada")
	require.Contains(t, c.as("ada", "get {minutes}log"), "first")
	require.NotContains(t, c.as("new", "member list"), "unreadable")
}

func TestAPlainImportAfterARekeyShutsNobodyOut(t *testing.T) {
	c := newRekeyedClub(t)
	c.as("new", "export --out backup")
	c.as("new", "import backup")
	c.as("old", "append {minutes}log second")
}

// grow stores 2 MB under some names, and then lowers the quota to half of that.
func (c rekeyedClub) grow(file string, names ...string) {
	var lines strings.Builder
	for _, name := range names {
		fmt.Fprintf(&lines, `{"key":%q,"value":%q}`+"\n", name, strings.Repeat("x", 2_000_000/len(names)))
	}
	require.NoError(c, os.WriteFile(filepath.Join(c.dir, "junk"), []byte(lines.String()), 0o600))
	c.as(file, "import junk --overwrite")
	c.run("quota new.json 1MB --steward steward")
}

func TestAnAppThatIsOverItsQuotaDeletesAndIsRestoredAfterARekey(t *testing.T) {
	c := newRekeyedClub(t)
	c.as("old", "pay bo 5 --member ada --currency hours")
	c.as("old", "export --out backup")
	c.grow("old", "{minutes}a", "{minutes}b", "{minutes}c", "{minutes}d", "{minutes}e")
	c.revoke()
	c.as("new", "delete {minutes}a")
	c.as("new", "import backup --replace")
	require.Equal(t, "5\n", c.as("new", "balance --member bo --currency hours"))
}

func TestARestoreMakesRoomBeforeItWritesMembersRecords(t *testing.T) {
	c := newRekeyedClub(t)
	c.as("old", "member invite cy")
	c.as("old", "account open --currency hours cy")
	c.as("old", "pay bo 5 --member ada --currency hours")
	c.as("old", "put a small")
	c.as("old", "put b small")
	c.as("old", "export --out backup")
	c.as("old", "account close --currency hours cy")
	c.grow("old", "a", "b")
	c.as("old", "import backup --replace")
	require.Equal(t, "5\n", c.as("old", "balance --member bo --currency hours"))
	require.Equal(t, "small\n", c.as("old", "get a"))
}

func TestAnAppWithMembersCarriesOnAfterTwoLostRekeys(t *testing.T) {
	c := newRekeyedClub(t)
	c.revoke()
	c.rekey("new", "third", "")
	c.as("third", "put {minutes}k lost")
	c.rekey("old", "found", "--other-file-lost")
	c.as("found", "put {minutes}k v")
	c.as("found", "member reset ada")
	require.Equal(t, "v\n", c.as("found", "get {minutes}k"))
}

func TestAfterARekeyOfficersAdmitOnlyToNewPlacesAndOldSparesEnd(t *testing.T) {
	c := newRekeyedClub(t)
	join := func(name, invitation string) {
		c.run("join %s --out %s.json --timeout 30s", regexp.MustCompile(`ringcohort:join#\S+`).FindString(invitation), name)
	}
	join("cy", c.as("old", "member invite cy"))
	c.as("old", "member grant cy --group ringcohort:officers --right write")
	c.as("old", "member reserve member --count 2 --grant minutes=read")
	join("di", c.as("cy", "member admit di --role member"))
	c.as("di", "spare --out tablet.json")
	c.revoke()
	c.refused("get {minutes}log --app tablet.json --timeout 30s", "revoked")

	join("cy2", c.as("new", "member reset cy"))
	c.refused("member admit ed --role member --app cy2.json --timeout 30s", "no place left")
	c.as("new", "member reserve member --count 1 --grant minutes=read")
	join("ed", c.as("cy2", "member admit ed --role member"))
	require.Contains(t, c.as("ed", "get {minutes}log"), "first")
	c.as("new", "export --out backup")
}
