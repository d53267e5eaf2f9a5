package ringcohort

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/client"
)

const (
	// keptNamesBytes bounds the names that a client keeps, but for those of the group that it sorted last.
	keptNamesBytes = 64 << 20
	// groupBytes and nameBytes are what keeping a group and a name cost, beyond their text.
	groupBytes = 1 << 10
	nameBytes  = 32
)

// sortedNames is a group's names as of a cursor. It never changes.
type sortedNames struct {
	names []string
	// nameless has the keys whose names cannot be unsealed, by their blinded ones.
	nameless map[string]Unreadable
	cursor   string
}

func (n sortedNames) bytes() int {
	bytes := groupBytes + 4*nameBytes*len(n.nameless)
	for _, name := range n.names {
		bytes += nameBytes + len(name)
	}
	return bytes
}

// keptGroup is one group's names, which its callers take turns to bring up to date.
type keptGroup struct {
	// calls counts the callers that have come.
	calls atomic.Uint64
	// turn is held to use known, and serves, which is how many had come when it was last begun to be made whole.
	turn   chan struct{}
	known  sortedNames
	serves uint64
	// bytes belongs to keptNames.
	bytes int
}

// keptNames has the groups that were sorted most recently. Its zero value is empty.
type keptNames struct {
	mu     sync.Mutex
	groups *simplelru.LRU[string, *keptGroup]
	bytes  int
}

// update gives names that are no older than its call, so callers that come together share one fetch. It keeps what fetch gives even with an error.
func (k *keptNames) update(ctx context.Context, group string, fetch func(sortedNames) (sortedNames, error)) (sortedNames, error) {
	g := k.of(group)
	call := g.calls.Add(1)
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return sortedNames{}, &Error{Code: client.CodeUnavailable, Message: "another call is still fetching the group's names; try again", Cause: ctx.Err()}
	}
	if g.serves >= call {
		return g.known, nil
	}
	calls := g.calls.Load()
	known, err := fetch(g.known)
	if g.known = known; err == nil {
		g.serves = calls
	}
	k.weigh(group, g, known.bytes())
	return known, err
}

func (k *keptNames) of(group string) *keptGroup {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.groups == nil {
		k.groups, _ = simplelru.NewLRU(math.MaxInt, func(_ string, g *keptGroup) { k.bytes -= g.bytes }) // fails only for a size below 1
	}
	g, kept := k.groups.Get(group)
	if !kept {
		g = &keptGroup{turn: make(chan struct{}, 1), bytes: groupBytes}
		k.groups.Add(group, g)
		k.grow(g.bytes)
	}
	return g
}

func (k *keptNames) weigh(group string, g *keptGroup, bytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if kept, _ := k.groups.Get(group); kept == g {
		more := bytes - g.bytes
		g.bytes = bytes
		k.grow(more)
	}
}

func (k *keptNames) grow(bytes int) {
	for k.bytes += bytes; k.bytes > keptNamesBytes && k.groups.Len() > 1; {
		k.groups.RemoveOldest()
	}
}
