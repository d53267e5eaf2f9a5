package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestKeysThatAreWrittenAgainAfterASecretWasLostAreListedAndExported(test *testing.T) {
	test.Parallel()
	t := terminal{test, peertest.Start(test, peertest.Config{}).Dir}
	for _, name := range []string{"lost", "new"} {
		t.run("rekey --app app.json --out %s.json", name)
		t.run("admit %s.request.json --steward steward --replace-key", name)
		t.run("accept %s.card.json --app %[1]s.json --other-file-lost --timeout 30s", name)
		t.editApp(name+".json", name+".json", func(app *client.App) { app.Predecessors = nil }) // as once they are revoked
		t.run("put {m}ada %s --app %[1]s.json --timeout 30s", name)
		t.run("add {m}balance 5 --app %s.json --timeout 30s", name)
	}
	for _, command := range []string{"list m", "export"} {
		out := t.run("%s --app new.json --timeout 30s", command)
		require.Contains(t, out, "{m}ada")
		require.Contains(t, out, "{m}balance")
		require.NotContains(t, out, "cannot be read")
	}
}

// The lost file turns up again, and is merged with the one that is in use.
func TestAMergedFileSealsWithTheSecretOfTheFileThatIsStillInUse(test *testing.T) {
	test.Parallel()
	t := terminal{test, peertest.Start(test, peertest.Config{}).Dir}
	for _, name := range []string{"lost", "used"} {
		t.run("rekey --app app.json --out %s.json", name)
		t.run("admit %s.request.json --steward steward --replace-key", name)
		t.run("accept %s.card.json --app %[1]s.json --other-file-lost --timeout 30s", name)
	}
	t.run("revoke app.json lost.json --steward steward")
	t.run("rekey --app lost.json --also used.json --out both.json")
	t.run("admit both.request.json --steward steward --replace-key")
	t.run("accept both.card.json --app both.json --timeout 30s")
	t.run("append l item --request-id once --app both.json --timeout 30s")
	t.run("append l item --request-id once --app used.json --timeout 30s")
	t.run("put k after --app both.json --timeout 30s")
	require.Equal(t, "after\n", t.run("get k --app used.json --timeout 30s"))
}

func TestCountersAndListsThatALostFileOnlyChangedAreStillExported(test *testing.T) {
	test.Parallel()
	t := terminal{test, peertest.Start(test, peertest.Config{}).Dir}
	t.run("add balance 5 --app app.json --timeout 30s")
	t.run("append shopping milk --app app.json --timeout 30s")
	t.run("rekey --app app.json --out lost.json")
	t.run("admit lost.request.json --steward steward --replace-key")
	t.run("accept lost.card.json --app lost.json --timeout 30s")
	t.editApp("lost.json", "lost.json", func(app *client.App) { app.Predecessors = nil })
	t.run("add balance 5 --app lost.json --timeout 30s")
	trim := t.command("txn --app lost.json --timeout 30s")
	trim.Stdin = strings.NewReader(`{"ops":[{"op":"trim","key":"shopping","item":1}]}`)
	out, err := trim.CombinedOutput()
	require.NoError(t, err, string(out))
	require.Contains(t, t.run("export --app app.json --timeout 30s"), "exported 2 keys")
}

// rekey makes a file that seals with its new secret, as it does once the old keys are revoked.
func (t terminal) rekey(from, name, acceptFlags string, rekeyFlags ...string) {
	t.run("rekey --app %s.json --out %s.json %s", from, name, strings.Join(rekeyFlags, " "))
	t.run("admit %s.request.json --steward steward --replace-key", name)
	t.run("accept %s.card.json --app %[1]s.json --timeout 30s %s", name, acceptFlags)
	t.editApp(name+".json", name+".json", func(app *client.App) { app.Predecessors = nil })
}

