package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func parseKeyCommand(line string) (*keyCommands, *kong.Context, error) {
	var commands keyCommands
	parsed, err := kong.Must(&commands, asTyped...).Parse(strings.Fields(line))
	return &commands, parsed, err
}

func TestKeyArgumentsAreTakenAsTyped(t *testing.T) {
	for line, want := range map[string]decimal{"add k -5": -5, "add k -5 --min -10": -5, "add --min=-1 k 010": 10, "add k -- -5": -5} {
		commands, _, err := parseKeyCommand(line)
		require.NoError(t, err, line)
		assert.Equal(t, want, commands.Add.Amount, line)
	}
	commands, _, err := parseKeyCommand("put \xff -1.5 --if-version 0")
	require.NoError(t, err)
	assert.Equal(t, []any{verbatim("\xff"), verbatim("-1.5"), new(uint64(0))}, []any{commands.Put.Key, commands.Put.Value, commands.Put.IfVersion})

	for _, line := range []string{"add k 1.5", "add k 9223372036854775808", "add k 1 --min", "put k"} {
		_, _, err := parseKeyCommand(line)
		assert.Error(t, err, line)
	}
}

// runKeyCommand runs "COMMAND < INPUT" in this process, and returns its output and exit status.
func runKeyCommand(t *testing.T, line string) (string, int) {
	line, input, _ := strings.Cut(line, " < ")
	_, parsed, err := parseKeyCommand(line)
	require.NoError(t, err)
	in, out := filepath.Join(t.TempDir(), "in"), filepath.Join(t.TempDir(), "out")
	require.NoError(t, os.WriteFile(in, []byte(input), 0o600))
	defer func(stdin, stdout *os.File) {
		os.Stdin.Close()
		os.Stdout.Close()
		os.Stdin, os.Stdout = stdin, stdout
	}(os.Stdin, os.Stdout)
	os.Stdin, _ = os.Open(in)
	os.Stdout, _ = os.Create(out)
	parsed.BindTo(t.Context(), (*context.Context)(nil))
	failure := parsed.Run()
	output, err := os.ReadFile(out)
	require.NoError(t, err)
	if failure != nil {
		output = append(output, failure.Error()...)
	}
	return string(output), exitCode(failure)
}

func TestKeyCommandsOnARing(t *testing.T) {
	t.Setenv("RINGCOHORT_APP", peertest.Start(t, peertest.Config{}).AppFile)
	t.Chdir(t.TempDir())
	for _, step := range []struct {
		line   string
		exit   int
		output string
	}{
		{"get k --json", 3, `"code":"not_found"`},
		{"put k - --if-version 0 --receipt receipt < \xff\n", 0, "ok"},
		{"put k again --if-version 0", 4, "check_failed"},
		{"get k --json", 0, `"value_base64":"/wo="`},
		{"verify receipt", 0, "valid"},
		{"add ada 100", 0, "ok"},
		{"add ada -5 --request-id once", 0, "ok"},
		{"add ada -5 --request-id once", 0, "ok"},
		{"add ada 9223372036854775807", 4, "check_failed"},
		{"transfer ada bo 30", 4, "check_failed"},
		{"add bo 0", 0, "ok"},
		{"transfer ada bo -30", 1, "positive"},
		{"transfer ada bo 96", 4, "check_failed"},
		{"transfer ada bo 96 --min -1", 0, "ok"},
		{"get ada", 0, "-1\n"},
		{"append {g}a x", 0, "ok"},
		{"get {g}a", 0, `["x"]`},
		{`txn < {"ops": [{"op": "put", "key": "{g}b", "value": ""}, {"op": "get", "key": "bo"}]}`, 0, `"number":96`},
		{"list g", 0, "{g}a\n{g}b\n"},
		{"locate k --json", 0, `"cohort":["`},
		{"export --out backup", 0, ""},
		{"delete k", 0, "ok"},
		{"add bo 1", 0, "ok"},
		{"import backup", 4, "wrote 1 keys and found 3 already there, but left 1 alone"},
		{"import backup --overwrite", 0, "wrote 1 keys"},
		{"export", 0, `{"key":"bo","number":96}`},
		{"get k --app missing", 1, "ringcohort dev"},
	} {
		output, exit := runKeyCommand(t, step.line)
		require.Equal(t, step.exit, exit, "%s: %s", step.line, output)
		require.Contains(t, output, step.output, step.line)
	}
}

func TestADrawnRequestIDAppliesOnceAndExpires(t *testing.T) {
	flags := " --timeout 30s --app " + peertest.Start(t, peertest.Config{}).AppFile
	id, status := runKeyCommand(t, "request-id"+flags)
	require.Zero(t, status, id)
	for range 2 {
		out, status := runKeyCommand(t, "add n 1 --request-id "+id+flags)
		require.Zero(t, status, out)
	}
	out, status := runKeyCommand(t, "add n 1 --request-id rc1000~"+strings.Repeat("a", 32)+flags)
	require.Equal(t, 76, status)
	require.Contains(t, out, "over an hour old")
	out, _ = runKeyCommand(t, "get n"+flags)
	require.Equal(t, "1", strings.TrimSpace(out))
}
