package blocklog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One certificate commits two blocks, and a crash keeps only the first commit. The certificate is
// gone, but the one before it still proves both.
func TestABlockWhoseCommitCertificateWasLostIsStillServed(t *testing.T) {
	cohort, err := lineage.NewCohort(wire.Cohort{Rules: lineage.Rules, Voters: []wire.Member{{Public: true}}})
	require.NoError(t, err)
	var disk *kv.Lazy
	sim.New(sim.Config{}).Add(sim.HostConfig{Grant: &wire.Grant{}}).Start(func(h host.Host, d kv.Disk) host.Machine {
		disk = kv.NewLazy(h, d, 0)
		return nil
	})
	disk.Write(blocklog.Begin(cohort, false))
	log := blocklog.Open(disk, cohort)
	tip := log.Root()
	for term := range uint64(2) {
		tip = log.Execute(safety.HashBlock(&wire.Block{Round: wire.Round{Term: term + 1}, Height: tip.Height + 1, Parent: tip.Hash}), tip)
		log.Keep(tip)
	}
	log.Commit(tip.Prior, nil)

	high := &wire.Cert{Vote: wire.Vote{Round: tip.Round, Height: tip.Height, Block: tip.Hash}}
	chain := blocklog.Open(disk, cohort).Chain(&wire.Fetch{}, high)
	require.False(t, chain.Pruned)
	require.Len(t, chain.Blocks, 2)
}
