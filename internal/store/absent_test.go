package store

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

func numbered(prefix string, n uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), n*0x9e3779b97f4a7c15)
}

func TestTheFilterHidesNoKeyAcrossRebuildsAndRestarts(t *testing.T) {
	config := Config{Dir: t.TempDir(), MemoryBytes: 1 << 20, MostlyAbsent: []byte("dr")}
	var written uint64
	for range 2 {
		s, err := Open(config)
		require.NoError(t, err)
		s.absences.words = 512 // so that it fills, and is rebuilt, after thousands of keys and not millions
		filters := map[*filter]bool{nil: true}
		for len(filters) < 3 {
			key := numbered("dr", written)
			require.Nil(t, s.Get(key))
			s.Write([]kv.Change{{Key: key, Value: key}})
			written++
			old := numbered("dr", rand.Uint64N(written))
			require.Equal(t, old, s.Get(old))
			filters[s.absences.filter] = true
		}
		s.absences.building.Wait()
		for n := range written {
			require.False(t, s.absences.lacks(numbered("dr", n)))
		}
		require.NoError(t, s.Close())
	}
}

// BenchmarkBlocksOfPuts does to a store what a voter does for blocks of 500 puts.
func BenchmarkBlocksOfPuts(b *testing.B) {
	for _, prefix := range []string{"none", "dr"} {
		b.Run("filter="+prefix, func(b *testing.B) {
			s, err := Open(Config{Dir: b.TempDir(), MemoryBytes: 256 << 20, MostlyAbsent: []byte(prefix)})
			require.NoError(b, err)
			defer s.Close()
			const puts = 500
			keys := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, 100_000)
			var height uint64
			for b.Loop() {
				height++
				s.Write([]kv.Change{{Key: blockAt(height), Value: make([]byte, puts*450)}})
				layer := kv.NewLayer(s)
				for i := range uint64(puts) {
					memo, head := append(numbered("dr", height*puts+i), make([]byte, 32)...), numbered("dk", keys.Uint64())
					copy(memo[26:], numbered("", height*puts+i+1))
					copy(memo[34:], numbered("", height*puts+i+2))
					layer.Get(memo)
					layer.Get(head)
					layer.Set(memo, make([]byte, 41))
					layer.Set(head, make([]byte, 380))
				}
				if s.Write(layer.Changes()); height%64 == 0 {
					s.Write(nil, kv.Range{Start: []byte("c"), End: blockAt(height - 64)})
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(height*puts), "ns/put")
		})
	}
}
