package liars_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A transfer between two honest arcs is retrying behind a lock. Meanwhile its client writes another
// key, in a captured arc, which says that it is three hours later. One voter keeps what it sees.
func TestACapturedArcsTimeCannotGetAnotherArcsWriteAppliedTwice(t *testing.T) {
	t.Parallel()
	const later = 3 * time.Hour
	for name, ahead := range map[string]time.Duration{"control with the true time": 0, "three hours ahead": later} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, " seed ", seed+1), func(t *testing.T) {
				t.Parallel()
				f := newForgers(t, simring.Config{
					World: sim.Config{Seed: seed + 1}, Peers: simring.Servers(32), Arcs: 4, Settings: wire.Settings{Voters: 4, ArcPeers: 1000},
				})
				app, other, cohorts := f.NewApp("bank"), f.NewApp("bank"), f.Genesis.Founding.Cohorts
				app.Timeout = time.Minute
				f.Run(3 * time.Second)
				var keys [4]string
				for arc := range keys {
					for i := 0; keys[arc] == "" || !cohorts[arc].Arc.Contains(app.Position(keys[arc])); i++ {
						keys[arc] = fmt.Sprint("account", i)
					}
					for _, a := range []*simring.App{app, other} {
						_, err := a.Do(client.Op{Kind: client.OpAdd, Key: keys[arc], Amount: 50})
						require.NoError(t, err)
					}
				}
				captured, spy := cohorts[2], f.Voters(cohorts[0].Arc.Start)[2]
				liars := f.Voters(captured.Arc.Start)[:2]
				for _, liar := range liars {
					require.NotContains(t, slices.Concat(f.Voters(cohorts[0].Arc.Start), f.Voters(cohorts[1].Arc.Start)), liar)
				}
				f.speakFor(f.forge([]wire.Link{{Cohort: captured, End: f.commits[captured.Hash()]}}, liars, func(*wire.Cohort) {}))
				f.tellsClients = true
				_, err := app.Get(keys[2])
				require.NoError(t, err)
				f.Run(30 * time.Second)

				// An older transaction keeps the payer's key locked for two seconds, while its other arc is slow.
				slow := true
				var kept *wire.Signed
				f.Filter(func(from, to *sim.Host, m wire.Message) bool {
					switch m := m.(type) {
					case *wire.Submit:
						return !slow || !cohorts[3].Arc.Contains(m.Position)
					case *wire.Proposal:
						for _, entry := range m.Block.Entries {
							if to == spy.Host && entry.Step == wire.StepVote && (kept == nil || entry.Signed.Txns[0].Deadline > kept.Txns[0].Deadline) {
								kept = &entry.Signed
								kept.Grant = app.File.Grant // a proposal may only name the card
							}
						}
					}
					return true
				})
				older := other.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: keys[0]}, {Kind: client.OpAdd, Key: keys[3], Amount: 1}}})
				f.Run(500 * time.Millisecond)
				transfer := app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: keys[0], Amount: -30}, {Kind: client.OpAdd, Key: keys[1], Amount: 30}}})
				f.Run(500 * time.Millisecond)
				f.ahead = ahead
				require.NoError(t, app.Put(keys[2], "any"))
				f.Run(time.Second)
				slow = false
				_, err = transfer.Wait()
				require.NoError(t, err)
				_, _ = older.Wait()
				f.Filter(nil)
				attempt := kept.Txns[0]
				t.Logf("attempt %d is valid %v after the request was made", attempt.Attempt, time.Duration(attempt.Deadline-attempt.Born)*time.Millisecond)

				// Both arcs stay in ordinary use until that attempt is valid.
				due := time.UnixMilli(int64(attempt.Deadline)).Add(-20 * time.Second)
				for f.Now().Add(time.Minute).Before(due) {
					for _, key := range keys[:2] {
						require.NoError(t, other.Put("{"+key+"}note", "v"))
					}
					f.Run(40 * time.Second)
				}
				f.Run(max(due.Sub(f.Now()), 0))
				for _, cohort := range cohorts[:2] {
					spy.Process().Send(f.Coordinator(cohort.Arc.Start).Addr(), &wire.Submit{
						Position: cohort.Arc.Start, Entries: []wire.Entry{{Step: wire.StepVote, Signed: *kept}},
					})
				}
				f.Run(2 * time.Minute)
				var balances [2]int64
				for i := range balances {
					got, err := other.Get(keys[i])
					require.NoError(t, err)
					balances[i] = got.Number
				}
				require.Equal(t, [2]int64{70, 130}, balances, "one call moved 30")
			})
		}
	}
}
