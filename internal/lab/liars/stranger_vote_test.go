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
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A transfer has one key in the first arc and one in the second. Colluders have captured a third,
// which it does not touch. One more colluder is an ordinary voter of the first arc, and so sees it.
func TestAnArcThatATransactionDoesNotTouchCannotBreakIt(t *testing.T) {
	t.Parallel()
	for name, colluders := range map[string]int{"control with f colluders": 6, "f + 1 colluders": 7} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, " seed ", seed+1), func(t *testing.T) {
				t.Parallel()
				f := newForgers(t, simring.Config{
					World: sim.Config{Seed: seed + 1}, Peers: simring.Servers(140), Arcs: 4, Settings: wire.Settings{Voters: 19, Standbys: 3, ArcPeers: 1000},
				})
				app, cohorts := f.NewApp("bank"), f.Genesis.Founding.Cohorts
				f.Run(3 * time.Second)
				var keys [3]string
				for arc := range keys {
					for i := 0; keys[arc] == "" || !cohorts[arc].Arc.Contains(app.Position(keys[arc])); i++ {
						keys[arc] = fmt.Sprint("account", i)
					}
					_, err := app.Do(client.Op{Kind: client.OpAdd, Key: keys[arc], Amount: 100})
					require.NoError(t, err)
				}
				payer, captured := cohorts[0].Arc.Start, cohorts[2]
				touched := slices.Concat(f.Voters(payer), f.Voters(cohorts[1].Arc.Start))
				liars := slices.DeleteFunc(f.Voters(captured.Arc.Start), func(p *simring.Peer) bool { return slices.Contains(touched, p) })[:colluders]
				proof := f.forge([]wire.Link{{Cohort: captured, End: f.commits[captured.Hash()]}}, liars, func(*wire.Cohort) {})

				spy, coordinator, sent := f.Voters(payer)[5], f.Coordinator(payer), false
				require.NotEqual(t, spy, coordinator)
				f.Filter(func(_, to *sim.Host, m wire.Message) bool {
					p, ok := m.(*wire.Proposal)
					if !ok || to != spy.Host || sent || len(p.Block.Entries) == 0 {
						return true
					}
					sent = true
					seen := p.Block.Entries[0].Signed.Txns[0]
					no := (&wire.Result{
						Ticket: wire.Ticket{Body: seen.Hash(), Step: wire.StepVote}, App: seen.App, ID: seen.ID, Attempt: seen.Attempt,
						Arc: captured.Arc, Verdict: wire.VerdictRetry,
					}).Bare()
					evidence := wire.Receipt{Cert: f.commit(&proof.Cohort, wire.Commit{Results: no.BareHash(), ResultCount: 1}), Results: []wire.Proven{{Result: no}}}
					spy.Process().After(0, func() {
						spy.Process().Send(coordinator.Addr(), &wire.Submit{
							Position: payer, Cohort: p.Cohort, Entries: []wire.Entry{txn.Unsigned(wire.StepResolve, seen, evidence)}, Lineages: []wire.Lineage{*proof},
						})
					})
					return true
				})

				_, err := app.Do(client.Op{Kind: client.OpAdd, Key: keys[0], Amount: -30, Min: new(int64(0))}, client.Op{Kind: client.OpAdd, Key: keys[1], Amount: 30})
				require.NoError(t, err)
				require.True(t, sent)
				f.Run(2 * time.Minute)
				var balances [2]int64
				for i := range balances {
					got, err := app.Get(keys[i])
					require.NoError(t, err)
					balances[i] = got.Number
				}
				require.Equal(t, [2]int64{70, 130}, balances, "the client was told that 30 had moved")
			})
		}
	}
}
