package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An ordinary app sends pairs of resolutions whose unsigned, unchecked cards differ.
func TestAnAppCannotMakeCoordinatorsDisagreeWithTheirVoters(t *testing.T) {
	t.Parallel()
	for name, quota := range map[string]uint64{"control": 0, "a card in a resolution": 1} {
		t.Run(name, func(t *testing.T) {
			var log bytes.Buffer
			r, err := simring.New(simring.Config{
				World: sim.Config{Seed: 1}, Peers: simring.Servers(56), Arcs: 2, Log: &log,
				Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 1000},
			})
			require.NoError(t, err)
			r.Run(5 * time.Second)
			rogue, victim := r.NewApp("rogue"), r.NewApp("shop")
			here, there, other := keyInHalf(rogue, 0, "k"), keyInHalf(rogue, 1, "k"), keyInHalf(victim, 0, "k")

			// Remembered results give it 9 MiB of overhead in the lower arc.
			require.NoError(t, rogue.Put(here, strings.Repeat("v", 1<<20)))
			for range 9 {
				_, err := rogue.Do(getOp(here), addOp("{"+here+"}n", 1))
				require.NoError(t, err)
			}
			var shape wire.Txn
			rogue.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
				if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepVote {
					shape = submit.Entries[0].Signed.Txns[0]
				}
				return m
			})
			_, err = rogue.Do(addOp("{"+here+"}n", 1), addOp(there, 1))
			require.NoError(t, err)
			rogue.Intercept(nil)

			// The upper arc gives it certified noes to 64 attempts that only it is asked about.
			var noes []wire.Receipt
			r.Filter(func(_, to *sim.Host, m wire.Message) bool {
				if receipt, ok := m.(*wire.Receipt); ok && to == rogue.Host && receipt.Results[0].Result.Verdict.No() {
					noes = append(noes, txn.Evidence(receipt))
				}
				return true
			})
			serial := 0
			refused := func() (entries []wire.Entry) {
				attempts := make([]wire.Txn, txn.MaxBatch)
				for i := range attempts {
					serial++
					attempts[i] = shape
					attempts[i].ID = wire.ID([]byte(fmt.Sprintf("%016d", serial)))
					attempts[i].Deadline = wire.TimeOf(r.Now()).Add(55 * time.Second)
					attempts[i].Checks = []wire.Check{{Kind: wire.CheckVersion, Name: shape.Ops[1].Name, Version: 1}}
				}
				noes = nil
				vote := wire.Entry{Step: wire.StepVote, Signed: txn.Sign(r.Peers[0].Trust, sim.Scheme.Signer(rogue.File.Signing), &rogue.File.Grant, attempts...)}
				rogue.Process().Send(r.Coordinator(1<<63).Addr(), &wire.Submit{Position: 1 << 63, Cohort: r.Arc(1 << 63).Cohort, Entries: []wire.Entry{vote}, Insists: true})
				r.Run(time.Second)
				for i := range attempts {
					entry := txn.Unsigned(wire.StepResolve, attempts[i], noes...)
					entry = txn.Only(&entry, 0)
					entry.Signed.Grant.Card.QuotaBytes = quota * uint64(i%2)
					entries = append(entries, entry)
				}
				return entries
			}

			term, messages := r.Arc(0).Term, 0
			for end := r.Elapsed() + time.Minute; r.Elapsed() < end; {
				for entries := refused(); len(entries) > 2*22; entries = entries[2:] {
					rogue.Process().Send(r.Coordinator(0).Addr(), &wire.Submit{Cohort: r.Arc(0).Cohort, Entries: entries[:2]})
					victim.Go(client.Txn{Ops: []client.Op{addOp(other, 1)}})
					messages++
					r.Run(500 * time.Millisecond)
				}
			}
			rogue.Kill()
			terms, ended := r.Arc(0).Term-term, r.Elapsed()
			for err = errors.New("untried"); err != nil && r.Elapsed()-ended < 30*time.Minute; r.Run(time.Second) {
				_, err = victim.Do(addOp(other, 1))
			}
			out := r.Elapsed() - ended
			repairs := strings.Count(log.String(), "results differ from the certified ones")
			t.Logf("%d messages cost %d terms and %d repairs. Another app's next write was saved %v after the last (%v)", messages, terms, repairs, out, err)
			require.Less(t, out, 10*time.Second, "the arc has stopped for every app")
			require.Zero(t, repairs)
			require.Less(t, terms, uint64(3))
		})
	}
}
