package store

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternfield/ringcohort/internal/kv"
)

var loadedRecords = flag.Int("records", 400_000, "how many BenchmarkLoad writes")

func blockAt[N int | uint64](height N) []byte {
	return binary.BigEndian.AppendUint64(slices.Repeat([]byte("c"), kv.AgreementBytes), uint64(height))
}

// BenchmarkLoad writes what a voter does for new records of 1,290 bytes, and says what Pebble wrote for each of their bytes.
func BenchmarkLoad(b *testing.B) {
	const perBlock, valueBytes = 200, 1290
	s, err := Open(Config{Dir: b.TempDir(), Post: func(call func()) { call() }})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	random := rand.NewChaCha8([32]byte{})
	draw := func(n int) []byte {
		data := make([]byte, n)
		_, _ = random.Read(data)
		return data
	}
	for height := range *loadedRecords / perBlock {
		changes := []kv.Change{{Key: blockAt(height), Value: draw(perBlock * (valueBytes + 200))}}
		for range perBlock {
			name := draw(56)
			s.Get(append([]byte("dk"), name...))
			for space, size := range map[string]int{"dk": 150, "dv": valueBytes, "dn": 1, "dr": 41} {
				changes = append(changes, kv.Change{Key: append([]byte(space), name...), Value: draw(size)})
			}
		}
		if s.Write(changes); height%64 == 0 {
			s.Write(nil, kv.Range{Start: blockAt(0), End: blockAt(max(height-max(height/20, 100), 0))})
		}
		awaitSync(s)
	}
	total, loaded := s.db.Metrics().Total(), float64(*loadedRecords*valueBytes)
	b.ReportMetric(float64(total.TableBytesCompacted)/loaded, "compacted-tables")
	b.ReportMetric(float64(total.BlobBytesCompacted)/loaded, "blobs") // which Pebble counts with those of flushes
}
