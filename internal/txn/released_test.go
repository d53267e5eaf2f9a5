package txn_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each digest is what a seed's traffic came to in the tree of version 0.4. If one differs, peers of this release
// would disagree with that one's in a cohort that has both: never take the new digest instead.
func TestBlocksOfRules6ComeOutAsTheyDidInTheirRelease(t *testing.T) {
	for seed, want := range []string{"4581faeb2f623cf5afc300cf", "6af6049845486d9d20061e6f", "ce0d712b5abd9e212fe463f0", "b2a3ae4b0c9bc8e9d5214431"} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			sum := sha256.New()
			newTraffic(t, uint64(seed), 6, func(a testArc, entries []wire.Entry) []wire.Receipt {
				receipts := a.Commit(entries...)
				sum.Write(receipts[0].Cert.Vote.Commit.Results[:])
				sum.Write(wire.Bytes(&a.Tally))
				for _, within := range txn.Ranges(a.Context.Arc) {
					a.State.Scan(within, func(key, value []byte) bool {
						sum.Write(key)
						sum.Write(value)
						return true
					})
				}
				return receipts
			}).run(1000)
			require.Equal(t, want, fmt.Sprintf("%.12x", sum.Sum(nil)))
		})
	}
}
