package redis

import (
	"flag"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

var (
	scriptCount = flag.Int("scripts", 2000, "how many random scripts of each kind to compare with Redis")
	scriptSeed  = flag.Uint64("scripts.seed", 1, "the seed of the random scripts")
)

func linesOf(t *testing.T, path, comment string) []string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return line == "" || strings.HasPrefix(line, comment) })
}

func TestEverydayScriptsGiveWhatRedisGives(t *testing.T) {
	theirs, ours := dial(t, "unix", realRedis(t)), login(t, serve(t, &wholetest.Memory{}))
	for _, source := range linesOf(t, "testdata/exact.lua", "--") {
		want := theirs.send("EVAL", source, "1", "k")
		require.NotRegexp(t, "^-", want, source)
		assert.Equal(t, want, ours.send("EVAL", source, "1", "k"), source)
	}
}

// grammar has each name's forms, line by line.
type grammar map[string][][]string

func readGrammar(t *testing.T) grammar {
	g := grammar{}
	for _, line := range linesOf(t, "testdata/grammar.txt", "#") {
		name, forms, _ := strings.Cut(strings.NewReplacer("⏎", "\n", "↵", "\r").Replace(line), ":")
		g[name] = append(g[name], strings.Split(forms, "|"))
	}
	return g
}

var placeholder = regexp.MustCompile(`<[a-z-]+>`)

func (g grammar) draw(random *rand.Rand, name string, depth int) string {
	forms := g[name][0]
	if depth > 0 {
		forms = slices.Concat(g[name]...)
	}
	return placeholder.ReplaceAllStringFunc(strings.Trim(forms[random.IntN(len(forms))], " "), func(inner string) string {
		return g.draw(random, strings.Trim(inner, "<>"), depth-1)
	})
}

func TestRandomScriptsGiveWhatRedisGives(t *testing.T) {
	t.Setenv("LC_ALL", "C") // Redis compares strings by its locale
	g := readGrammar(t)
	for _, kind := range []string{"programs", "tables", "patterns", "libraries", "fragments"} {
		t.Run(kind, func(t *testing.T) {
			theirs, ours := dial(t, "unix", realRedis(t)), login(t, serve(t, &wholetest.Memory{}))
			random := rand.New(rand.NewPCG(*scriptSeed, 0))
			refused, failed := 0, 0
			for i := range *scriptCount {
				source := g.draw(random, kind, 4+i%4)
				// Where a key that was set to nil goes if it is set again depends on whether the collector has run.
				theirs.send("EVAL", "collectgarbage('stop')", "0")
				switch want, got := theirs.send("EVAL", source, "0"), ours.send("EVAL", source, "0"); {
				case want[0] == '-' && got[0] == '-':
					failed++
					require.NotContains(t, got, "the evaluator failed", source)
				case got[0] == '-' && strings.Contains(got, "scripts do not support"):
					refused++
				default:
					require.Equal(t, want, got, source)
				}
				if i%1000 == 999 {
					theirs.say("SCRIPT FLUSH")
				}
			}
			t.Logf("of %d, both failed %d, and the gateway refused %d more", *scriptCount, failed, refused)
			assert.Less(t, refused, *scriptCount/20)
			assert.Less(t, failed, *scriptCount*3/4)
		})
	}
}
