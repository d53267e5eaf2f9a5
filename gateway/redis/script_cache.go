package redis

import (
	"crypto/sha1" //nolint:gosec // the protocol names scripts by it
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lanternfield/ringcohort/internal/lua"
)

const (
	maxScriptBytes = 64 << 10
	maxLoadedBytes = 64 << 20
	// entryBytes is what a loaded script costs to keep, beyond its source.
	entryBytes    = 128
	recentScripts = 1024
	// A compiled script can be a hundred times as large as its source.
	compiledScripts = 64
	noScript        = failure("NOSCRIPT No matching script. Please use EVAL.")
)

// scripts has them by their hashes.
type scripts struct {
	pool     *lua.Pool
	compiled *lru.Cache[string, *lua.Script]
	// recent has what EVAL was sent. Libraries send the source of one that it has forgotten.
	recent *lru.Cache[string, string]

	mu sync.Mutex
	// loaded has what SCRIPT LOAD was sent, until it is flushed.
	loaded      map[string]string
	loadedBytes int
}

func newScripts() *scripts {
	s := &scripts{pool: lua.NewPool(), loaded: map[string]string{}}
	s.compiled, _ = lru.New[string, *lua.Script](compiledScripts) // fails only for a size below 1
	s.recent, _ = lru.New[string, string](recentScripts)
	return s
}

func hashOf(source string) string {
	sum := sha1.Sum([]byte(source)) //nolint:gosec // as above
	return hex.EncodeToString(sum[:])
}

func (s *scripts) sourceOf(hash string) (source string, known bool) {
	hash = strings.ToLower(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if source, known = s.loaded[hash]; known {
		return source, true
	}
	return s.recent.Get(hash)
}

func (s *scripts) find(hash string) (*lua.Script, failure) {
	if source, known := s.sourceOf(hash); known {
		return s.compile(source)
	}
	return nil, noScript
}

func (s *scripts) compile(source string) (*lua.Script, failure) {
	if len(source) > maxScriptBytes {
		return nil, "TOO_LARGE a script is at most 64 KiB"
	}
	hash := hashOf(source)
	script, known := s.compiled.Get(hash)
	if !known {
		var err error
		if script, err = lua.Compile(source); err != nil {
			return nil, failure(fmt.Sprintf("ERR Error compiling script: %.300s", err))
		}
		s.compiled.Add(hash, script)
	}
	s.recent.Add(hash, source)
	return script, ""
}

func (s *scripts) load(source string) any {
	if _, refusal := s.compile(source); refusal != "" {
		return refusal
	}
	hash := hashOf(source)
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.loaded[hash]; known {
		return hash
	}
	bytes := s.loadedBytes + entryBytes + len(source)
	if bytes > maxLoadedBytes {
		return failure("FULL the gateway keeps 64 MiB of loaded scripts: use EVAL, or SCRIPT FLUSH")
	}
	s.loaded[hash], s.loadedBytes = source, bytes
	return hash
}

func (s *scripts) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent.Purge()
	s.loaded, s.loadedBytes = map[string]string{}, 0
}

func script(s *session, args []string) any {
	switch sub := strings.ToLower(args[0]); {
	case sub == "load" && len(args) == 2:
		return s.scripts.load(args[1])
	case sub == "exists" && len(args) > 1:
		replies := slices.Repeat([]any{int64(0)}, len(args)-1)
		for i, hash := range args[1:] {
			if _, known := s.scripts.sourceOf(hash); known {
				replies[i] = int64(1)
			}
		}
		return replies
	case sub == "flush" && len(args) <= 2:
		s.scripts.flush()
		return ok
	}
	return unknownSubcommand(args[0])
}
