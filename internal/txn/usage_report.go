package txn

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Usages lists what each app's keys take in an arc. It is too low until the recount after a split has ended.
func Usages(state kv.Reader, arc ring.Arc) (usages []wire.AppUsage) {
	sums := map[wire.ID]uint64{}
	for _, half := range arc.Halves() {
		state.Scan(kv.Prefixed(spaceUsage.key(half.Start)), func(key, value []byte) bool {
			var stored wire.Usage
			if len(key) == prefixBytes+idBytes { // longer keys count loans
				decode(value, &stored)
			}
			if stored.Depth == usageDepthOf(arc) && stored.Bytes > 0 {
				sums[idOf(key, 0)] += uint64(stored.Bytes)
			}
			return len(sums) < wire.MaxAppUsages
		})
	}
	for _, app := range slices.SortedFunc(maps.Keys(sums), func(a, b wire.ID) int { return bytes.Compare(a[:], b[:]) }) {
		usages = append(usages, wire.AppUsage{App: app, Bytes: sums[app]})
	}
	return usages[:min(len(usages), wire.MaxAppUsages)]
}
