package liars_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Peers do not keep contacts on the disk, so after the ring restarts they have none for a voter that did not.
// An app, or a peer, sends each voter another address for it every second.
func TestAnAppsHintsDoNotKeepADeadVoterSeated(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		addresses int
		byPeer    bool
	}{"control, one address": {1, false}, "two addresses in turn": {2, false}, "from a peer": {2, true}} {
		t.Run(name, func(t *testing.T) {
			w := servers(t, 60)
			w.round()
			w.Run(time.Minute)
			cohort, rogue := w.Voters(0), w.NewApp("rogue")
			dead := cohort[5]
			dead.PowerOff()
			for _, p := range w.Peers {
				if p != dead {
					p.Restart()
				}
			}
			for i := range c.addresses { // where nothing answers, as behind a firewall
				w.World.Add(sim.HostConfig{Name: "hole", Addr: fmt.Sprint("hole:", i), Grant: &rogue.File.Grant}).PowerOff()
			}
			turn, teller := 0, rogue.Process()
			if c.byPeer {
				teller = w.nearest(ring.Arc{})[59].Process()
			}
			var hint func()
			hint = func() {
				turn++
				for _, p := range cohort {
					teller.SendBulk(p.Addr(), &wire.Located{
						Lineage: &wire.Lineage{Cohort: w.Genesis.Founding.Cohorts[0]},
						Hints:   []wire.Hint{{ID: dead.ID(), Addr: fmt.Sprint("hole:", turn%c.addresses)}},
					})
				}
				teller.After(time.Second, hint)
			}
			hint()
			w.expectPromptHandoff()
		})
	}
}

// One peer repeats the signed contacts of 20 phones that left the ring long ago.
func TestOldContactsDoNotPassForAWideLoss(t *testing.T) {
	t.Parallel()
	for name, ghosts := range map[string]int{"control": 0, "twenty": 20} {
		t.Run(name, func(t *testing.T) {
			w := servers(t, 60)
			living := slices.Clone(w.Peers)
			liar, news := w.nearest(ring.Arc{})[59], &wire.News{}
			for range ghosts {
				gone := w.Add(simring.PeerConfig{NAT: true})
				news.Contacts = append(news.Contacts, overlay.SignContact(liar.Trust, gone.Signer, wire.Contact{Card: gone.Card, Seq: 1, Rules: lineage.Rules}))
			}
			w.Run(time.Minute)
			for _, p := range living {
				liar.Process().Send(p.Addr(), news)
			}
			w.Run(5 * time.Minute)
			size, dead := w.Coordinator(0).Node.Status().SizeEstimate, w.Standbys(0)
			for _, p := range dead {
				w.Run(time.Minute)
				p.Kill()
			}
			w.Run(30 * time.Minute)
			warned := 0
			for _, p := range living {
				if p.Up() && strings.Contains(fmt.Sprint(p.Node.Status().Warnings), "out of reach") {
					warned++
				}
			}
			kept := slices.DeleteFunc(w.Standbys(0), func(p *simring.Peer) bool { return p.Up() })
			t.Logf("after 5 minutes the ring of 60 was taken for %v", size)
			t.Logf("40 minutes after one message each, %d of 53 peers take the ring for cut, and %d of 7 dead standbys have not been replaced", warned, len(kept))
			require.Zero(t, len(kept))
			require.Zero(t, warned)
			require.EqualValues(t, 60, size)
		})
	}
}

// Of a newcomer's joining addresses, one is a liar's, and that answers first. It names three
// lots of peers that it has made up, and as many that have left the ring.
func TestOneLyingJoiningAddressDoesNotKeepANewcomerOut(t *testing.T) {
	t.Parallel()
	for name, hints := range map[string]int{"control": 1, "256 hints each": 256} {
		t.Run(name, func(t *testing.T) {
			w := servers(t, 60)
			newcomer := w.addNear()
			liar := w.Peer(w.Genesis.Hints(newcomer.String())[0].ID)
			liar.SetLink(sim.Link{RTT: 10 * time.Millisecond})
			var gone []*wire.Contact
			for range 3 * hints {
				p := w.Add(simring.PeerConfig{})
				gone = append(gone, overlay.SignContact(liar.Trust, p.Signer, wire.Contact{Card: p.Card, Addr: "nowhere:1", Seq: 1, Rules: lineage.Rules}))
			}
			fill := func() {
				for batch := range byte(3) {
					located := &wire.Located{Lineage: &wire.Lineage{Cohort: w.Genesis.Founding.Cohorts[0]}}
					for i := range hints {
						located.Hints = append(located.Hints, wire.Hint{ID: wire.Key{1, batch, byte(i)}, Addr: "nowhere:1"})
					}
					liar.Process().Send(host.Addr{ID: newcomer.ID()}, located)
				}
				for contacts := range slices.Chunk(gone, 32) {
					liar.Process().Send(host.Addr{ID: newcomer.ID()}, &wire.News{Contacts: contacts})
				}
			}
			doors := map[*sim.Host]bool{}
			w.Filter(func(from, to *sim.Host, m wire.Message) bool {
				find, knocks := m.(*wire.Find)
				if knocks && from == newcomer.Host && to == liar.Host {
					liar.Process().Send(host.Addr{ID: newcomer.ID()}, &wire.Found{Salt: find.Salt, Contacts: gone[:min(len(gone), 48)]})
				}
				if knocks && from == newcomer.Host && !doors[to] {
					doors[to] = true
					if to == liar.Host {
						repeatEvery(liar, 2*time.Minute, fill)
					}
				}
				return from != newcomer.Host || to != liar.Host
			})
			newcomer.Restart()
			w.Run(30 * time.Minute)
			status := newcomer.Node.Status()
			t.Logf("it asked %d honest peers; after 30 minutes it holds %d arcs, its size estimate is %v, and its warnings are %q",
				len(doors)-1, len(status.Arcs), status.SizeEstimate, status.Warnings)
			require.Equal(t, 1, w.seated([]*simring.Peer{newcomer}))
		})
	}
}