func TestARestoreDeletesNoListWithAnUnreadableItemUnasked(test *testing.T) {
	t := govern(test, 4)
	t.run("put k v --app app.json --timeout 30s")
	t.run("export --out backup.jsonl --app app.json --timeout 30s")
	t.run("append log first --app app.json --timeout 30s")
	t.rekey("app", "mislaid", "")
	t.run("append log second --app mislaid.json --timeout 30s")
	t.refused("import backup.jsonl --replace --app app.json --timeout 30s", "nothing was imported")
	require.Contains(t, t.run("get log --app mislaid.json --timeout 30s"), "second")
}

func TestAResendOfALostFilesWriteIsNotCalledInvalid(test *testing.T) {
	t := govern(test, 4)
	t.rekey("app", "lost", "")
	t.run("append log paid --request-id once --app lost.json --timeout 30s")
	t.rekey("app", "new", "--other-file-lost")
	t.refused("append log paid --request-id once --app new.json --timeout 30s", "outcome_unknown")
	t.rekey("app", "merged", "", "--also new.json")
	t.refused("append log paid --request-id once --app merged.json --timeout 30s", "outcome_unknown")
}

func TestAMislaidFilesResendOfItsReplacementsWriteIsNotCalledInvalid(test *testing.T) {
	t := govern(test, 4)
	t.rekey("app", "mislaid", "")
	t.rekey("app", "new", "--other-file-lost")
	t.run("append log paid --request-id once --app new.json --timeout 30s")
	t.refused("append log paid --request-id once --app mislaid.json --timeout 30s", "outcome_unknown")
	t.refused("append log refunded --request-id once --app new.json --timeout 30s", "give this one a new id")
}

func TestAResendOfAWriteOfALostFileThatWasTwoRekeysAheadIsNotCalledInvalid(test *testing.T) {
	t := govern(test, 4)
	t.rekey("app", "second", "")
	t.rekey("second", "lost", "")
	t.run("append log paid --request-id once --app lost.json --timeout 30s")
	t.rekey("app", "new", "--other-file-lost")
	t.rekey("new", "newer", "")
	t.refused("append log paid --request-id once --app newer.json --timeout 30s", "outcome_unknown")
	t.rekey("newer", "merged", "", "--also lost.json")
	t.run("append log paid --request-id once --app merged.json --timeout 30s")
	require.Equal(t, 1, strings.Count(t.run("get log --app merged.json --timeout 30s"), "paid"))
}

func TestACounterThatALostFileMadeIsExportedAfterAFurtherRekey(test *testing.T) {
	t := govern(test, 4)
	t.run("put k v --app app.json --timeout 30s")
	t.rekey("app", "lost", "")
	t.run("add balance 5 --app lost.json --timeout 30s")
	t.rekey("app", "new", "--other-file-lost")
	t.rekey("new", "newer", "")
	t.run("add balance 1 --app newer.json --timeout 30s")
	require.Contains(t, t.run("export --app newer.json --timeout 30s"), "exported 2 keys")
}

// Each file that is lost has only changed the counters, which the file before it made.
func TestASecondLossHidesNoCounterThatTheLostFilesOnlyChanged(test *testing.T) {
	t := govern(test, 4)
	t.rekey("app", "kept", "")
	t.run("add early 5 --app kept.json --timeout 30s")
	t.rekey("kept", "lost", "")
	t.rekey("kept", "new", "--other-file-lost")
	t.run("add late 5 --app new.json --timeout 30s")
	t.rekey("new", "newer", "")
	t.run("add early 1 --app newer.json --timeout 30s")
	t.run("add late 1 --app newer.json --timeout 30s")
	require.Contains(t, t.run("export --app new.json --timeout 30s"), "exported 2 keys")
}

