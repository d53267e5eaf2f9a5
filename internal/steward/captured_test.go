package steward_test

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// halves is a ring of two arcs with voters of their own.
type halves struct {
	*peertest.Ring
	// first has the voters of the first arc.
	first []steward.Member
	// lying, once set, is what those show a steward. They then name only each other to her.
	lying atomic.Pointer[identity.Trust]
	// trusts has each peer's own, by its place in Peers.
	trusts sync.Map
}

func startHalves(t *testing.T) *halves { return startArcs(t, 1) }

// startArcs divides each half further. The first arc's voters then have no vote in the second half.
func startArcs(t *testing.T, depth uint8) *halves {
	for {
		r := &halves{}
		r.Ring = peertest.Start(t, peertest.Config{Peers: 6 << depth, Depth: &depth, Tune: func(i int, o *peer.Options) {
			var self wire.Key
			o.Configure = func(c *node.Config) { self = c.Card.Key; r.trusts.Store(i, c.Trust) }
			o.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
				c := &colluder{Host: h, halves: r, self: &self}
				return colludingMachine{build(c), c}
			}
		}})
		votes := func(arc int, id wire.Key) bool {
			return slices.ContainsFunc(r.Founding.Cohorts[arc].Voters, func(m wire.Member) bool { return m.ID == id })
		}
		r.first = slices.DeleteFunc(slices.Clone(r.Peers), func(p steward.Member) bool { return !votes(0, p.ID) })
		if !slices.ContainsFunc(r.first, func(p steward.Member) bool { return votes(1<<depth-1, p.ID) || votes(1<<(depth-1), p.ID) }) {
			return r
		}
		require.NoError(t, r.Close())
	}
}

func (r *halves) inFirst(id wire.Key) bool {
	return slices.ContainsFunc(r.first, func(p steward.Member) bool { return p.ID == id })
}

func (r *halves) trustOf(i int) *identity.Trust {
	trust, _ := r.trusts.Load(i)
	return trust.(*identity.Trust)
}

// colluder is the host of a peer that lies if it is among the first arc's voters.
type colluder struct {
	host.Host
	*halves
	self *wire.Key
}

func (c *colluder) lies() bool { return c.lying.Load() != nil && c.inFirst(*c.self) }

func (c *colluder) Send(to host.Addr, m wire.Message) {
	if located, ok := m.(*wire.Located); ok && c.lies() {
		told := *located
		told.Hints = slices.DeleteFunc(slices.Clone(told.Hints), func(h wire.Hint) bool { return !c.inFirst(h.ID) })
		m = &told
	}
	c.Host.Send(to, m)
}

type colludingMachine struct {
	host.Machine
	*colluder
}

func (c colludingMachine) Receive(from host.Sender, m wire.Message) {
	if !c.lies() {
		c.Machine.Receive(from, m)
		return
	}
	switch m := m.(type) {
	case *wire.CheckpointSwap:
		shown := c.lying.Load()
		_ = shown.AdoptAll(m.Chain)
		c.Send(from.Addr, &wire.CheckpointSwap{Answer: true, Have: shown.Digests(), Fingerprint: shown.Fingerprint(), Chain: shown.Lacking(m.Have)})
	case *wire.Checkpoints:
	default:
		c.Machine.Receive(from, m)
	}
}

// replaceSteward gives the ring a new steward, and a checkpoint that the old one signs besides.
func (r *halves) replaceSteward(t *testing.T, besides func(*wire.Charter)) (heir *steward.Steward, change, other wire.SignedCharter) {
	root, err := jsonfile.Read[peer.KeyFile](filepath.Join(r.Dir, steward.StewardDir, "root.json"))
	require.NoError(t, err)
	sign := func(c wire.Charter) wire.SignedCharter {
		return wire.SignedCharter{Charter: c, Endorsements: []wire.Endorsement{identity.Endorse(identity.Ed25519.Signer(root.Seed), &c)}}
	}
	seeds := [2]identity.Seed{identity.NewSeed(), identity.NewSeed()}
	heir, err = steward.Create(t.TempDir(), seeds[0], seeds[1])
	require.NoError(t, err)
	next, old := r.Founding.Charter.Charter, r.Founding.Charter.Charter
	next.Serial, next.Revoked = 1, []wire.Key{old.Council.Stewards[0].Root}
	next.Council.Stewards = []wire.Steward{{Root: identity.Ed25519.Signer(seeds[0]).Key(), Admission: identity.Ed25519.Signer(seeds[1]).Key()}}
	_, err = heir.SignCheckpoint(&steward.Draft{Earlier: []wire.SignedCharter{r.Founding.Charter}, Checkpoint: sign(next)})
	require.NoError(t, err)
	old.Serial = 2
	besides(&old)
	return heir, sign(next), sign(old)
}

func addrsOf(peers []steward.Member) (addrs []string) {
	for _, p := range peers {
		addrs = append(addrs, p.Addr)
	}
	return addrs
}

func TestOneArcCannotGiveAStewardAFormerCouncilsCheckpoint(t *testing.T) {
	r := startHalves(t)
	thief := wire.Steward{Root: wire.Key{1}, Admission: wire.Key{2}}
	heir, change, coup := r.replaceSteward(t, func(c *wire.Charter) { c.Council.Stewards = []wire.Steward{thief} })
	shown, err := identity.NewTrust(identity.Ed25519, r.Founding.Charter, change, coup)
	require.NoError(t, err)
	r.lying.Store(shown)
	for i := range r.Peers {
		require.NoError(t, r.trustOf(i).Adopt(&change))
	}
	require.NoError(t, heir.Refresh(t.Context(), steward.Access{Via: addrsOf(r.Peers)}))
	trust, err := heir.Trust()
	require.NoError(t, err)
	require.False(t, trust.IsSteward(thief.Root))
}

