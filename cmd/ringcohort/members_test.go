package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestMembersFromTheCommandLineSurviveExportAndImport(t *testing.T) {
	ring, dir := peertest.Start(t, peertest.Config{}), t.TempDir()
	apps := map[string]string{"owner": ring.OwnerFile(t), "moved": ring.OwnerFile(t), "plain": ring.AppFile}
	file := func(name string) string { return cmp.Or(apps[name], filepath.Join(dir, name)) }
	try := func(as, format string, args ...any) (string, int) {
		t.Setenv("RINGCOHORT_APP", file(as))
		return runKeyCommand(t, fmt.Sprintf(format, args...)+" --timeout 30s")
	}
	run := func(as, format string, args ...any) string {
		t.Helper()
		output, exit := try(as, format, args...)
		require.Zero(t, exit, "%s: %s", format, output)
		return output
	}
	refused := func(why, as, format string, args ...any) {
		t.Helper()
		output, exit := try(as, format+" --json", args...)
		require.NotZero(t, exit, format)
		require.Contains(t, output, why)
	}
	join := func(name, invitation string) (address string) {
		link := regexp.MustCompile(`ringcohort:join#\S+`).FindString(invitation)
		for _, out := range []string{"owner", "no/such/place"} {
			_, exit := try("", "join %s --out %s", link, file(out))
			require.Equal(t, 1, exit, "which leaves the link unused")
		}
		address = regexp.MustCompile(`address (\w+)`).FindStringSubmatch(run("", "join %s --out %s", link, file(name)))[1]
		_, exit := try("", "join %s --out %s", link, file("thief"))
		require.Equal(t, 3, exit)
		return address
	}

	refused("--members", "plain", "member invite ada")
	ada, bo := join("ada", run("owner", "member invite ada")), join("bo", run("owner", "member invite bo --expires 1d"))
	run("owner", "append {board}list welcome")
	for _, name := range []string{"ada", "bo"} {
		run("owner", "member grant %s --group board --right post --budget 1MB", name)
		run("owner", "account open %s --currency hours --credit-limit 10", name)
	}
	run("ada", "append {board}list milk")
	run("ada", "put {board}ada hers")
	run("ada", "pay %s 4 --currency hours --note lawn --receipt %s", bo, file("receipt"))
	require.Contains(t, run("bo", "verify %s", file("receipt")), fmt.Sprintf("pay 4 from %s to %s", ada, bo))
	run("owner", "pay ada 1 --currency hours --member bo")
	refused("too little money", "ada", "pay %s 8 --currency hours", bo)
	refused("no account", "ada", "pay 0123456789abcdef 1 --currency hours")
	refused("no account", "ada", "pay 0123456789abcdef 1 --currency hours --note x")
	refused("not an address", "ada", "pay bo 1 --currency hours")
	refused("denied", "ada", "balance --currency hours --member %s", bo)
	refused("denied", "ada", "member remove bo")
	refused("a member already", "owner", "member invite ada")
	refused("not_found", "owner", "member remove cy")
	refused("cannot be empty", "owner", "member remove bo --group=")
	refused("must be at 0", "owner", "account close bo --currency hours")
	refused("reserved", "owner", "add .ringcohort/funds/.ringcohort/account/%s/hours 5", bo)
	refused("reserved", "owner", "expire .ringcohort/funds/.ringcohort/account/%s/hours 1s", bo)
	require.Contains(t, run("owner", "delete --group .ringcohort/account/%s/hours", bo), "deleted 0 keys")

	statement := regexp.MustCompile(`"transaction":"\w+"|"time":"[^"]+"|"closing":\d+`)
	dated := statement.FindAllString(run("bo", "statement --currency hours --json"), -1)
	require.Len(t, dated, 5)
	require.Equal(t, "opening balance 0\nclosing balance 0\n", run("bo", "statement --currency hours --to 2020-01-01"))
	require.Regexp(t, `^\w+ +-3  ada\n\w+ +3  bo\nsum +0\n$`, run("owner", "report --currency hours"))
	refused("not a date", "owner", "report --currency hours --at June")
	intact := func(ada, bo string) {
		t.Helper()
		require.Equal(t, dated, statement.FindAllString(run(bo, "statement --currency hours --from 2020-01-01 --json"), -1))
		require.Equal(t, "3\n", run(bo, "balance --currency hours"))
		require.Regexp(t, ` 4  "lawn"\n.* 1\n$`, run(bo, "history --currency hours"))
		refused("denied", bo, "put {board}ada his")
		run(ada, "put {board}ada hers")
	}
	intact("ada", "bo")
	run("owner", "export --out %s", file("export"))
	run("bo", "pay %s 3 --currency hours", ada)
	run("owner", "account close bo --currency hours")
	run("owner", "member remove ada")
	join("cy", run("owner", "member invite cy"))
	run("owner", "member grant cy --group board --right read")
	refused("denied", "ada", "get {board}list")
	require.Contains(t, run("owner", "member list"), "ada (removed)")

	refused("cannot be merged", "owner", "import %s --overwrite", file("export"))
	run("owner", "export --out %s", file("with-cy"))
	require.Contains(t, run("owner", "import %s --replace", file("export")), "removed, reset or lowered")
	refused("denied", "cy", "get {board}list")
	refused("denied", "ada", "get {board}list")
	refused("denied", "ada", "pay %s 1 --currency hours", bo)
	refused("--returning", "owner", "member invite ada")
	require.Equal(t, ada, join("ada1", run("owner", "member invite ada --returning")))
	run("owner", "member grant ada --group board --right post")
	refused("denied", "bo", "pay %s 1 --currency hours", ada)
	run("owner", "account open bo --currency hours --credit-limit 10")
	intact("ada1", "bo")

	// Nor does a restore undo a reset or a lowered right, or a removal that an older backup knew nothing of.
	run("owner", "member remove cy")
	join("bo1", run("owner", "member reset bo"))
	run("owner", "member grant bo --group board --right read")
	run("owner", "member remove ada --group board")
	run("owner", "import %s --replace", file("export"))
	refused("denied", "bo", "get {board}list")
	refused("denied", "bo", "pay %s 1 --currency hours", ada)
	refused("denied", "bo1", "append {board}list gin")
	refused("denied", "ada1", "get {board}list")
	require.Contains(t, run("bo1", "get {board}list"), "milk")
	run("bo1", "pay %s 3 --currency hours", ada)
	require.Equal(t, "0\n", run("ada1", "balance --currency hours"))
	require.Contains(t, run("bo1", "balance --currency hours --json"), `"credit_limit":10`)
	run("owner", "import %s --replace", file("with-cy"))
	refused("denied", "cy", "get {board}list")

	export, err := os.ReadFile(file("export"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file("minted"), []byte(strings.Replace(string(export), `"number":13`, `"number":14`, 1)), 0o600))
	refused("sum to 1", "moved", "import %s --edited", file("minted"))
	refused("--members", "plain", "import %s", file("export"))
	run("moved", "import %s", file("export"))
	require.Contains(t, run("moved", "import %s", file("export")), "wrote 0 keys")
	require.Equal(t, ada, join("ada2", run("moved", "member reset ada")))
	require.Equal(t, bo, join("bo2", run("moved", "member reset bo")))
	require.Contains(t, run("bo2", "get {board}list --json"), `"value":"milk","author":"`+ada)
	intact("ada2", "bo2")
}

