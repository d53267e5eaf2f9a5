package mempool_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// brief is a write whose client gives up after a second.
func (v *voter) brief(n, bytes int) wire.Entry {
	t := v.Put(n, bytes).Signed.Txns[0]
	t.Deadline = wire.TimeOf(v.Host.Now()).Add(time.Second)
	return v.Ring.Vote(t)
}

func probe(n, bytes int) wire.Entry {
	return txn.Unsigned(wire.StepProbe, wire.Txn{ID: txntest.ID(n), Ops: []wire.Op{{Kind: wire.OpPut, Value: make([]byte, bytes)}}})
}

func (v *voter) relayFrom(seat int, entry wire.Entry) {
	v.pool.Submit(host.Sender{Addr: host.Addr{ID: v.ID(seat)}}, &wire.Submit{Cohort: v.Cohort.ID, Entries: []wire.Entry{entry}, Relayed: true})
}

// relayed lists the transactions that have been sent on since the last call.
func (v *voter) relayed() (ids []wire.ID) {
	submits, _ := rostertest.Take[*wire.Submit](v.Holder)
	for _, submit := range submits {
		for _, entry := range submit.Entries {
			for _, t := range entry.Signed.Txns {
				ids = append(ids, t.ID)
			}
		}
	}
	return ids
}

func TestAVoterRelaysAFloodOnlyAsFastAsItIsAnswered(t *testing.T) {
	v := newVoter(t, 3)
	first := v.Put(0, 12_000)
	v.submit(first)
	for n := 1; n < 100; n++ {
		v.submit(v.Put(n, 12_000))
	}
	require.Equal(t, []wire.ID{txntest.ID(0)}, v.relayed())
	v.submit(probe(100, 10))
	require.Len(t, v.relayed(), 1, "another sender has room")
	v.pool.Resubmit(true, true)
	require.Len(t, v.relayed(), 2, "a new coordinator gets no more")

	b := v.Add(v.Log.Root(), wire.Round{Step: 1}, first)
	v.pool.Answer(b, v.Certify(v.Add(b, wire.Round{Step: 2})))
	require.Equal(t, []wire.ID{txntest.ID(99)}, v.relayed())
}

func TestACoordinatorDropsDeadWritesUnlessTheirVerdictIsWanted(t *testing.T) {
	v := newVoter(t, 0)
	queue := v.pool.Lead(func() {})
	dead, timed, resent := v.brief(1, 10), v.brief(2, 10), v.brief(3, 10)
	v.submit(dead)
	v.submit(resent)
	v.relayFrom(3, timed)
	v.Run(2 * time.Second)
	v.submit(resent)
	require.Equal(t, 3, queue.Len())
	v.pool.Review(timeout)
	require.Equal(t, 2, queue.Len())
}

func TestACensorCannotWaitOutADeadlineAndItsSuccessorOwesNoDeadWrite(t *testing.T) {
	v := newVoter(t, 3)
	v.submit(v.brief(1, 10))
	v.Run(2 * timeout)
	require.True(t, v.pool.Review(timeout))
	v.relayed()
	v.pool.Resubmit(true, true)
	require.Empty(t, v.relayed())
	require.Empty(t, v.pool.Clients())
}

func TestJunkFromALiarNeitherCrowdsOutNorExcusesAnEntry(t *testing.T) {
	v := newVoter(t, 3)
	for n := range 100 {
		v.relayFrom(0, probe(n, 1<<20))
		v.relayFrom(0, probe(100+n, 100))
	}
	v.relayed()
	v.submit(v.Put(1, 10))
	require.Len(t, v.relayed(), 1)
	v.Run(v.Due(0))
	require.True(t, v.pool.Review(timeout))
}

// A censor's accomplices send probes as a finisher would, and it answers them just in time.
func TestLyingPeersCannotFillTheWindowForAppsWrites(t *testing.T) {
	v := newVoter(t, 3)
	as := func(id wire.Key, grant *wire.Grant, entry wire.Entry) {
		v.pool.Submit(host.Sender{Addr: host.Addr{ID: id}, Grant: grant}, &wire.Submit{Cohort: v.Cohort.ID, Entries: []wire.Entry{entry}})
	}
	peer, write := &wire.Grant{Card: wire.Card{Role: wire.RolePeer}}, v.Put(1, 4000)
	for seat := range 2 {
		as(v.ID(seat), peer, probe(10+seat, 15_000))
	}
	require.Len(t, v.relayed(), 2)
	as(v.ID(0), peer, write) // nor by sending the write first
	as(client, &v.Ring.Grant, write)
	require.Equal(t, []wire.ID{txntest.ID(1)}, v.relayed())
}
