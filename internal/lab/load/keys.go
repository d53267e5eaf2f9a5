package load

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// rememberedItems is how many of a list's newest ids an app keeps, to read from and to change.
const rememberedItems = 8

// keyState is what the app last saw of a key.
type keyState struct {
	name     string
	position ring.Position
	sampled  bool
	spared   bool
	version  uint64
	items    []uint64
	// cursor is the id up to which it has paged through a collection.
	cursor uint64
}

func (l *Load) key(key record.Key) *keyState {
	if state := l.keys[key]; state != nil {
		return state
	}
	data := &l.Plan.Data[key.Data]
	state := &keyState{name: l.Plan.KeyName(int(key.Data), int(key.N), l.Position)}
	lot := float64(ring.PositionOf(fmt.Append(nil, l.Plan.Seed, key))) / math.MaxUint64
	state.spared = l.Thrifty && lot > readBackShare(l.Plan, data) && !l.hottest[key]
	state.sampled = !state.spared && lot <= l.Plan.Sample || l.hottest[key]
	state.position = l.Position(state.name)
	l.keys[key] = state
	l.Recorder.Key(record.KeyInfo{Key: key, Name: state.name, Kind: data.Kind, Position: state.position, Sampled: state.sampled, Spared: state.spared})
	return state
}

func (k *keyState) saw(step *record.Step, result *client.Result) {
	if result.Kind == client.KindCollection && step.Last == 0 && len(result.Items) > 0 {
		k.cursor = max(k.cursor, result.Items[len(result.Items)-1].ID)
	}
	switch client.OpKind(step.Kind) {
	case client.OpGet, client.OpPut, client.OpDelete:
		if k.version = 0; result.Found {
			k.version = result.Version
		}
	case client.OpAppend:
		k.items = append(k.items, result.Item)
		k.items = k.items[max(0, len(k.items)-rememberedItems):]
	case client.OpRemove:
		k.items = slices.DeleteFunc(k.items, func(id uint64) bool { return id == step.Item })
	case client.OpTrim:
		k.items = slices.DeleteFunc(k.items, func(id uint64) bool { return id <= step.Item })
	}
}

func (l *Load) newToken() record.Token { return record.Token(uint64(l.App)<<40 | l.next()) }

// valueOf is the token and then bytes that follow from it, so that a change to any of them shows.
func valueOf(token record.Token, sizes [2]scenario.Bytes) []byte {
	size := uint64(sizes[0]) + rand.NewPCG(uint64(token), 0).Uint64()%uint64(sizes[1]-sizes[0]+1)
	return fill(token, int(size))
}

func fill(token record.Token, size int) []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, size+8), uint64(token))
	for filler := rand.NewPCG(uint64(token), uint64(size)); len(value) < size; {
		value = binary.BigEndian.AppendUint64(value, filler.Uint64())
	}
	return value[:size]
}

func tokenOf(value []byte) record.Token {
	if len(value) < scenario.MinValueBytes {
		return record.Corrupt
	}
	token := record.Token(binary.BigEndian.Uint64(value))
	if token == record.NoValue || !bytes.Equal(value, fill(token, len(value))) {
		return record.Corrupt
	}
	return token
}

// zipf draws ranks from running totals of their weights. The standard library's needs an
// exponent above 1.
type zipf []float64

func newZipf(n int, exponent float64) zipf {
	totals, total := make(zipf, n), 0.0
	for rank := range totals {
		total += math.Pow(float64(rank+1), -exponent)
		totals[rank] = total
	}
	return totals
}

func (z zipf) draw(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return rank
}
