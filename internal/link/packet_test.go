package link

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func shardsOf(message []byte, room int, parity bool) (shards []Shard) {
	l := layout{bytes: len(message), count: (len(message) + room - 1) / room, parity: parity}
	for index := range l.shards() {
		shards = append(shards, Shard{Message: 1, Bytes: l.bytes, Count: l.count, Index: index, Parity: parity, Data: l.shard(message, index)})
	}
	return shards
}

func TestAMessageSurvivesALossInEachGroupInAnyOrderAndComesOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		message := bytes.Repeat(rapid.SliceOfN(rapid.Byte(), 1, 97).Draw(t, "bytes"), rapid.IntRange(1, 150).Draw(t, "times"))
		shards := shardsOf(message, rapid.IntRange(400, 1150).Draw(t, "room"), true)
		var in inbox
		var got [][]byte
		lostIn := map[int]bool{}
		for _, shard := range rapid.Permutation(shards).Draw(t, "order") {
			l, _ := shard.layout()
			if group := l.groupOf(shard.Index); !lostIn[group] && rapid.Bool().Draw(t, "lost") {
				lostIn[group] = true
				continue
			}
			for range 2 {
				if d, whole := in.add(&shard); whole {
					got = append(got, d.Bytes())
				}
			}
		}
		require.Equal(t, [][]byte{message}, got)
		in.raiseFloor(2)
		require.Zero(t, in.bytes)
	})
}

func TestEachPacketIsNewOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var a arrivals
		seen := map[uint64]bool{0: true}
		for _, number := range rapid.SliceOf(rapid.Uint64Range(0, 3*windowPackets)).Draw(t, "numbers") {
			tooOld := number+windowPackets < a.highest
			require.Equal(t, !seen[number] && !tooOld, a.note(number, 0), number)
			seen[number] = true
		}
	})
}

func TestCrowdedIsSentInNoMoreBytes(t *testing.T) {
	frames := (&Packet{Crowded: true}).AppendFrames(nil)
	require.Len(t, frames, len((&Packet{}).AppendFrames(nil)))
	var p Packet
	require.NoError(t, p.ParseFrames(frames))
	require.Equal(t, Packet{Crowded: true}, p)
}

func FuzzPacket(f *testing.F) {
	p := Packet{
		Stage: Open, Session: 1, Number: 300, Ack: Ack{Highest: 70, At: 1, Held: 2, Seen: window{5, 1}, SeenBytes: 9},
		Challenge: 1, Echo: 2, Padding: 3, Ping: true, Shards: shardsOf(make([]byte, 600), 300, true),
	}
	f.Add(p.AppendFrames(p.AppendHeader(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p, again Packet
		frames, err := p.ParseHeader(data)
		if err != nil || p.ParseFrames(frames) != nil {
			return
		}
		p.Stage = Open
		encoded := p.AppendFrames(p.AppendHeader(nil))
		require.Equal(t, len(encoded)+tagBytes, p.SealedBytes(0))
		frames, err = again.ParseHeader(encoded)
		require.NoError(t, err)
		require.NoError(t, again.ParseFrames(frames))
		require.Equal(t, p.Shards, again.Shards)
		var in inbox
		for i := range p.Shards {
			if d, whole := in.add(&p.Shards[i]); whole {
				require.Len(t, d.Bytes(), p.Shards[i].Bytes)
			}
		}
	})
}
