package record

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// One message in kindsOneIn is encoded a second time, to be weighed.
const kindsOneIn = 64

// Tally is an estimate of the messages of one kind that real peers sent. Its bytes have no headers, parity or resends.
type Tally struct{ Messages, Bytes int }

// Kinds tallies messages by kind. Its methods may be called from any goroutine.
type Kinds struct {
	mu      sync.Mutex
	tallies map[string]Tally
}

// Note follows each message.
func (k *Kinds) Note(m wire.Message) {
	if rand.N(kindsOneIn) == 0 {
		k.Add(map[string]Tally{reflect.TypeOf(m).Elem().Name(): {kindsOneIn, kindsOneIn * wire.EncodedBytes(m)}})
	}
}

// Add adds what another has given.
func (k *Kinds) Add(more map[string]Tally) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for kind, t := range more {
		if k.tallies == nil {
			k.tallies = map[string]Tally{}
		}
		k.tallies[kind] = Tally{k.tallies[kind].Messages + t.Messages, k.tallies[kind].Bytes + t.Bytes}
	}
}

// Take gives the tallies, and forgets them.
func (k *Kinds) Take() (tallies map[string]Tally) {
	k.mu.Lock()
	defer k.mu.Unlock()
	tallies, k.tallies = k.tallies, nil
	return tallies
}

// DescribeKinds gives a peer's messages and kB a second, for the kinds that fill most packets.
func DescribeKinds(tallies map[string]Tally, peerSeconds float64) string {
	const shown, packetBytes = 16, 1200
	packets := func(kind string) int { return tallies[kind].Messages + tallies[kind].Bytes/packetBytes }
	kinds := slices.SortedFunc(maps.Keys(tallies), func(a, b string) int { return cmp.Or(packets(b)-packets(a), cmp.Compare(a, b)) })
	var words []string
	for _, kind := range kinds[:min(len(kinds), shown)] {
		t := tallies[kind]
		words = append(words, fmt.Sprintf("%s=%.1f/%.1fkB", kind, float64(t.Messages)/peerSeconds, float64(t.Bytes)/1000/peerSeconds))
	}
	return strings.Join(words, " ")
}
