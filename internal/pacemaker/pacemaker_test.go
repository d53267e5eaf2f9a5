package pacemaker_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/pacemaker"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// timeout is a term's, with no failures behind it.
const timeout = pacemaker.LeastTimeout + 4*rostertest.RTT

// voter is a pacemaker whose replica lacks no block and holds no request.
type voter struct {
	*rostertest.Holder
	*pacemaker.Pacemaker
	machine  *pacemaker.Machine
	late     time.Duration
	upheaval bool
}

func (*voter) Behind() bool       { return false }
func (*voter) ExpectsBlock() bool { return false }
func (*voter) CatchUp()           {}
func (*voter) Ask(wire.Key)       {}

// newVoter is in an epoch's first term, under seat 0, whose first block is certified.
func newVoter(t *testing.T, seat int) *voter {
	v := &voter{Holder: rostertest.New(t, seat)}
	v.machine = &pacemaker.Machine{
		Uplink: &pacemaker.Uplink{Host: v.Host}, Lateness: func() time.Duration { return v.late }, Stopping: func() bool { return false },
		Upheaval: func() bool { return v.upheaval }, Uploading: func() bool { return true },
	}
	v.Host = v.machine.Uplink
	v.Pacemaker = pacemaker.New(pacemaker.Config{
		Roster: v.Roster, Blocks: v, Machine: v.machine, Crowded: v.Log.Crowded, Deliver: v.Send,
		Barred: func(wire.Key) bool { return false }, Overdue: func(time.Duration) bool { return false }, Inherited: func() bool { return false },
		Entered: func(bool, bool) {}, Announced: func() {}, Moved: func() {},
	})
	v.Enter(0)
	v.certify()
	return v
}

// certify adds a certified block in the present term.
func (v *voter) certify(entries ...wire.Entry) *blocklog.Block {
	tip := v.Log.Certified(v.Voter.High())
	round := tip.Round.Next()
	if round.Term < v.Term() {
		round = wire.Round{Term: v.Term()}
	}
	b := v.Add(tip, round, entries...)
	v.Certify(b)
	v.Progressed()
	return b
}

// hear has the coordinator speak at every gap for a time.
func (v *voter) hear(d, gap time.Duration) {
	for range d / gap {
		v.Run(gap)
		v.Heard(v.Coordinator())
	}
}

// complaints lists the seats that the voter has asked to take over since the last call.
func (v *voter) complaints() []int {
	_, seats := rostertest.Take[*wire.Complaint](v.Holder)
	return seats
}

func TestMoreThanFComplaintsEndATermAndASuperMajorityOpensTheNext(t *testing.T) {
	v := newVoter(t, 1)
	for _, seat := range []int{2, 3, 3, 4} {
		require.Zero(t, v.Term())
		signature := v.Keys.Signers[seat].Sign(v.Voter.ComplaintDigest(1))
		v.OnComplaint(v.ID(seat), seat, &wire.Complaint{Cohort: v.Cohort.ID, Term: 1, Signature: signature})
	}
	require.True(t, v.Leads())
	timeOut := func(seat int, high *wire.Cert) bool {
		signature := v.Keys.Signers[seat].Sign(v.Voter.TimeoutDigest(1, safety.RoundOf(high)))
		require.True(t, v.CountTimeout(seat, &wire.Timeout{End: wire.TermEnd{Term: 1}, High: high, Signature: signature}))
		v.Open()
		return v.IsOpen()
	}
	for seat := range 4 {
		require.False(t, timeOut(seat, nil))
	}
	require.False(t, timeOut(4, v.Keys.Certs(2)[2]), "its block is not here")
	require.True(t, timeOut(5, nil))
}

func TestABusyArcsSilentCoordinatorIsSoonComplainedOf(t *testing.T) {
	v := newVoter(t, 3)
	v.hear(5*time.Second, 20*time.Millisecond)
	v.Run(300 * time.Millisecond)
	require.Empty(t, v.complaints())
	v.Run(20 * time.Millisecond)
	require.Equal(t, []int{1}, v.complaints())
}

func TestInAnUpheavalASilentCoordinatorGetsASecondMore(t *testing.T) {
	v := newVoter(t, 3)
	v.upheaval = true
	v.hear(5*time.Second, 20*time.Millisecond)
	v.Run(1300 * time.Millisecond)
	require.Empty(t, v.complaints())
	v.Run(20 * time.Millisecond)
	require.Equal(t, []int{1}, v.complaints())
}

func TestAQuietArcsSilenceCountsFromWhenItIsGivenWork(t *testing.T) {
	v := newVoter(t, 3)
	v.Run(time.Minute)
	require.Empty(t, v.Sent)
	v.Expect()
	v.Run(320 * time.Millisecond)
	require.Equal(t, []int{1}, v.complaints())
}

