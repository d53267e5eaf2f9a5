package mempool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Four apps side with a censor. Two fill the window with probes, and the other two send theirs just before those are answered.
func TestAppsThatTakeTurnsCannotKeepAnothersWriteFromBeingTimed(t *testing.T) {
	if openbug.Fails(t, "R50") {
		return
	}
	v := newVoter(t, 3)
	as := func(grant *wire.Grant, entry wire.Entry) {
		v.pool.Submit(host.Sender{Addr: host.Addr{ID: client}, Grant: grant}, &wire.Submit{Cohort: v.Cohort.ID, Entries: []wire.Entry{entry}})
	}
	junk := func(turn int) (entries []wire.Entry) {
		for n := 2 * turn; n < 2*turn+2; n++ {
			entries = append(entries, probe(100+n, 15_000))
			as(&wire.Grant{Card: wire.Card{Role: wire.RoleApp, App: txntest.ID(100 + n%4)}}, entries[len(entries)-1])
		}
		return entries
	}
	timed, tip := junk(0), v.Log.Root()
	as(&v.Ring.Grant, v.Put(1, 4000))
	for turn := 1; turn < 10; turn++ {
		v.Run(timeout)
		next := junk(turn)
		b := v.Add(tip, tip.Round.Next(), timed...)
		tip = v.Add(b, b.Round.Next())
		v.pool.Answer(b, v.Certify(tip))
		timed = next
	}
	require.Contains(t, v.relayed(), txntest.ID(1))
}
