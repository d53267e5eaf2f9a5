package overlay_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (p *peer) contact() wire.Contact {
	self, _ := p.Peer(p.ID())
	return *self.Contact
}

func TestFalseReportsOfDeathCondemnNobodyAndCostLittle(t *testing.T) {
	t.Parallel()
	w, coordinator := cohort(t)
	liar := w.anyBut(true, coordinator)
	lie([]*peer{liar}, 1)
	slander := &wire.News{}
	for _, p := range w.peers {
		slander.Gone = append(slander.Gone, p.ID())
	}
	for i := range 600 {
		w.After(time.Duration(i)*100*time.Millisecond, func() {
			for _, p := range w.peers {
				liar.Process().Send(p.Host.Addr(), slander)
			}
		})
	}
	messages := w.upkeep(time.Minute).messages
	require.Zero(t, w.condemned())
	require.Less(t, messages-10, 15.0, "10 of them are the liar's own")
}

func TestOnlyItsOwnerCanChangeAContact(t *testing.T) {
	t.Parallel()
	w := found(t, 6)
	p := w.any(true)
	owner := w.anyBut(true, p)
	old := owner.contact()
	owner.Offer(0.5, false)
	w.Run(2 * time.Second)

	changed := func(signer identity.Signer, change func(*wire.Contact)) *wire.Contact {
		c := owner.contact()
		c.Seq, c.Addr = c.Seq+1, "false.test:1"
		change(&c)
		return overlay.SignContact(w.trust, signer, c)
	}
	for name, c := range map[string]*wire.Contact{
		"missing":          nil,
		"another's key":    changed(p.signer, func(*wire.Contact) {}),
		"chosen position":  changed(owner.signer, func(c *wire.Contact) { c.Card.Signature[0]++ }),
		"not a peer":       changed(owner.signer, func(c *wire.Contact) { c.Card.Role = wire.RoleApp }),
		"reach not number": changed(owner.signer, func(c *wire.Contact) { c.Reach = math.NaN() }),
		"endless address":  changed(owner.signer, func(c *wire.Contact) { c.Addr = string(make([]byte, 1000)) }),
	} {
		require.Error(t, p.Meet(c), name)
		owner.Process().Send(p.Host.Addr(), &wire.News{Contacts: []*wire.Contact{c}})
		owner.Process().Send(p.Host.Addr(), &wire.Ping{Contact: c})
	}
	require.NoError(t, p.Meet(&old))
	p.Hint(wire.Key{1}, wire.Hint{ID: owner.ID(), Addr: "false.test:1"})
	p.Hint(wire.Key{1}, wire.Hint{ID: wire.Key{9}, Addr: "hinted.test:1"})
	w.Run(2 * time.Second)

	known, _ := p.Peer(owner.ID())
	require.Equal(t, owner.contact(), *known.Contact)
	require.Equal(t, owner.addr(), p.Overlay.Addr(owner.ID()).Dial)
	require.Equal(t, "hinted.test:1", p.Overlay.Addr(wire.Key{9}).Dial)
}

func TestHintsAreBoundedAndLapse(t *testing.T) {
	t.Parallel()
	w := found(t, 4)
	p := w.any(true)
	hints := make([]wire.Hint, 5000)
	for i := range hints {
		hints[i] = wire.Hint{ID: wire.Key(w.NewSeed()), Addr: "hinted.test:1"}
	}
	honest := wire.Hint{ID: wire.Key{9}, Addr: "honest.test:1"}
	for i, hint := range hints {
		p.Hint(wire.Key{1}, hint)
		if i == len(hints)/2 {
			p.Hint(wire.Key{2}, honest)
		}
	}
	kept := slices.DeleteFunc(slices.Clone(hints), func(hint wire.Hint) bool { return p.Overlay.Addr(hint.ID).Dial == "" })
	require.Less(t, len(kept), 768)
	require.Equal(t, honest.Addr, p.Overlay.Addr(honest.ID).Dial, "a flood pushes out only its own hints")
	w.join(false, p.addr())
	w.agreeWithin(10 * time.Second)
	w.Run(6 * time.Minute)
	require.Empty(t, p.Overlay.Addr(hints[0].ID).Dial)
}

