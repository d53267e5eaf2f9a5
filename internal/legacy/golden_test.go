package legacy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each digest is what a workload came to in the tree of version 0.1, 0.2 or 0.3, with that release's own txn.
// If one differs, the change breaks existing rings: never take the new digest instead.
var golden = map[string]struct {
	mix
	digests [3]string
}{
	"few keys": {
		mix{steps: 2000, valueBytes: 50, ops: 3, keys: 9, quota: 1 << 20, jumpEvery: 200},
		[3]string{"2a519bbb19854aa1e8277144", "1b1c8457a149cf0e094d996c", "2b7ea818ddedbea093b532a9"},
	},
	"small quotas": {
		mix{steps: 2000, valueBytes: 900, ops: 4, keys: 40, quota: 6000, jumpEvery: 50},
		[3]string{"3a7c3bd6dff8906adf31ea9f", "93130eab45b1c616d0a0dfbc", "9dffc14e8cba46046e48648c"},
	},
	"large values": {
		mix{steps: 200, valueBytes: 1 << 20, ops: 6, keys: 16, quota: 5 << 20, jumpEvery: 50},
		[3]string{"80fa5539db9dad966a98f0d3", "566e16abe05328f00af28ccb", "edbf0f9ba24b4fb90cff66e8"},
	},
}

func TestBlocksComeOutAsTheyDidInEachRelease(t *testing.T) {
	for name, want := range golden {
		for i, digest := range want.digests {
			t.Run(fmt.Sprint(name, " under rules ", 3+i), func(t *testing.T) {
				t.Parallel()
				w := newWorkload(uint32(3+i), want.mix)
				w.run()
				require.Equal(t, digest, w.digest())
			})
		}
	}
}
