package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// inspect says what a stopped peer's store holds, and how much of that a voter would need if a hash stood for each sealed blob.
func inspect(dir string) {
	const hashAndSize = 32 + 2
	db := must(pebble.Open(dir, &pebble.Options{ReadOnly: true, DisableWAL: true}))
	defer db.Close()
	type sum struct{ records, keys, values int }
	spaces := map[string]sum{}
	var all, ids, blobs, hashes int
	iter := must(db.NewIter(nil))
	for iter.First(); iter.Valid(); iter.Next() {
		key, value := iter.Key(), iter.Value()
		space := string(key[:min(2, len(key))])
		if key[0] != 'd' {
			space = "other"
		}
		s := spaces[space]
		spaces[space] = sum{s.records + 1, s.keys + len(key), s.values + len(value)}
		if key[0] == 'd' {
			all += len(key) + len(value)
		}
		sealed := 0
		switch space {
		case "dr":
			ids += len(key) + len(value)
		case "dk":
			var head wire.Head
			must(0, wire.Parse(value, &head))
			sealed = len(head.Label) + len(head.Value)
		case "di", "dv":
			sealed = len(value)
		}
		if sealed > hashAndSize {
			blobs, hashes = blobs+sealed, hashes+hashAndSize
		}
	}
	must(0, iter.Close())
	for _, name := range slices.Sorted(maps.Keys(spaces)) {
		s := spaces[name]
		fmt.Printf("%-5s records=%d key_mb=%.1f value_mb=%.1f\n", name, s.records, float64(s.keys)/1e6, float64(s.values)/1e6)
	}
	fmt.Printf("arcs_mb=%d ids_mb=%d sealed_mb=%d index_mb=%d index_without_ids_mb=%d\n", all/1e6, ids/1e6, blobs/1e6, (all-blobs+hashes)/1e6, (all-blobs+hashes-ids)/1e6)
	for i, level := range db.Metrics().Levels {
		if level.TablesCount > 0 {
			fmt.Printf("L%d tables=%d mb=%d\n", i, level.TablesCount, level.TablesSize/1e6)
		}
	}
}

// due makes a stopped peer's chore due, as if its hour had come. The prefix is "ns" for scrubs, and "np" for the purge.
func due(dir, prefix string) {
	db := must(pebble.Open(dir, &pebble.Options{DisableWAL: true, DisableAutomaticCompactions: true}))
	iter := must(db.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte(prefix + "\xff\xff")}))
	for iter.First(); iter.Valid(); iter.Next() {
		must(0, db.Set(iter.Key(), []byte{0}, pebble.NoSync))
	}
	must(0, errors.Join(iter.Close(), db.Flush(), db.Close()))
}
