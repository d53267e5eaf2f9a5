package reads_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// amidLargeValues is a voter on rules 4, where one page of the returned scan reads so many MiB of another app.
func amidLargeValues(t *testing.T, mebibytes int) (v *voter, scan wire.Query) {
	v = cohort(t)[1]
	v.Cohort.Rules = 4
	for i := range mebibytes {
		b := v.Add(v.Log.Root(), wire.Round{Step: uint64(i + 1)}, v.Put(i, 1<<20))
		v.Disk.Write(b.Layer.Changes())
	}
	v.Ring.Become(wire.ID{8}, 0)
	return v, wire.Query{App: wire.ID{8}, Ops: []wire.Op{{Kind: wire.OpScan}}}
}

func TestAnExportOnRules4GetsItsNextPageInTime(t *testing.T) {
	v, scan := amidLargeValues(t, 170)
	gatherer := v.server.Lead(v, v)
	ask := func() {
		v.server.Read(host.Sender{Grant: &v.Ring.Grant}, &wire.Read{Cohort: v.Cohort.ID, Queries: []wire.Query{scan}})
	}
	ask()
	require.NotNil(t, gatherer.Take())
	ask()
	require.Nil(t, gatherer.Take(), "the first page is a debt")
	v.Run(2 * time.Second)
	require.NotNil(t, gatherer.Take())
}

// A coordinator of an earlier release does not end a round after a long page.
func TestOneLongPageDoesNotSpoilARoundOnRules4(t *testing.T) {
	v, scan := amidLargeValues(t, 40)
	get := wire.Query{App: scan.App, Ops: []wire.Op{{Kind: wire.OpGet, Name: v.Ring.NameIn(ring.Arc{}, 0)}}}
	signs := func(queries ...wire.Query) bool {
		v.server.OnRound(v.ID(0), &wire.ReadRound{Cohort: v.Cohort.ID, Queries: queries})
		ballots, _ := rostertest.Take[*wire.ReadBallot](v.Holder)
		return len(ballots) > 0
	}
	require.True(t, signs(scan, get))
	require.False(t, signs(scan, scan, get))
}
