package pacemaker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestJitterDoesNotHalveAFastLinesRate(t *testing.T) {
	for _, rate := range []float64{dsl, cable, 12.5e6} {
		l := &line{voter: newVoter(t, 3), bytesPerSecond: rate, jitter: 3 * time.Millisecond}
		l.OnRoomAsk(l.ID(0), &wire.RoomAsk{BytesPerSecond: dsl})
		l.send(2*time.Second, 0)
		answers, _ := rostertest.Take[*wire.RoomAnswer](l.Holder)
		require.InEpsilon(t, rate, answers[0].Spare, 0.2)
	}
}

// pacedLine has UDP and no queue, and sends at a cable's pace.
type pacedLine struct{ host.Line }

func (pacedLine) LacksUDP() bool          { return false }
func (pacedLine) Backlog() time.Duration  { return 0 }
func (pacedLine) Pace() float64           { return cable }
func (pacedLine) Queueing() time.Duration { return 0 }
func (pacedLine) Loss() float64           { return 0 }
func (pacedLine) Hope() float64           { return cable }

func TestAMeasureThatThePacerRefutesKeepsNoRole(t *testing.T) {
	l := &line{voter: newVoter(t, 0), bytesPerSecond: 1e9, willing: []int{2}}
	l.machine.Uplink.Line = queueingLine{}
	require.Equal(t, 2, l.send(5*time.Second, cable/2))
	require.InEpsilon(t, 1.75*cable, l.asks[0].BytesPerSecond, 0.1)
}

// queueingLine holds messages up, as a cable that is half full does.
type queueingLine struct{ pacedLine }

func (queueingLine) Queueing() time.Duration { return 20 * time.Millisecond }

// Stalls anywhere make a measure read low, and the pacer too.
func TestALineThatHasReadAsFibreIsNotLeftWhileItHoldsNothingUp(t *testing.T) {
	l := &line{voter: newVoter(t, 0), bytesPerSecond: 1e9, willing: []int{2}}
	l.machine.Uplink.Line = pacedLine{}
	require.Equal(t, -1, l.send(time.Minute, cable/2))
	require.Empty(t, l.asks)
}

func TestALoadThatAnUplinkCannotCarryIsNotTakenForItsRate(t *testing.T) {
	l := &line{voter: newVoter(t, 0), bytesPerSecond: cable}
	l.machine.Uplink.Line = pacedLine{}
	l.send(5*time.Second, 3*cable)
	require.InEpsilon(t, 1.75*cable, l.asks[0].BytesPerSecond, 0.1)
}

func TestACoordinatorAsksAgainOnceItsLoadHasOutgrownTheAnswers(t *testing.T) {
	l := &line{voter: newVoter(t, 0), bytesPerSecond: cable}
	require.Equal(t, -1, l.send(4*time.Second, 1e6))
	require.NotEmpty(t, l.asks)
	l.willing = []int{2}
	require.Equal(t, -1, l.send(3*time.Second, 1.5e6))
	require.Equal(t, 2, l.send(3*time.Second, 3e6), "the voter to which the role goes")
}

// localLine is that of a peer whose fellows are on its own network.
type localLine struct{ pacedLine }

func (localLine) Pace() float64 { return host.LocalRate }
func (localLine) Hope() float64 { return host.LocalRate }

// Probes there read only how busy each machine was, so every arc's role used to go to the one whose probe was luckiest.
func TestRolesOnALocalNetworkDoNotFollowProbes(t *testing.T) {
	l := &line{voter: newVoter(t, 0), bytesPerSecond: 6e6, willing: []int{2}}
	l.machine.Uplink.Line = localLine{}
	require.Equal(t, -1, l.send(10*time.Second, 15e6))
	require.Zero(t, l.probes)
}

func TestAVoterOnALocalNetworkAgreesToOneHeavyArcAtATime(t *testing.T) {
	l := &line{voter: newVoter(t, 3), bytesPerSecond: cable}
	l.machine.Uplink.Line = localLine{}
	agrees := func(cohort byte, load uint64) bool {
		l.OnRoomAsk(l.ID(0), &wire.RoomAsk{Cohort: wire.Hash{cohort}, Load: load, BytesPerSecond: load, LateMicros: 1000})
		answers, _ := rostertest.Take[*wire.RoomAnswer](l.Holder)
		return answers[0].Yes
	}
	require.True(t, agrees(1, 30e6))
	require.False(t, agrees(2, 30e6))
	require.True(t, agrees(2, 30e3), "a light one")
	l.Run(5 * time.Second)
	require.True(t, agrees(2, 30e6))
}
