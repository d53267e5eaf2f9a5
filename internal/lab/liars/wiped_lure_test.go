package liars_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An honest voter loses its disk, and with it its seat and the checkpoint. It then hears only from one liar and two retired keys.
func TestRetiredKeysCannotBorrowTheSignatureOfAWipedVoter(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "J13", "a proved read by a client that has the checkpoint") {
		return
	}
	f := newForgers(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(6), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	shop, rogue, founders := f.NewApp("shop"), f.NewApp("rogue"), f.Genesis.Founding.Cohorts[0]
	f.Run(3 * time.Second)
	require.NoError(t, shop.Put("k", "saved"))
	leaked := f.Voters(0)[2:]
	for _, p := range leaked {
		p.Leave()
	}
	f.Run(7 * time.Hour)
	require.NoError(t, shop.Put("k", "saved"))
	f.Run(time.Second)
	var held wire.Holding
	holdingKey := founders.Arc.Key([]byte("nh"))
	kv.MustParse(f.Voters(0)[0].Disk().Get(holdingKey), &held)
	present, err := lineage.NewCohort(held.Lineage.Cohort)
	require.NoError(t, err)
	last := f.commits[present.ID]
	signers := present.Signers(&last.Quorum)
	liar, honest := f.Peer(signers[1]), f.Peer(signers[2])
	news := f.anchorAt(liar)
	for _, p := range f.Voters(0) {
		shop.Process().Send(p.Addr(), news)
	}
	shop.Process().After(0, func() { shop.Client.Receive(senderOf(honest), news) })
	f.Run(time.Second)

	plotters := append(slices.Clone(leaked), liar)
	lure := f.forge([]wire.Link{{Cohort: founders, End: f.commits[founders.Hash()]}}, leaked, func(next *wire.Cohort) {
		next.Voters, next.Start = membersOf(liar, honest, leaked[0], leaked[1]), wire.Start{Height: f.Arc(0).Height, Time: present.Start.Time}
	})
	lured, err := lineage.NewCohort(lure.Cohort)
	require.NoError(t, err)
	heal := f.Partition(append(simring.Hosts(plotters...), honest.Host, rogue.Host)...)
	for _, p := range append(slices.Clone(plotters), honest) {
		p.Wipe()
	}
	for _, p := range plotters {
		p.Restart()
		f.rewrite(p, append(blocklog.Begin(lured, false), kv.Change{Key: holdingKey, Value: wire.Bytes(&wire.Holding{Duty: wire.DutyFollow, Arc: lured.Arc, Lineage: *lure})})...)
	}
	honest.Restart()
	liar.Process().Send(honest.Addr(), &wire.Located{Lineage: lure, Holds: true})
	for i := range 40 {
		if f.Run(5 * time.Second); i == 30 {
			leaked[1].Kill() // so that each certificate needs the honest voter
		}
		_ = rogue.Put("any", "thing")
	}
	heal()

	path := []wire.Link{{Cohort: present.Cohort, End: last}, {Cohort: lured.Cohort, End: f.commits[lured.ID]}}
	f.speakFor(f.forge(path, plotters, func(*wire.Cohort) {}))
	f.tellsClients, shop.Timeout = true, 20*time.Second
	if got, err := shop.Get("k"); err == nil { // the arc may be out, which is no wrong answer
		require.Equal(t, "saved", string(got.Value), "a proved read by a client that has the checkpoint")
	}
}