func TestOfficersAndSparesFromTheCommandLineSurviveRestores(t *testing.T) {
	ring, dir := peertest.Start(t, peertest.Config{Depth: new(uint8(1))}), t.TempDir()
	owner := ring.OwnerFile(t)
	file := func(name string) string { return filepath.Join(dir, name) }
	try := func(as, format string, args ...any) (string, int) {
		t.Setenv("RINGCOHORT_APP", cmp.Or(map[string]string{"owner": owner}[as], file(as)))
		return runKeyCommand(t, fmt.Sprintf(format, args...)+" --timeout 30s")
	}
	run := func(as, format string, args ...any) string {
		t.Helper()
		output, exit := try(as, format, args...)
		require.Zero(t, exit, "%s: %s", format, output)
		return output
	}
	join := func(name, invitation string) (address string) {
		joined := run("", "join %s --out %s", regexp.MustCompile(`ringcohort:join#\S+`).FindString(invitation), file(name))
		return regexp.MustCompile(`address (\w+)`).FindStringSubmatch(joined)[1]
	}
	till := strings.TrimSpace(run("owner", "account till eggs --currency hours --price 2"))
	run("owner", "add {%s}stock 12", till)
	run("owner", "member reserve member --count 2 --grant board=post --grant %s=buy --account hours=10", till)
	bo := join("bo", run("owner", "member invite bo"))
	run("owner", "account open bo --currency hours")
	run("owner", "member grant bo --group ringcohort:officers --right write")
	ada := join("phone", run("bo", "member admit ada --role member"))
	only := func(works string) {
		t.Helper()
		for _, pass := range []string{"phone", "tablet"} {
			for _, command := range []string{"put {board}ada hers", "pay " + bo + " 1 --currency hours"} {
				output, exit := try(pass, "%s --json", command)
				require.Equal(t, pass == works, exit == 0, "%s, %s: %s", pass, command, output)
				require.Equal(t, pass != works, strings.Contains(output, "denied"), output)
			}
		}
	}
	run("phone", "spare --out %s", file("tablet"))
	run("phone", "pay %s 1 --currency hours", bo)
	run("bo", "pay %s 1 --currency hours", ada)
	paid := regexp.MustCompile(`(?m)^\d+`).FindAllString(run("bo", "history --currency hours"), -1)
	run("owner", "account trim bo --currency hours --item %s", paid[1])
	run("owner", "export --out %s", file("before"))
	run("tablet", "take-over")
	only("tablet")
	run("owner", "put {board}ada migrated --author %s", ada)
	require.Contains(t, run("owner", "member list"), `(known as "ada") (has lost a pass`)
	run("owner", "export --out %s", file("after"))

	run("owner", "import %s --replace", file("before"))
	only("tablet")
	order := `{"ops": [{"op": "add", "key": "{%s}stock", "amount": -2, "min": 0}, {"op": "pay", "to": %[1]q, "currency": "hours", "amount": 4}]}`
	t.Setenv("RINGCOHORT_APP", file("tablet"))
	bought, exit := runKeyCommand(t, "txn --timeout 30s < "+fmt.Sprintf(order, till))
	require.Zero(t, exit, bought)
	require.Equal(t, "10\n4\n", run("tablet", "get {%s}stock", till)+run("owner", "balance --member eggs --currency hours"))
	export, err := os.ReadFile(file("before"))
	require.NoError(t, err)
	require.NotContains(t, string(export), "ringcohort:join")
	require.Contains(t, run("bo", "statement --currency hours --from 2020-01-01"), "trimmed")

	t.Setenv("RINGCOHORT_APP", ring.OwnerFile(t)) // another app
	for _, wrote := range []string{"wrote", "wrote 0 keys"} {
		output, exit := runKeyCommand(t, "import "+file("after")+" --timeout 30s")
		require.Zero(t, exit, output)
		require.Contains(t, output, wrote)
	}
	output, _ := runKeyCommand(t, "member list --timeout 30s")
	require.Contains(t, output, `(known as "ada") (has lost a pass`)

	run("bo", "member suspend %s", ada)
	run("owner", "import %s --replace", file("after"))
	only("")
	require.Equal(t, "12\n2\n0\n", run("owner", "get {%s}stock", till)+run("owner", "get %s", till)+run("owner", "balance --member eggs --currency hours"))

	// A restore brings the last place's invitation back, though it has been used.
	join("cy", run("bo", "member admit cy --role member"))
	run("owner", "import %s --replace", file("after"))
	output, _ = try("bo", "member admit di --role member --json")
	require.Contains(t, output, "no place left")
}
