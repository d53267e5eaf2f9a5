package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
)

func TestReadsThatSkipTheWriteBuffersMissNoWrite(t *testing.T) {
	random, model, dir := rand.New(rand.NewPCG(1, 2)), kv.NewMemory(), t.TempDir()
	key := func() []byte { return numbered("dk", random.Uint64N(2000)) }
	skipped := 0
	for range 3 {
		s, err := Open(Config{Dir: dir, MemoryBytes: 1 << 20})
		require.NoError(t, err)
		for step := range uint64(3000) {
			changes, cleared := []kv.Change{{Key: key(), Value: numbered("", step)}, {Key: key()}}, []kv.Range(nil)
			switch random.IntN(300) {
			case 0:
				cleared = []kv.Range{kv.Prefixed(key()[:3])}
			case 1, 2:
				flushed := make(chan struct{})
				s.emptyLog(func() { close(flushed) })
				<-flushed
			}
			s.Write(changes, cleared...)
			model.Write(changes, cleared...)
			for _, asked := range [][]byte{key(), changes[0].Key, changes[1].Key} {
				if _, ok := s.settled.getFlushed(asked, s.lastWrites.of(asked, s.written)); ok {
					skipped++
				}
				s.recent.forget(asked)
				require.Equal(t, model.Get(asked), s.Get(asked))
			}
		}
		require.NoError(t, s.Close())
	}
	require.Greater(t, skipped, 1000)
}

func TestAWriteNeverSeemsOlderThanItIsOnceNumbersWrap(t *testing.T) {
	w, key := newLastWrites(1<<20), []byte("dk")
	w.all = 0
	for _, number := range []uint64{1, 1<<32 - 1, 1 << 32, 5<<32 + 7} {
		w.change(key, number)
		require.Equal(t, number, w.of(key, number+1<<32-1))
		require.GreaterOrEqual(t, w.of(key, number+1<<33+5), number)
	}
}