// The file that is given up descends from the first of the two that are merged, and so has its mark.
func TestAMergedFileMendsANameThatADescendantOfOneOfItsFilesSealed(test *testing.T) {
	t := govern(test, 4)
	t.run("put k v --app app.json --timeout 30s")
	t.rekey("app", "first", "--other-file-lost")
	t.rekey("first", "lost", "")
	t.run("add balance 5 --app lost.json --timeout 30s")
	t.rekey("first", "second", "--other-file-lost")
	t.rekey("first", "merged", "", "--also second.json")
	t.run("add balance 1 --app merged.json --timeout 30s")
	require.Contains(t, t.run("export --app merged.json --timeout 30s"), "exported 2 keys")
}

// The second release's `accept --other-file-lost` left no record in the file.
func TestALossThatAnEarlierReleaseAcceptedCanBeDeclaredAgain(test *testing.T) {
	t := govern(test, 4)
	t.run("put k v --app app.json --timeout 30s")
	t.rekey("app", "lost", "")
	t.run("add balance 5 --app lost.json --timeout 30s")
	t.rekey("app", "new", "--other-file-lost")
	t.editApp("new.json", "new.json", func(app *client.App) { app.Loss = client.Loss{} })
	t.rekey("new", "newer", "")
	t.run("accept newer.card.json --app newer.json --other-file-lost --timeout 30s")
	t.run("add balance 1 --app newer.json --timeout 30s")
	require.Contains(t, t.run("export --app newer.json --timeout 30s"), "exported 2 keys")
}

func TestAFileThatIsAcceptedAgainAfterItsSuccessorWasLostMendsNames(test *testing.T) {
	t := govern(test, 4)
	t.run("put k v --app app.json --timeout 30s")
	t.rekey("app", "kept", "--other-file-lost")
	t.rekey("kept", "lost", "")
	t.run("add balance 5 --app lost.json --timeout 30s")
	t.run("accept kept.card.json --app kept.json --other-file-lost --timeout 30s")
	t.rekey("kept", "new", "")
	t.rekey("new", "newer", "")
	t.run("add balance 1 --app newer.json --timeout 30s")
	require.Contains(t, t.run("export --app newer.json --timeout 30s"), "exported 2 keys")
}

func TestAReplacementThatIsRekeyedFromARefusedFileMendsNames(test *testing.T) {
	t := govern(test, 4)
	t.run("put k v --app app.json --timeout 30s")
	t.rekey("app", "lost", "")
	t.run("add balance 5 --app lost.json --timeout 30s")
	t.run("rekey --app app.json --out refused.json")
	t.run("admit refused.request.json --steward steward --replace-key")
	t.rekey("refused", "new", "--other-file-lost")
	t.run("add balance 1 --app new.json --timeout 30s")
	require.Contains(t, t.run("export --app new.json --timeout 30s"), "exported 2 keys")
}

func TestARestoreMendsTheNameOfACounterThatHasNotChanged(test *testing.T) {
	t := govern(test, 4)
	t.run("put k v --app app.json --timeout 30s")
	t.rekey("app", "lost", "")
	t.run("add balance 5 --app lost.json --timeout 30s")
	t.run("export --out backup.jsonl --app lost.json --timeout 30s")
	t.rekey("app", "new", "--other-file-lost")
	require.NotContains(t, t.run("import backup.jsonl --app new.json --timeout 30s"), "warning")
	require.Contains(t, t.run("export --app new.json --timeout 30s"), "exported 2 keys")
	require.Equal(t, "5", strings.TrimSpace(t.run("get balance --app new.json --timeout 30s")))
}

func TestAFileThatIsLostLaterHidesNoNameThatItCouldRead(test *testing.T) {
	t := govern(test, 4)
	t.run("put k v --app app.json --timeout 30s")
	t.rekey("app", "kept", "--other-file-lost")
	t.run("add ada 100 --app kept.json --timeout 30s")
	t.rekey("kept", "lost", "--other-file-lost")
	t.run("add ada 1 --app lost.json --timeout 30s")
	t.rekey("kept", "last", "--other-file-lost")
	require.Contains(t, t.run("export --app last.json --timeout 30s"), "exported 2 keys")
}
