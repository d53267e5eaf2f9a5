package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// downlink queues the pieces of copies, since the simulator itself limits only uplinks.
type downlink struct {
	host.Machine
	host           host.Host
	bytesPerSecond float64
	freeAt         time.Duration
}

func (d *downlink) timeFor(bytes uint64) time.Duration {
	return time.Duration(float64(bytes) / d.bytesPerSecond * float64(time.Second))
}

func (d *downlink) Receive(from host.Sender, m wire.Message) {
	if _, isPiece := m.(*wire.CopyPiece); !isPiece {
		d.Machine.Receive(from, m)
		return
	}
	now := d.host.Elapsed()
	d.freeAt = max(d.freeAt, now) + d.timeFor(uint64(m.Msgsize()))
	d.host.After(d.freeAt-now, func() { d.Machine.Receive(from, m) })
}

// The time runs from the newcomer's start, while writes go on and the holders have home uplinks.
func TestANewcomerCatchesUpInTwiceWhatItsLinkNeeds(t *testing.T) {
	for _, mbit := range []float64{1, 4, 20} {
		t.Run(fmt.Sprint(mbit, "Mbit"), func(t *testing.T) {
			home := sim.Link{RTT: 80 * time.Millisecond, Loss: 0.01, UpBytesPerSecond: 10e6 / 8}
			s := newShop(t, 1, slices.Repeat([]simring.PeerConfig{{Link: home}}, voters))
			for i := range 100 + 10*int(mbit) {
				require.NoError(t, s.app.Put(fmt.Sprint("large", i), string(make([]byte, 100_000))))
			}
			link := &downlink{bytesPerSecond: mbit * 1e6 / 8}
			bytes, began := s.Arc(0).Bytes, s.Elapsed()
			p := s.Join(simring.PeerConfig{NAT: true, Wrap: func(_ *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
				link.host, link.Machine = h, build(h)
				return link
			}})
			for held := p.Holding(0); held == nil || !held.Current; held = p.Holding(0) {
				require.NoError(t, s.put())
				require.Less(t, s.Elapsed()-began, 2*link.timeFor(bytes))
			}
			t.Logf("%d bytes need %v, and took %v and %d bytes", bytes, link.timeFor(bytes), s.Elapsed()-began, p.Node.Status().HandoffBytesIn)
			require.True(t, s.Await(time.Minute, func() bool { return slices.Contains(slices.Concat(s.Voters(0), s.Standbys(0)), p) }))
		})
	}
}

// Failure case 4. In the end every super-majority needs the peer that was cut off.
func TestAPeerWithNoNetworkForAnHourRegainsItsSeatUnaided(t *testing.T) {
	s := newShop(t, 1, simring.Servers(11))
	s.fill(10)
	p := s.Voters(0)[2]
	heal := s.Partition(p.Host)
	s.Run(time.Hour)
	s.fill(10)
	require.NotContains(t, slices.Concat(s.Voters(0), s.Standbys(0)), p)

	heal()
	require.True(t, s.Await(time.Minute, func() bool { return slices.Contains(s.Voters(0), p) }))
	s.Run(5 * time.Second)
	for _, other := range s.Voters(0)[voters-2:] {
		other.Kill()
	}
	s.requireNothingLost()
}

// The voter is out of reach only until the change that drops it has been agreed.
func TestAPeerThatIsDroppedAsItReturnsIsRecalledWithoutACopy(t *testing.T) {
	s := newShop(t, 1, simring.Servers(11))
	s.fill(10)
	p := s.Voters(0)[2]
	heal := s.Partition(p.Host)
	require.True(t, s.Await(5*time.Minute, func() bool { return !slices.Contains(slices.Concat(s.Voters(0), s.Standbys(0)), p) }))
	heal()
	require.True(t, s.Await(time.Minute, func() bool { return slices.Contains(s.Voters(0), p) }))
	require.Zero(t, p.Node.Status().HandoffBytesIn)
	s.Run(3 * time.Minute)
	for _, other := range s.Peers {
		if !slices.Contains(slices.Concat(s.Voters(0), s.Standbys(0)), other) {
			require.Empty(t, other.Node.Status().Arcs)
		}
	}
}
