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

// Each digest is what a workload came to in the tree of version 0.5. It runs under rules 6 alone, under rules 7 alone,
// and under rules 4, 5, 6 and 7 in turn. Version 0.4 gave the same for rules 6. Never take a new digest instead.
var goldenFrom6 = map[string][3]string{
	"few keys":     {"3b267f42058771aebbf50d3c", "0cb15a8608e88b914ca3aca0", "326054bc7c5d89a866116a1e"},
	"small quotas": {"0e0b21313388c5a97be69408", "a82e60bf7ca1af71fc3053a8", "235e2ec06af01de8c2c425f9"},
	"large values": {"87a4568ba404b14f1617dc6d", "afe462cb2d664c47daed4b78", "82870f70cf166785537ea379"},
}

func TestBlocksOfRules6And7ComeOutAsTheyDid(t *testing.T) {
	for name, digests := range goldenFrom6 {
		for i, history := range [][]uint32{{6}, {7}, {4, 5, 6, 7}} {
			t.Run(fmt.Sprint(name, " under rules ", history), func(t *testing.T) {
				t.Parallel()
				m := golden[name].mix
				m.steps = m.steps * 2 / len(history)
				w := newWorkload(history[0], m)
				for _, rules := range history {
					w.upgrade(rules)
					w.run()
				}
				require.Equal(t, digests[i], w.digest())
			})
		}
	}
}
