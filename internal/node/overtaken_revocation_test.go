package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// healedRevocation is a ring that healed 75 s ago. During the cut, the voters of one arc were given a checkpoint,
// and all other peers the revocation of the world's app.
type healedRevocation struct {
	*world
	// missed is a key of that arc. confirmed is a key of an arc that shares one voter with it.
	missed, confirmed string
	shared            *simring.Peer
}

func revokeDuringACut(t *testing.T, raiseThreshold bool) healedRevocation {
	r := healedRevocation{world: newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(16), Arcs: 4, Settings: wire.Settings{Voters: 4, ArcPeers: 6},
	})}
	r.Run(time.Minute)
	r.findArcsThatShareAVoter()
	for _, key := range []string{r.missed, r.confirmed} {
		require.NoError(t, r.through(r.voters(key)...).Put(key, "secret"), "set-up: before the revocation")
	}
	_, err := r.through(r.shared).Get(r.confirmed)
	require.NoError(t, err, "set-up: before the revocation")

	s, side, leaked := r.newSteward(r.missed), r.voters(r.missed), r.app.File.Grant.Card.Key
	heal := r.Cut(func(from, to *sim.Host) bool {
		a, b := r.Peer(from.ID()), r.Peer(to.ID())
		return a != nil && b != nil && slices.Contains(side, a) != slices.Contains(side, b)
	})
	for _, p := range r.Peers {
		if !slices.Contains(side, p) {
			s.tell(p, 1, func(c *wire.Charter) { c.Revoked = []wire.Key{leaked} })
			continue
		}
		s.tell(p, 2, func(c *wire.Charter) {
			if raiseThreshold {
				c.Council.Stewards = append(slices.Clip(c.Council.Stewards), wire.Steward{Root: wire.Key{1}, Admission: wire.Key{2}})
				c.Council.Threshold++
			}
		})
	}
	r.Run(5 * time.Second)
	for _, p := range r.Peers {
		require.Positive(t, p.Trust.Charter().Serial, "set-up: each side has its checkpoint")
		require.Equal(t, !slices.Contains(side, p), p.Trust.Revoked(leaked), "set-up: only one has the revocation")
	}
	heal()
	r.Run(75 * time.Second)
	other := r.NewApp("other")
	for i := range 16 {
		require.NoError(t, other.Put(fmt.Sprint("k", i), "v"), "set-up: the ring serves")
	}
	return r
}

func (r *healedRevocation) findArcsThatShareAVoter() {
	for i := range 16 * 16 {
		r.missed, r.confirmed = fmt.Sprint("k", i/16), fmt.Sprint("k", i%16)
		side := r.voters(r.missed)
		both := slices.DeleteFunc(r.voters(r.confirmed), func(p *simring.Peer) bool { return !slices.Contains(side, p) })
		if len(both) == 1 {
			r.shared = both[0]
			return
		}
	}
	r.t.Fatal("set-up: no two arcs share just one voter")
}

// through starts a client of the world's app that reaches only some peers, so that no other can turn it away.
func (r *healedRevocation) through(peers ...*simring.Peer) *simring.App {
	file := *r.app.File
	file.Peers = nil
	for _, p := range peers {
		file.Peers = append(file.Peers, wire.Hint{ID: p.ID(), Addr: p.Addr().Dial})
	}
	app, hosts := r.Connect(&file, sim.HostConfig{}), simring.Hosts(peers...)
	app.Timeout = 20 * time.Second
	r.Cut(func(from, to *sim.Host) bool {
		return from == app.Host && !slices.Contains(hosts, to) || to == app.Host && !slices.Contains(hosts, from)
	})
	return app
}

func (r *healedRevocation) expectNoWrite() {
	err := r.through(r.voters(r.missed)...).Put(r.missed, "forged")
	require.Error(r.t, err, "75 s after the cut healed, an arc saved the revoked key's write")
}

func (r *healedRevocation) expectNoRead() {
	got, err := r.through(r.shared).Get(r.confirmed)
	require.Error(r.t, err, "the revoked key read %q from an arc in which 3 voters of 4 have the revocation", got.Value)
}

func TestARevocationDuringACutBindsEveryArcOnceItHeals(t *testing.T) {
	t.Parallel()
	r := revokeDuringACut(t, false)
	r.expectNoWrite()
	r.expectNoRead()
}

func TestARevokedKeyWritesNowhereThoughARaisedThresholdOvertookItsRevocation(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "KN11", "an arc saved the revoked key's write") {
		return
	}
	r := revokeDuringACut(t, true)
	r.expectNoWrite()
}

func TestARevokedKeyCannotReadAnArcThatHasConfirmedItsRevocation(t *testing.T) {
	t.Parallel()
	r := revokeDuringACut(t, true)
	r.expectNoRead()
}

func TestACoordinatorThatLacksARevocationServesOthersAndNotTheRevoked(t *testing.T) {
	t.Parallel()
	r := revokeDuringACut(t, true)
	other := r.NewApp("other")
	at, key := r.app.Position(r.confirmed), "k"
	for r.Arc(at).Arc != r.Arc(other.Position(key)).Arc {
		key += "k"
	}
	for tries := 0; r.Coordinator(at) != r.shared; tries++ {
		require.Less(t, tries, 12, "set-up: the role never fell to that voter")
		heal := r.Partition(r.Coordinator(at).Host)
		require.NoError(t, other.Put(key, "v"))
		heal()
		r.Run(5 * time.Second)
	}
	r.expectNoRead()
	r.through(r.shared).Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: r.confirmed}}})
	for range 10 {
		read := other.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: key}}})
		_, err := read.Wait()
		require.NoError(t, err)
		require.Less(t, read.Took, time.Second)
	}
}
