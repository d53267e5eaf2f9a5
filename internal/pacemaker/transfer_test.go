package pacemaker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// line is a voter's uplink, and the other voters as far as they answer questions about room.
type line struct {
	*voter
	bytesPerSecond float64
	// jitter is how much later than one packet the last of many arrives.
	jitter time.Duration
	// willing is the seats that say yes. asks and probes count what the voter has sent.
	willing []int
	asks    []*wire.RoomAsk
	probes  int
}

// send has the voter send so many bytes a second for a time, and gives the seat that it passed the role to, or -1.
func (l *line) send(d time.Duration, load int) (heir int) {
	const tick = 10 * time.Millisecond
	for range d / tick {
		if load > 0 {
			l.Send(l.ID(6), &wire.ParcelPiece{Data: make([]byte, load/int(time.Second/tick))})
			l.Working()
		}
		l.Run(tick)
		probes, seats := rostertest.Take[*wire.UplinkProbe](l.Holder)
		queued := 0
		for i, probe := range probes {
			queued, l.probes = queued+len(probe.Padding), l.probes+1
			late := l.jitter * time.Duration(min(len(probe.Padding), 1))
			l.Host.After(rostertest.RTT+late+time.Duration(float64(queued)/l.bytesPerSecond*1e9), func() {
				l.machine.Uplink.OnProbe(host.Addr{ID: l.ID(seats[i])}, &wire.UplinkProbe{Burst: probe.Burst, Echo: true})
			})
		}
		asks, asked := rostertest.Take[*wire.RoomAsk](l.Holder)
		l.asks = append(l.asks, asks...)
		for _, seat := range slices.Backward(asked) {
			l.OnRoomAnswer(seat, &wire.RoomAnswer{Yes: slices.Contains(l.willing, seat)})
		}
		if passes, _ := rostertest.Take[*wire.Pass](l.Holder); len(passes) > 0 {
			return l.Cohort.Seat(l.Cohort.Coordinator(passes[0].Term))
		}
	}
	return -1
}

const dsl, cable = 1.25e6, 3.75e6

func TestACoordinatorWithoutRoomPassesToTheNearestThatHasMore(t *testing.T) {
	l := &line{voter: newVoter(t, 0), bytesPerSecond: dsl, willing: []int{2, 5}}
	require.Equal(t, -1, l.send(time.Minute, 100e3))
	require.Zero(t, l.probes, "a quiet arc measures nothing")
	require.Equal(t, 2, l.send(5*time.Second, 600e3))
	require.InEpsilon(t, 1.75*dsl, l.asks[0].BytesPerSecond, 0.1)
}

func TestTheRoleStaysWhereThereIsRoomOrNobodyHasMore(t *testing.T) {
	roomy := &line{voter: newVoter(t, 0), bytesPerSecond: cable, willing: []int{2}}
	require.Equal(t, -1, roomy.send(time.Minute, 600e3))
	best := &line{voter: newVoter(t, 0), bytesPerSecond: cable}
	require.Equal(t, -1, best.send(time.Minute, 2e6))
	require.NotEmpty(t, best.asks)
}

func TestASlowLineIsNotBuriedInProbes(t *testing.T) {
	l := &line{voter: newVoter(t, 0), bytesPerSecond: 30e3}
	l.send(10*time.Second, 600e3)
	require.Equal(t, 4*6, l.probes, "three bare bursts and one padded, to six others")
}

func TestAVoterSaysYesOnlyToWhatItHasMeasured(t *testing.T) {
	l := &line{voter: newVoter(t, 3), bytesPerSecond: cable}
	answer := func(bytesPerSecond uint64, late time.Duration) bool {
		l.OnRoomAsk(l.ID(0), &wire.RoomAsk{BytesPerSecond: bytesPerSecond, LateMicros: uint32(late.Microseconds())})
		l.send(2*time.Second, 0)
		answers, _ := rostertest.Take[*wire.RoomAnswer](l.Holder)
		require.Len(t, answers, 1)
		return answers[0].Yes
	}
	require.True(t, answer(3e6, 0))
	require.False(t, answer(5e6, 0))
	l.late = 5 * time.Millisecond
	require.False(t, answer(0, 4*time.Millisecond))
}

func TestTheRoleGoesBackOnlyToANearerVoterWithPlentyOfRoom(t *testing.T) {
	l := &line{voter: newVoter(t, 3), bytesPerSecond: cable, willing: []int{1, 5}}
	l.OnTermEnd(l.ID(0), l.Keys.End(3))
	for seat := range l.Cohort.Quorum() {
		l.CountTimeout(seat, &wire.Timeout{End: wire.TermEnd{Term: 3}, Signature: l.Keys.Signers[seat].Sign(l.Voter.TimeoutDigest(3, wire.Round{}))})
	}
	l.Open()
	l.certify()
	require.Equal(t, -1, l.send(5*time.Second, 600e3))
	require.Equal(t, -1, l.send(20*time.Second, 0), "one yes does not show that it is steady")
	require.Greater(t, l.asks[0].BytesPerSecond, uint64(cable), "the load that has just ended may come back")
	require.Equal(t, 1, l.send(30*time.Second, 0))
}

func TestAVoterThatLeadsAnotherArcOffersAShareOfItsUplink(t *testing.T) {
	const fibre = 8e6
	l := &line{voter: newVoter(t, 3), bytesPerSecond: fibre}
	answer := func(ownLoad int) bool {
		l.send(2*time.Second, ownLoad)
		l.OnRoomAsk(l.ID(0), &wire.RoomAsk{Load: 2 * cable, BytesPerSecond: 1.75 * cable})
		l.send(2*time.Second, ownLoad)
		answers, _ := rostertest.Take[*wire.RoomAnswer](l.Holder)
		return answers[0].Yes
	}
	require.True(t, answer(0))
	require.True(t, answer(1.55e6), "it has less than that to spare, but the arc would get more")
	require.False(t, answer(4e6))
}

func TestVotersShareALateCoordinatorsStrainForAWhile(t *testing.T) {
	l, v := &line{voter: newVoter(t, 0), bytesPerSecond: cable}, newVoter(t, 3)
	l.send(10*time.Second, 100e3)
	words, _ := rostertest.Take[*wire.Late](l.Holder)
	require.Empty(t, words, "a punctual one says nothing")
	l.late = 8 * time.Millisecond
	l.send(2*time.Second, 100e3)
	words, _ = rostertest.Take[*wire.Late](l.Holder)
	require.Len(t, words, len(l.Cohort.Voters)-1)

	v.OnLate(v.ID(1), words[0])
	require.Zero(t, v.machine.Strain(), "only the coordinator's word counts")
	v.OnLate(v.ID(0), words[0])
	require.Equal(t, l.late, v.machine.Strain())
	v.Run(20 * time.Second)
	require.Zero(t, v.machine.Strain())
	v.upheaval = true
	require.Equal(t, time.Second, v.machine.Strain())
}
