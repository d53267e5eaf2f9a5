package mempool_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Four apps side with a censor. Two fill the window with probes, and the other two send theirs just before those are answered.
func TestAppsThatTakeTurnsCannotKeepAnothersWriteFromBeingTimed(t *testing.T) {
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

func (v *voter) submitAs(app int, entry wire.Entry) {
	grant := &wire.Grant{Card: wire.Card{Role: wire.RoleApp, App: txntest.ID(app)}}
	v.pool.Submit(host.Sender{Addr: host.Addr{ID: client}, Grant: grant}, &wire.Submit{Cohort: v.Cohort.ID, Entries: []wire.Entry{entry}})
}

// The censor answers one small probe at a time, and only once the write's client has given up. Its app at once sends another.
func TestSmallProbesCannotKeepAWindowTooFullForAWrite(t *testing.T) {
	v := newVoter(t, 3)
	const apps = 14
	for n := range apps {
		v.submitAs(100+n, probe(100+n, 1500))
	}
	require.Len(t, v.relayed(), apps)
	v.submitAs(1, v.brief(1, 12_000))
	v.pool.Review(timeout)
	require.Empty(t, v.relayed())
	v.Run(2 * time.Second)
	v.pool.Review(timeout)
	tip := v.Log.Root()
	for n := range apps {
		b := v.Add(tip, tip.Round.Next(), probe(100+n, 1500))
		tip = v.Add(b, b.Round.Next())
		v.pool.Answer(b, v.Certify(tip))
		v.submitAs(100+n, probe(200+n, 1500))
	}
	require.Contains(t, v.relayed(), txntest.ID(1))
}

// The signatures are false, so a write that is refused as overloaded, and not as invalid, was never checked.
func TestAVoterThatRunsLateChecksNoMoreOfAFloodThanItCanRelay(t *testing.T) {
	v := newVoter(t, 3)
	refusal := func(entry wire.Entry) wire.Reason {
		entry.Signed.Signature[0]++
		v.submit(entry)
		refusals, _ := rostertest.Take[*wire.Refusal](v.Holder)
		require.Len(t, refusals, 1)
		return refusals[0].Reason
	}
	for n := range 1100 {
		v.submit(v.Put(n, 10))
	}
	require.NotEqual(t, wire.ReasonOverloaded, refusal(v.Put(1100, 10)), "it has time to spare")
	v.lag, v.progressed = 200*time.Millisecond, v.Host.Elapsed()
	require.Equal(t, wire.ReasonOverloaded, refusal(v.Put(1101, 10)))

	v.relayed()
	v.submitAs(2, probe(1102, 10))
	require.Len(t, v.relayed(), 1, "another app is served")
	v.Run(timeout)
	require.NotEqual(t, wire.ReasonOverloaded, refusal(v.Put(1103, 10)), "the coordinator may be dead")
}
