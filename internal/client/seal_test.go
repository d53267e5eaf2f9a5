package client

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestASealedBlobOpensOnlyAsWhatItWas(t *testing.T) {
	t.Parallel()
	app, twin := testApp(1), testApp(1)
	twin.Grant.Card.App[0]++ // the same secrets under another app's id
	keys, random := newKeyring(&app), rand.New(rand.NewPCG(1, 1))
	rapid.Check(t, func(t *rapid.T) {
		key, plain := rapid.StringN(1, 40, -1).Draw(t, "key"), rapid.SliceOf(rapid.Byte()).Draw(t, "value")
		id := keys.name(key).Key
		sealed := keys.seal(random, useValue, id, plain)
		opened, err := keys.open(useValue, id, sealed)
		require.NoError(t, err)
		require.Equal(t, string(plain), string(opened))
		require.NotEqual(t, sealed, keys.seal(random, useValue, id, plain))

		refuses := func(_ []byte, err error) { require.Error(t, err) }
		refuses(keys.open(useItem, id, sealed))
		refuses(keys.open(useValue, keys.name(key+"x").Key, sealed))
		refuses(newKeyring(&twin).open(useValue, id, sealed))
		at := rapid.IntRange(0, len(sealed)-1).Draw(t, "at")
		refuses(keys.open(useValue, id, sealed[:at]))
		sealed[at] ^= 1
		refuses(keys.open(useValue, id, sealed))
	})
}

func TestANewGenerationOpensOldValuesAndKeepsNames(t *testing.T) {
	t.Parallel()
	app, random := testApp(1), rand.New(rand.NewPCG(1, 1))
	old := newKeyring(&app)
	app.Sealing = append(app.Sealing, SealingSecret{2, identity.Seed{7}})
	renewed := newKeyring(&app)
	require.Equal(t, old.name("k"), renewed.name("k"))
	_, err := renewed.open(useValue, wire.ID{}, old.seal(random, useValue, wire.ID{}, nil))
	require.NoError(t, err)
	_, err = old.open(useValue, wire.ID{}, renewed.seal(random, useValue, wire.ID{}, nil))
	require.ErrorContains(t, err, "generation 2")
}

func TestGroupsAndNames(t *testing.T) {
	t.Parallel()
	app, other := testApp(1), testApp(2)
	keys, seen := newKeyring(&app), map[wire.ID]bool{}
	for key, group := range map[string]string{
		"ada": "ada", "{ada}": "ada", "x{ada}y{bo}": "ada", "{}ada": "{}ada", "{ada": "{ada", "}a{": "}a{", "{{a}}": "{a",
	} {
		name := keys.name(key)
		require.Equal(t, keys.group(group), name.Group, key)
		require.NotEqual(t, newKeyring(&other).name(key), name)
		require.False(t, seen[name.Key])
		seen[name.Key] = true
	}
}

func TestTheAppFileIsPrivateAndSurvivesAnEditor(t *testing.T) {
	t.Parallel()
	w, path := newWorld(t), filepath.Join(t.TempDir(), "app.json")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, w.app.Save(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(data), "\n", "\r\n")), 0o600))
	loaded, err := LoadApp(path)
	require.NoError(t, err)
	w.do(put("k", "v"))
	w.use(loaded)
	require.Equal(t, "v", string(w.do(get("k")).Results[0].Value))

	for text, complaint := range map[string]string{"": "not an app file", "{}": "not an app file", `{"format":2}`: "upgrade", `{"format":1}`: "lacks"} {
		_, err := ParseApp([]byte(text))
		require.ErrorContains(t, err, complaint)
	}
}

func BenchmarkBlindName(b *testing.B) {
	keys := newKeyring(new(testApp(1)))
	for b.Loop() {
		keys.name("member/ada")
	}
}

func BenchmarkSealKilobyte(b *testing.B) {
	keys, random, plain := newKeyring(new(testApp(1))), rand.New(rand.NewChaCha8([32]byte{})), make([]byte, 1024)
	for b.Loop() {
		keys.seal(random, useValue, wire.ID{}, plain)
	}
}
