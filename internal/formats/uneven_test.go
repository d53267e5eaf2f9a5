package formats

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestABlockThatOnlySomeVotersHadAppliedComesOutTheSameOnAll(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r release) { checkUneven(t, r.uneven, r.rules) })
}

func checkUneven(t *testing.T, path string, rules uint32) {
	// A running peer would hide a wrong result, by copying the arc from those that are ahead.
	t.Run("in the stores", func(t *testing.T) {
		w, m := unpack(t, path)
		cohort, vote := w.unevenCohort(), w.unevenReceipt().Cert.Vote
		require.Equal(t, rules, cohort.Rules)
		want := w.replay(m.Uneven.Ahead[0], cohort, vote.Committed())
		require.True(t, want.applied)
		require.Equal(t, want.state, w.replay(m.Uneven.Ahead[1], cohort, vote.Committed()).state)
		for _, peer := range m.Uneven.Behind {
			require.Equal(t, replayed{state: want.state, results: vote.Commit.Results, bytes: vote.Commit.Bytes}, w.replay(peer, cohort, vote.Committed()))
		}
		for cohort.Rules = 3; cohort.Rules <= 5; cohort.Rules++ {
			if got := w.replay(m.Uneven.Behind[0], cohort, vote.Committed()); cohort.Rules != min(rules, 5) {
				require.NotEqual(t, want.state, got.state, "rules %d would do as well", cohort.Rules)
				require.False(t, got.results == vote.Commit.Results && got.bytes == vote.Commit.Bytes, "rules %d would do as well", cohort.Rules)
			}
		}
	})
	t.Run("on the ring", func(t *testing.T) {
		w, m := reopen(t, path, time.Minute)
		write, first := m.Uneven.write(), w.unevenReceipt().Results[0].Result.Ops
		again := w.do(write.RequestID, write.Ops...).Results
		require.Equal(t, first[0].Version, again[0].Version)
		require.Equal(t, first[2].Item, again[2].Mark)
		require.ErrorIs(t, w.refusal(m.Uneven.invalid()), &client.Error{Code: client.CodeInvalid}, "its first result")
		w.checkKeys(m)
		require.Len(t, slices.Compact(w.levelStates()), 1)
	})
}

// unevenCohort is the one that the arc was founded with.
func (w *world) unevenCohort() *lineage.Cohort {
	founding, err := jsonfile.Read[wire.Founding](filepath.Join(w.dir, steward.StewardDir, steward.CharterFile))
	require.NoError(w.t, err)
	cohort, err := lineage.NewCohort(founding.Cohorts[0])
	require.NoError(w.t, err)
	return cohort
}

// unevenReceipt verifies the write's receipt, and gives what its voters signed.
func (w *world) unevenReceipt() (receipt wire.Receipt) {
	data, err := os.ReadFile(filepath.Join(w.dir, receiptFile))
	require.NoError(w.t, err)
	_, err = client.VerifyReceipt(identity.Ed25519, w.app(), data)
	require.NoError(w.t, err)
	var file struct{ Proofs []struct{ Receipt []byte } }
	require.NoError(w.t, json.Unmarshal(data, &file))
	require.NoError(w.t, wire.Parse(file.Proofs[0].Receipt, &receipt))
	return receipt
}

// replayed is how a block came out. Only its state is known if it had been applied.
type replayed struct {
	applied bool
	state   string
	results wire.Hash
	bytes   uint64
}

// replay runs a stopped peer's stored blocks up to a height.
func (w *world) replay(peer int, cohort *lineage.Cohort, height uint64) (got replayed) {
	w.withStore(peer, func(disk kv.Disk) {
		log := blocklog.Open(kv.NewLazy(nil, disk, 0), cohort)
		if log.Root().Height >= height {
			got = replayed{applied: true, state: unevenState(disk)}
		}
		for _, b := range log.Pending() {
			if b.Height == height {
				got = replayed{state: unevenState(b.Layer), results: b.Outcome().Results, bytes: b.Outcome().Bytes}
			}
		}
	})
	require.NotZero(w.t, got, "peer %d lacks block %d", peer, height)
	return got
}

// unevenState is a digest of all the arc's records.
func unevenState(state kv.Reader) string {
	sum := sha256.New()
	for _, within := range txn.Ranges(unevenArc) {
		state.Scan(within, func(key, value []byte) bool {
			fmt.Fprintf(sum, "%x=%x\n", key, value)
			return true
		})
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

// levelStates stops the ring when all the arc's voters have applied the same blocks, and gives their states.
func (w *world) levelStates() (states []string) {
	var voters []int
	cohort := w.unevenCohort()
	require.Eventually(w.t, func() bool {
		var heights []uint64
		voters = nil
		for i := range w.peers {
			if arc := w.unevenStatus(i); arc.Role == node.RoleVoter || arc.Role == node.RoleCoordinator {
				voters, heights = append(voters, i), append(heights, arc.Height)
				cohort.ID, cohort.Rules = arc.Cohort, arc.Rules
			}
		}
		return len(voters) == 4 && len(slices.Compact(heights)) == 1
	}, patience, poll, "waiting for the voters to be level")
	w.stop()
	var heights []uint64
	for _, peer := range voters {
		w.withStore(peer, func(disk kv.Disk) {
			heights = append(heights, blocklog.Open(kv.NewLazy(nil, disk, 0), cohort).Root().Height)
			states = append(states, unevenState(disk))
		})
	}
	if len(slices.Compact(heights)) > 1 { // a block was committed while the ring stopped
		w.start()
		return w.levelStates()
	}
	return states
}