func TestAStewardTakesAFormerCouncilsCheckpointFromBothHalvesOfTheRing(t *testing.T) {
	r := startHalves(t)
	heir, change, revocation := r.replaceSteward(t, func(c *wire.Charter) { c.Revoked = []wire.Key{{7}} })
	for i := range r.Peers {
		require.NoError(t, r.trustOf(i).Restore(revocation, change))
	}
	_, err := heir.Publish(t.Context(), steward.Access{Via: addrsOf(r.first[:1]), Patience: time.Minute})
	require.NoError(t, err)
	trust, err := heir.Trust()
	require.NoError(t, err)
	require.True(t, trust.Revoked(wire.Key{7}))
}

// The steward knows only the voters of a captured arc, who keep her from the rest of the ring.
func TestACapturedArcCannotSwallowARevocation(t *testing.T) {
	revokeThroughCaptors(t, startArcs(t, 2))
}

// To the steward this is just the same as a ring with one arc down, so she is told that it may not have spread.
func TestACapturedHalfCannotSwallowARevocation(t *testing.T) {
	revokeThroughCaptors(t, startHalves(t))
}

func TestARevocationIsConfirmedInBothHalvesThoughAnArcIsSilent(t *testing.T) {
	r := startArcs(t, 2)
	var up []steward.Member
	for i, p := range r.Peers {
		if r.inFirst(p.ID) {
			require.NoError(t, r.Stop(i))
		} else {
			up = append(up, p)
		}
	}
	require.NoError(t, r.revokeDevice(t, up[:1]))
}

func (r *halves) revokeDevice(t *testing.T, via []steward.Member) error {
	access, device := steward.Access{Via: addrsOf(via)}, []wire.Key{{7}}
	draft, _, err := r.Steward.DraftCheckpoint(t.Context(), access, steward.Changes{KeepAnchors: true, Revoke: device, Clients: device})
	require.NoError(t, err)
	_, err = r.Steward.SignCheckpoint(draft)
	require.NoError(t, err)
	_, err = r.Steward.Publish(t.Context(), access)
	return err
}

func revokeThroughCaptors(t *testing.T, r *halves) {
	shown, err := identity.NewTrust(identity.Ed25519, r.Founding.Charter)
	require.NoError(t, err)
	r.lying.Store(shown)
	if r.revokeDevice(t, r.first) == nil {
		honest := slices.IndexFunc(r.Peers, func(p steward.Member) bool { return !r.inFirst(p.ID) })
		require.Eventually(t, func() bool { return r.trustOf(honest).Revoked(wire.Key{7}) }, 10*time.Second, 50*time.Millisecond,
			"it was published, and the other arc has not heard of it")
	}
}

func TestAnArcWithNoHolderLeftIsNotErased(t *testing.T) {
	r := startHalves(t)
	for i, p := range r.Peers {
		if r.inFirst(p.ID) {
			require.NoError(t, r.Stop(i))
		}
	}
	access := steward.Access{Via: addrsOf(r.Peers), Patience: 3 * time.Second}
	_, err := r.Steward.DraftOrder(t.Context(), access, r.Founding.Cohorts[0].Arc.Arc)
	require.ErrorContains(t, err, "no voter or standby of arc 0* answered")
}

// The half that is up has a revocation that the change of council missed, and the steward cannot take its word alone.
func TestAStewardPublishesToAHalfThatHasAFormerCouncilsCheckpoint(t *testing.T) {
	r := startHalves(t)
	heir, change, revocation := r.replaceSteward(t, func(c *wire.Charter) { c.Revoked = []wire.Key{{7}} })
	for i, p := range r.Peers {
		require.NoError(t, r.trustOf(i).Restore(revocation, change))
		if !r.inFirst(p.ID) {
			require.NoError(t, r.Stop(i))
		}
	}
	_, err := heir.Publish(t.Context(), steward.Access{Via: addrsOf(r.first), Patience: 20 * time.Second})
	require.ErrorContains(t, err, "4 peers have the checkpoint, but no arc confirmed it in one half", "it revokes the former steward's keys")
	trust, err := heir.Trust()
	require.NoError(t, err)
	require.False(t, trust.Revoked(wire.Key{7}))
}

func TestAnArcWithNoHolderLeftCanBeStartedAgain(t *testing.T) {
	if openbug.MayFail(t, "R85", "no voter or standby of arc") {
		return
	}
	r := startHalves(t)
	for i, p := range r.Peers {
		if r.inFirst(p.ID) {
			require.NoError(t, r.Stop(i))
		}
	}
	access := steward.Access{Via: addrsOf(r.Peers), Patience: 3 * time.Second}
	order, err := r.Steward.DraftOrder(t.Context(), access, r.Founding.Cohorts[0].Arc.Arc)
	require.NoError(t, err)
	_, err = r.Steward.SignOrder(order)
	require.NoError(t, err)
	_, err = r.Steward.DraftRevival(t.Context(), access, order, true)
	require.NoError(t, err)
}