func TestJoiningAndSizeBearLiars(t *testing.T) {
	t.Parallel()
	for _, factor := range []float32{0.01, 1.25, 1e6, float32(math.NaN())} {
		t.Run(fmt.Sprint(factor), func(t *testing.T) { joinAmongLiars(t, 3+*seedOffset*1000, factor) })
	}
}

func joinAmongLiars(t *testing.T, seed uint64, factor float32) {
	w := newWorld(t, sim.Config{Seed: seed, Link: homeLink}, 160)
	// Each newcomer's first address leads to a liar. Nothing can help one that has no other.
	liars, door := w.draw(0.05), w.any(true)
	if !slices.Contains(liars, door) {
		liars = append(liars, door)
	}
	lie(liars, factor)
	for i := range 10 {
		w.join(i%2 == 0, door.addr(), w.honest().addr())
	}
	w.agreeWithin(30 * time.Second)
	w.Run(10 * time.Second)
	errs := w.sizeErrors()
	require.Less(t, errs[len(errs)*99/100], 0.1)
}

// tool is a card holder that is not a peer.
type tool struct{ told []wire.Message }

func (c *tool) Receive(_ host.Sender, m wire.Message) { c.told = append(c.told, m) }

func (*tool) LinkDown(wire.Key) {}

func TestACheckpointFromAnyCardHolderReachesEveryPeer(t *testing.T) {
	t.Parallel()
	w := found(t, 200)
	door := w.any(true)
	revoked := w.anyBut(true, door)
	lie(w.draw(0.05), 1)
	steward := &tool{}
	process := w.Add(sim.HostConfig{Grant: &wire.Grant{Card: wire.Card{Role: wire.RoleApp, Key: wire.Key{1}}}}).
		Spawn(func(host.Host) host.Machine { return steward })

	forged := w.charter(2)
	forged.Endorsements[0].Signature[0]++
	process.Send(door.Host.Addr(), &wire.Find{})
	process.Send(door.Host.Addr(), &wire.Checkpoints{Chain: []wire.SignedCharter{forged}})
	process.Send(door.Host.Addr(), &wire.Checkpoints{Chain: []wire.SignedCharter{w.charter(1, revoked.ID())}})
	t.Log(w.within(time.Minute, func() error {
		for _, p := range w.peers {
			if p != revoked && p.trust.Charter().Serial != 1 {
				return fmt.Errorf("%v lacks the checkpoint", p)
			}
		}
		return nil
	}))
	require.Empty(t, steward.told)
	w.Run(5 * time.Second)
	for _, p := range w.peers {
		known, _ := p.Peer(revoked.ID())
		require.True(t, p == revoked || !known.Live, "%v counts a revoked peer", p)
	}
}

// The member is far away and nobody answers a search, so hints are all that there is to go on.
func TestAFalseHintDoesNotKeepOutATrueOne(t *testing.T) {
	t.Parallel()
	w := found(t, 300)
	p, far := w.any(true), w.any(true)
	for p.Overlay.Addr(far.ID()).Dial != "" {
		far = w.any(true)
	}
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		_, found := m.(*wire.Found)
		return !found || to != p.Host
	})
	p.Watch(ring.Arc{}, []wire.Member{{ID: far.ID(), Position: far.position, Public: true}}, p.ID())
	p.Hint(wire.Key{1}, wire.Hint{ID: far.ID(), Addr: "false.test:1"})
	p.Hint(wire.Key{2}, far.hint())
	for i := 0; i < 30 && p.UpFor(far.ID()) == 0; i++ {
		p.Hint(wire.Key{1}, wire.Hint{ID: far.ID(), Addr: fmt.Sprint("false.test:", i)})
		w.Run(time.Second)
	}
	require.Positive(t, p.UpFor(far.ID()))
	require.Equal(t, far.addr(), p.Overlay.Addr(far.ID()).Dial)
}
