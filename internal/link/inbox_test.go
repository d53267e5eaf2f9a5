package link

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// swell sends so many messages of one byte and finishes with none of them, and then with all.
func swell(p *fed, session, messages uint64) (last uint64, bytes int) {
	for last < messages {
		bytes += p.take(session, func() *Shard {
			last++
			return &Shard{Message: last, Behind: last - 1, Bytes: 1, Count: 1, Data: []byte{1}}
		})
	}
	last++
	shard := &Shard{Message: last, Bytes: 1, Count: 1, Data: []byte{1}}
	return last, bytes + p.take(session, func() (s *Shard) { s, shard = shard, nil; return s })
}

func TestASessionKeepsNoMemoryThatItIsNotChargedFor(t *testing.T) {
	p, sent := newFed(t), 0
	before, _ := memory()
	for session := range uint64(16) {
		_, bytes := swell(p, 1+session, 1_000_000)
		sent += bytes
	}
	after, _ := memory()
	kept := int(after) - int(before)
	t.Logf("one app sent %d MB. The peer keeps %d MB, and has charged %d bytes", sent>>20, kept>>20, p.endpoint.accounts.held)
	require.Less(t, kept, MaxHeldBytes)
	runtime.KeepAlive(p)
}

func TestAPacketCostsLittleTimeWhateverCameBeforeIt(t *testing.T) {
	p := newFed(t)
	id, bytes := swell(p, 1, 1_000_000)
	skip := func() *Shard {
		id += 3
		return &Shard{Message: id, Bytes: 1, Count: 1, Data: []byte{1}}
	}
	least := time.Hour
	for range 3 {
		least = min(least, threadTime(t, func() { p.take(1, skip) }))
	}
	t.Logf("after %d MB, each further packet takes %v", bytes>>20, least)
	require.Less(t, least, 20*time.Millisecond)
}

// The messages stay unfinished, far above a floor that rises in long steps.
func TestRaisingTheFloorCostsLittleTime(t *testing.T) {
	const messages, far = 200_000, 1 << 40
	p, id, floor, bytes := newFed(t), uint64(far), uint64(0), 0
	for id < far+messages {
		bytes += p.take(1, func() *Shard {
			id++
			return &Shard{Message: id, Behind: id, Bytes: 1, Count: 1, Data: []byte{1}}
		})
	}
	step := func() *Shard {
		floor += 2 * messages
		return &Shard{Message: floor, Bytes: 1, Count: 1, Data: []byte{1}}
	}
	least := time.Hour
	for range 3 {
		least = min(least, threadTime(t, func() { p.take(1, step) }))
	}
	t.Logf("after %d MB, each further packet takes %v", bytes>>20, least)
	require.Less(t, least, 20*time.Millisecond)
}
