package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const rulesOfVersion04 = 6

// oldStandby is what others see of a standby of version 0.4. Its contact names that release's rules. Once its
// arc has newer ones it only keeps in touch and says that it has not halted: it never says that it has no copy.
type oldStandby struct {
	host.Host
	peer  *simring.Peer
	isOld func(*simring.Peer) (old, outgrown bool)
}

func (h oldStandby) Send(to host.Addr, m wire.Message) {
	old, outgrown := h.isOld(h.peer)
	if !old {
		h.Host.Send(to, m)
		return
	}
	switch m := m.(type) {
	case *wire.Ping:
		ping := *m
		ping.Contact = h.aged(m.Contact)
		h.Host.Send(to, &ping)
	case *wire.Found:
		found := *m
		found.Contacts = h.allAged(m.Contacts)
		h.Host.Send(to, &found)
	case *wire.News:
		news := *m
		news.Contacts = h.allAged(m.Contacts)
		h.Host.Send(to, &news)
	case *wire.Find, *wire.Inquiry, *wire.Finding, *wire.NotHalted:
		h.Host.Send(to, m)
	default:
		if !outgrown {
			h.Host.Send(to, m)
		}
	}
}

func (h oldStandby) aged(c *wire.Contact) *wire.Contact {
	if c == nil || c.Card.Key != h.peer.ID() {
		return c
	}
	aged := *c
	aged.Rules = rulesOfVersion04
	return overlay.SignContact(h.peer.Trust, h.peer.Signer, aged)
}

func (h oldStandby) allAged(contacts []*wire.Contact) []*wire.Contact {
	contacts = slices.Clone(contacts)
	for i, c := range contacts {
		contacts[i] = h.aged(c)
	}
	return contacts
}

// rebootAfterTheRulesRise reboots the four voters of an arc that has just left the rules of version 0.4. Its standby runs on.
func rebootAfterTheRulesRise(t *testing.T, standbyIsOld bool) {
	var standby *simring.Peer
	var risen bool
	isOld := func(p *simring.Peer) (old, outgrown bool) {
		return standbyIsOld && (p == standby || standby == nil), risen
	}
	peers := simring.Servers(5)
	for i := range peers {
		peers[i].Wrap = func(p *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
			return build(oldStandby{h, p, isOld})
		}
	}
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Rules: rulesOfVersion04,
		Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 64},
	})
	w.Run(time.Millisecond)
	standby = w.Standbys(w.app.Position("k"))[0]
	voters := w.voters("k")
	restartAll(voters) // and so upgrade them
	w.put("k", "saved")
	risen = w.Await(5*time.Minute, func() bool { return voters[0].Node.Status().Arcs[0].Rules > rulesOfVersion04 })
	require.True(t, risen, "set-up")
	w.Run(2 * time.Minute)
	w.expect("k", "saved")

	cutPower(voters)
	restartAll(voters)
	w.Run(time.Minute)
	got, err := w.app.Get("k")
	require.NoError(t, err, "every peer runs, and a voter warns: %q", voters[0].Node.Status().Warnings)
	require.Equal(t, "saved", string(got.Value))
}

func TestAnArcServesAfterItsVotersRebootBesideAnUpgradedStandby(t *testing.T) {
	t.Parallel()
	rebootAfterTheRulesRise(t, false)
}

func TestAnArcServesAfterItsVotersRebootBesideAStandbyThatLacksItsRules(t *testing.T) {
	t.Parallel()
	rebootAfterTheRulesRise(t, true)
}

// Both standbys die just before the upgrade, which in so small a ring is much of it.
func TestRulesRiseSoonAfterTheVotersHaveThemThoughTheStandbysAreDead(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FO3") {
		return
	}
	upgraded := false
	peers := simring.Servers(6)
	for i := range peers {
		peers[i].Wrap = func(p *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
			return build(oldStandby{h, p, func(*simring.Peer) (old, outgrown bool) { return !upgraded, false }})
		}
	}
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1, Rules: rulesOfVersion04,
		Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 64},
	})
	w.Run(2 * time.Minute)
	voters := w.voters("k")
	killAll(w.Standbys(w.app.Position("k")))
	upgraded = true
	for _, voter := range voters {
		voter.Restart()
		w.Run(5 * time.Second)
	}
	require.True(t, w.Await(2*time.Minute, func() bool { return voters[0].Node.Status().Arcs[0].Rules > rulesOfVersion04 }))
}
