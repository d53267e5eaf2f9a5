package mempool_test

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestASmallRequestDoesNotKeepTheLargeMessageThatItCameIn(t *testing.T) {
	v := newVoter(t, 3)
	junk := wire.Entry{Signed: wire.Signed{Txns: []wire.Txn{{Ops: []wire.Op{{Value: make([]byte, 8<<20)}}}}}}
	data := wire.Encode(nil, &wire.Submit{Cohort: v.Cohort.ID, Entries: []wire.Entry{v.Put(1, 10), junk}})
	message, err := wire.Decode(data)
	require.NoError(t, err)
	buffer := weak.Make(&data[0])
	v.pool.Submit(host.Sender{Addr: host.Addr{ID: client}}, message.(*wire.Submit))
	runtime.GC()
	require.True(t, buffer.Value() == nil)
	require.Len(t, v.pool.Clients(), 1)
}

func TestOneMembersProbesLeaveRoomForAnothers(t *testing.T) {
	v := newVoter(t, 3)
	probe := func(member byte, id int) {
		pass := &wire.Grant{Card: v.Ring.Grant.Card, Device: &wire.Device{Key: wire.Key{member}, Member: wire.ShortID(member)}}
		entry := txn.Unsigned(wire.StepProbe, wire.Txn{Attempt: uint32(id), Ops: []wire.Op{{Kind: wire.OpPut, Value: make([]byte, 60_000)}}})
		v.pool.Submit(host.Sender{Addr: host.Addr{ID: pass.Holder()}, Grant: pass}, &wire.Submit{Cohort: v.Cohort.ID, Entries: []wire.Entry{entry}})
	}
	for id := range 400 {
		probe(1, id)
	}
	probe(2, 400)
	require.Contains(t, v.pool.Clients(), host.Addr{ID: wire.Key{2}})
}