func TestACoordinatorThatDiesAsItBeginsALongMessageIsSoonComplainedOf(t *testing.T) {
	v := newVoter(t, 3)
	v.hear(5*time.Second, 20*time.Millisecond)
	v.OnHeartbeat(v.ID(0), &wire.Heartbeat{Long: 20 << 10})
	v.Run(550 * time.Millisecond)
	require.Equal(t, []int{1}, v.complaints())
}

func TestSilenceIsNoFaultInACoordinatorThatIs(t *testing.T) {
	for name, history := range map[string]func(v *voter){
		"idle": func(v *voter) {
			v.hear(5*time.Second, 20*time.Millisecond)
			v.hear(250*time.Millisecond, 250*time.Millisecond) // it answers the question
			v.hear(time.Minute, 300*time.Millisecond)
		},
		"new": func(v *voter) { v.hear(time.Second, 10*time.Millisecond) },
		"sending a long message": func(v *voter) {
			v.hear(5*time.Second, 20*time.Millisecond)
			v.OnHeartbeat(v.ID(0), &wire.Heartbeat{Long: 64 << 10})
		},
		"spreading a parcel": func(v *voter) {
			v.hear(5*time.Second, 20*time.Millisecond)
			v.Spreading(v.ID(0), 1<<20)
		},
		"known to be slow": func(v *voter) {
			v.hear(time.Second, 10*time.Millisecond)
			v.hear(600*time.Millisecond, 600*time.Millisecond)
			v.hear(2*time.Second, 10*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := newVoter(t, 3)
			history(v)
			v.Run(550 * time.Millisecond)
			require.Empty(t, v.complaints())
		})
	}
}

func TestOtherBlocksExcuseAnEntryOnlyForAWhile(t *testing.T) {
	v := newVoter(t, 3)
	since := v.Host.Elapsed()
	v.Run(time.Second)
	require.Equal(t, time.Second, v.Waited(since))
	v.Run(3 * time.Second)
	v.certify()
	require.Equal(t, time.Second, v.Waited(since))
}

func TestEntriesThatAVoterSignedMustBeCommitted(t *testing.T) {
	v := newVoter(t, 3)
	first := v.certify(v.Put(1, 10))
	v.Voted(first)
	v.Voted(v.certify(v.Put(2, 10)))
	v.Committed(first.Height)
	v.Run(3 * timeout)
	require.Empty(t, v.complaints())
	v.Run(timeout + timeout/2)
	require.Equal(t, []int{1}, v.complaints())
}

func TestACoordinatorThatCrawlsIsDeposedAndThenPassedOver(t *testing.T) {
	v := newVoter(t, 3)
	turns := func(count int, took time.Duration) []int {
		for range count {
			b := v.certify(v.Put(1, 10))
			v.Voted(b)
			v.Run(took)
			v.Committed(b.Height)
		}
		v.Run(0)
		return v.complaints()
	}
	require.Empty(t, turns(20, 3*rostertest.RTT))
	require.Empty(t, turns(5, 500*time.Millisecond))
	require.Equal(t, []int{1}, turns(1, 500*time.Millisecond))

	v.OnTermEnd(v.ID(6), v.Keys.End(6))
	v.certify()
	v.OnPass(v.ID(6), &wire.Pass{Term: 7})
	require.Empty(t, v.complaints())
	v.Complain()
	v.Run(0)
	require.Equal(t, []int{1}, v.complaints(), "not seat 0, whose turn is next")
}

// A captured cohort can end its terms up to the last, and be barred for it.
func TestAVoterThatShunsEverySuccessorGetsPastTheLastTerm(t *testing.T) {
	for short := range uint64(20) {
		v := newVoter(t, 3)
		asked := 0
		v.Self = wire.Key{1} // as if it only dialled out, and so had no turn
		v.Barred = func(wire.Key) bool {
			asked++
			require.Less(t, asked, 1000, "it goes round for ever, %d terms before the last", short)
			return true
		}
		v.OnTermEnd(v.ID(0), v.Keys.End(math.MaxUint64-short))
		v.Complain()
		v.Run(0)
		require.NotZero(t, asked)
	}
}

func TestOpeningATermDoesNotCountAgainstAnEntry(t *testing.T) {
	v := newVoter(t, 3)
	v.OnTermEnd(v.ID(1), v.Keys.End(1))
	since := v.Host.Elapsed()
	v.Run(timeout + timeout/2)
	require.Equal(t, timeout/2, v.Waited(since))
}
