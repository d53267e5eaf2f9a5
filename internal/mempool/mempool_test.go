package mempool_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/mempool"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const timeout = time.Second

type voter struct {
	*rostertest.Holder
	pool            *mempool.Mempool
	lag, progressed time.Duration
}

func (v *voter) Coordinator() wire.Key                    { return v.ID(0) }
func (v *voter) Timeout() time.Duration                   { return timeout }
func (v *voter) Waited(since time.Duration) time.Duration { return v.Host.Elapsed() - since }
func (v *voter) CheckWithin(time.Duration)                {}

func (v *voter) Expect()                     {}
func (v *voter) Due(int) time.Duration       { return 8 * timeout }
func (v *voter) LastProgress() time.Duration { return v.progressed }
func (v *voter) LoopLag() time.Duration      { return v.lag }

func newVoter(t *testing.T, seat int) *voter {
	v := &voter{Holder: rostertest.New(t, seat)}
	v.pool = mempool.New(v.Roster, v)
	return v
}

var client = wire.Key{0xc1}

func (v *voter) submit(entry wire.Entry) {
	v.pool.Submit(host.Sender{Addr: host.Addr{ID: client}}, &wire.Submit{Cohort: v.Cohort.ID, Entries: []wire.Entry{entry}})
}

func (v *voter) relayedTo() []int {
	_, seats := rostertest.Take[*wire.Submit](v.Holder)
	return seats
}

func TestAnyVoterRelaysOnceAndGivesTheReceipt(t *testing.T) {
	v := newVoter(t, 3)
	entry := v.Put(1, 10)
	v.submit(entry)
	v.submit(entry)
	require.Equal(t, []int{0}, v.relayedTo())

	b := v.Add(v.Log.Root(), wire.Round{Step: 1}, entry)
	v.pool.Answer(b, nil)
	require.Equal(t, []int{0}, v.relayedTo(), "with no certificate of its block's own, it goes round again")
	v.pool.Answer(b, v.Certify(v.Add(b, wire.Round{Step: 2})))
	receipts, _ := rostertest.Take[*wire.Receipt](v.Holder)
	require.Len(t, receipts, 1)
	require.NoError(t, v.Cohort.CheckReceipt(v.Trust, receipts[0]))
	require.Empty(t, v.pool.Clients())
}

func TestALateEntryIsSharedAndThenOverdue(t *testing.T) {
	v := newVoter(t, 3)
	v.submit(v.Put(1, 10))
	v.relayedTo()
	v.Run(timeout * 3 / 4)
	require.False(t, v.pool.Review(timeout))
	require.Equal(t, []int{0, 1, 2, 4, 5, 6}, v.relayedTo())
	v.Run(timeout / 2)
	require.True(t, v.pool.Review(timeout))
	v.Run(mempool.EntryLife)
	require.False(t, v.pool.Review(timeout), "its client has gone")
}

func TestOnlyVotersMayAskForChores(t *testing.T) {
	v := newVoter(t, 3)
	v.submit(txn.Unsigned(wire.StepCensus, wire.Txn{}))
	refusals, _ := rostertest.Take[*wire.Refusal](v.Holder)
	require.Equal(t, wire.ReasonDenied, refusals[0].Reason)
	require.Empty(t, v.relayedTo())
}

func TestALargeWriteJoinsThePoolOnceASuperMajorityHasIt(t *testing.T) {
	v := newVoter(t, 0)
	queue := v.pool.Lead(func() {})
	v.submit(v.Put(1, 200<<10))
	v.Run(0)
	offers, _ := rostertest.Take[*wire.ParcelOffer](v.Holder)
	require.Len(t, offers, 6)
	for seat := 1; seat < v.Cohort.Quorum(); seat++ {
		require.Zero(t, queue.Pool.Len())
		v.Parcels.Receive(v.ID(seat), &wire.ParcelNews{Parcel: offers[0].Packing.Hash(), Has: wire.HasAll})
		v.Run(time.Second)
	}
	require.Equal(t, 1, queue.Pool.Len())
}
