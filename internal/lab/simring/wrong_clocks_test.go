package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// fourVoters is an arc that has taken a write. The peers beyond four stand by.
func fourVoters(t *testing.T, peers int) *honestRing {
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(peers), Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 1000}})
	require.NoError(t, w.app.Put("k", "first"))
	return w
}

// pass lets some time go by, with a write every five seconds or with none.
func (w *honestRing) pass(span time.Duration, busy bool) {
	for end := w.Elapsed() + span; w.Elapsed() < end; w.Run(5 * time.Second) {
		if busy {
			require.NoError(w.t, w.app.Put("k", "again"))
		}
	}
}

func (w *honestRing) followers() []*simring.Peer {
	return slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return p == w.Coordinator(0) })
}

// shownDown lists the voters that the stewards' health would count as down.
func (w *honestRing) shownDown() (ids []string) {
	w.app.Client.Inspect(0, time.Second, func(found client.Inspection, _ error) {
		for _, voter := range found.Voters {
			if voter.Down {
				ids = append(ids, voter.ID)
			}
		}
	})
	w.Run(2 * time.Second)
	return ids
}

const littleSlow = -2 * time.Minute

func eachWrongClock(t *testing.T, test func(t *testing.T, by time.Duration, busy bool)) {
	for _, by := range []time.Duration{time.Hour, 10 * time.Minute, littleSlow, -time.Hour} {
		for _, busy := range []bool{true, false} {
			t.Run(fmt.Sprintf("%v,busy=%v", by, busy), func(t *testing.T) {
				t.Parallel()
				test(t, by, busy)
			})
		}
	}
}

func TestAVoterWithAWrongClockIsRelieved(t *testing.T) {
	t.Parallel()
	eachWrongClock(t, func(t *testing.T, by time.Duration, busy bool) {
		if by == littleSlow && openbug.Fails(t, "PC24", "should not contain") {
			return
		}
		w := fourVoters(t, 6)
		wrong, victim := w.followers()[0], w.followers()[1]
		wrong.StepClock(by)
		w.pass(time.Minute, busy)
		require.NotContains(t, indices(w.Voters(0)), wrong.Index())
		require.Contains(t, fmt.Sprint(wrong.Node.Status().Warnings), "clock")
		victim.Kill()
		w.pass(time.Minute, true)
	})
}

func TestNewcomersWithWrongClocksGetNoSeats(t *testing.T) {
	t.Parallel()
	eachWrongClock(t, func(t *testing.T, by time.Duration, busy bool) {
		if by == littleSlow && openbug.Fails(t, "PC26", "the seats have changed hands") {
			return
		}
		w := fourVoters(t, 4)
		founders := indices(w.Voters(0))
		var newcomers []*simring.Peer
		for range 2 {
			p := w.admitNear(ring.Arc{}, simring.PeerConfig{ClockOffset: by})
			p.Restart()
			newcomers = append(newcomers, p)
		}
		w.pass(3*time.Minute, busy)
		require.Equal(t, founders, indices(w.Voters(0)), "the seats have changed hands")
		require.Zero(t, w.Arc(0).Epoch, "they have had no place meanwhile")
		for _, p := range newcomers {
			require.Contains(t, fmt.Sprint(p.Node.Status().Warnings), "clock")
			p.StepClock(-by)
		}
		w.pass(10*time.Minute, true)
		for _, p := range newcomers {
			require.Empty(t, p.Node.Status().Warnings)
			require.NotNil(t, p.Holding(0), "with a right clock it is welcome")
		}
	})
}

func TestACoordinatorWithAWrongClockLosesOnlyItsOwnSeat(t *testing.T) {
	t.Parallel()
	eachWrongClock(t, func(t *testing.T, by time.Duration, busy bool) {
		if by == littleSlow && openbug.Fails(t, "PC24", "should not contain") {
			return
		}
		w := fourVoters(t, 6)
		wrong, others := w.Coordinator(0), w.followers()
		wrong.StepClock(by)
		w.pass(90*time.Second, busy)
		require.NotContains(t, indices(w.Voters(0)), wrong.Index())
		require.Subset(t, indices(w.Voters(0)), indices(others))
		for _, p := range others {
			require.Empty(t, p.Node.Status().Warnings)
		}
	})
}

func TestClocksThatMoveTogetherCostNoSeat(t *testing.T) {
	t.Parallel()
	eachWrongClock(t, func(t *testing.T, by time.Duration, busy bool) {
		w := fourVoters(t, 6)
		for _, p := range w.Peers {
			p.StepClock(by)
			w.Run(time.Second)
		}
		w.pass(3*time.Minute, busy)
		require.Zero(t, w.Arc(0).Epoch)
		for _, p := range w.Peers {
			require.Empty(t, p.Node.Status().Warnings)
		}
	})
}

func TestAVoterThatStartsWithAWrongClockIsRelieved(t *testing.T) {
	t.Parallel()
	eachWrongClock(t, func(t *testing.T, by time.Duration, busy bool) {
		if by == littleSlow && openbug.Fails(t, "PC24", "should not contain") {
			return
		}
		w := fourVoters(t, 6)
		wrong := w.followers()[0]
		wrong.StepClock(by)
		wrong.Restart()
		w.pass(time.Minute, busy)
		require.NotContains(t, indices(w.Voters(0)), wrong.Index())
	})
}

func TestAVoterWithAWrongClockAndNoReliefWarnsUntilItIsPutRight(t *testing.T) {
	t.Parallel()
	w := fourVoters(t, 4)
	wrong, victim := w.followers()[0], w.followers()[1]
	wrong.StepClock(time.Hour)
	w.pass(time.Minute, true)
	require.Contains(t, wrong.Node.Status().WrongClock, "clock is 1h0m0s ahead of those of 3 voters")
	require.Equal(t, []string{wrong.ID().String()}, w.shownDown())
	victim.Kill()
	w.Run(time.Minute)
	require.Contains(t, wrong.Node.Status().WrongClock, "of 2 voters")
	wrong.StepClock(-time.Hour)
	w.Run(30 * time.Second)
	require.Empty(t, wrong.Node.Status().WrongClock)
	w.pass(time.Minute, true)
	require.Equal(t, []string{victim.ID().String()}, w.shownDown())
}

func TestStandbysReplaceDeadVotersWhoseClocksAreAllALittleFast(t *testing.T) {
	t.Parallel()
	replaceFastVoters(t, 45*time.Second)
}

func TestStandbysReplaceDeadVotersWhoseClocksAreAllFarOut(t *testing.T) {
	if openbug.Fails(t, "FN3", "has no super-majority") {
		return
	}
	replaceFastVoters(t, 10*time.Minute)
}

func replaceFastVoters(t *testing.T, by time.Duration) {
	w := fourVoters(t, 6)
	voters := w.Voters(0)
	for _, p := range voters {
		p.StepClock(by)
	}
	w.pass(time.Minute, true)
	for _, p := range voters[:2] {
		p.Kill()
		w.Run(90 * time.Second)
	}
	require.NoError(t, w.app.Put("k", "last"))
}

func TestAVoterWhoseClockIsPutRightVotesAgain(t *testing.T) {
	if openbug.Fails(t, "CK5", "the voters once the clock is right") {
		return
	}
	const year = 365 * 24 * time.Hour
	w := fourVoters(t, 6)
	nearest, wrong := indices(w.Voters(0)), w.followers()[0]
	wrong.StepClock(-year)
	w.pass(time.Minute, true)
	wrong.StepClock(year)
	w.pass(time.Minute, true)
	require.ElementsMatch(t, nearest, indices(w.Voters(0)), "the voters once the clock is right")
}
