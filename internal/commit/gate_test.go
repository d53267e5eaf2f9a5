package commit_test

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The gate sees a vote before anything has checked it, so even a card that may not write can send these.
func TestAGateKeepsABoundedAmountOfUncheckedVotes(t *testing.T) {
	gate, from := commit.NewGate(couriertest.New().Host), host.Sender{Grant: &wire.Grant{}}
	var values []weak.Pointer[byte]
	for i := range 100 {
		value := make([]byte, 1<<20)
		values = append(values, weak.Make(&value[0]))
		vote := wire.Txn{Attempt: uint32(i), Ops: []wire.Op{{Kind: wire.OpPut, Value: value}, {Kind: wire.OpGet, Name: wire.Name{Group: wire.ID{1}}}}}
		gate.Sort(from, ring.ArcAt(0, 32), &wire.Submit{Entries: []wire.Entry{{Step: wire.StepVote, Signed: wire.Signed{Txns: []wire.Txn{vote}}}}})
	}
	runtime.GC()
	kept := 0
	for _, value := range values {
		if value.Value() != nil {
			kept++
		}
	}
	require.Positive(t, kept)
	require.LessOrEqual(t, kept, 16)
	runtime.KeepAlive(gate)
}

func TestAGateCopiesNoOversizedHeaderForEachTransaction(t *testing.T) {
	var txns []wire.Txn
	for i := range 2000 {
		txns = append(txns, wire.Txn{Attempt: uint32(i), Ops: []wire.Op{{Kind: wire.OpGet}, {Kind: wire.OpGet, Name: wire.Name{Group: wire.ID{1}}}}})
	}
	padding := wire.Entry{Signed: wire.Signed{Txns: []wire.Txn{{Ops: []wire.Op{{Value: make([]byte, 8<<20)}}}}}}
	for name, signed := range map[string]wire.Signed{
		"transactions": {Bodies: make(wire.Hashes, 64), Txns: txns},
		"hashes":       {Bodies: make(wire.Hashes, 1<<16), Txns: txns[:64]},
		"groups":       {Grant: wire.Grant{Device: &wire.Device{Groups: make([]wire.ID, 1<<16)}}, Txns: txns[:64]},
	} {
		gate, submit := commit.NewGate(couriertest.New().Host), &wire.Submit{Entries: []wire.Entry{{Step: wire.StepVote, Signed: signed}, padding}}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		rest := gate.Sort(host.Sender{Grant: &wire.Grant{}}, ring.ArcAt(0, 32), submit)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20), "too many "+name)
		require.Len(t, rest.Entries, 2, "the arc says why it refuses them")
	}
}
