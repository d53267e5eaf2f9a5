package entry_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const roundTrip = 80 * time.Millisecond

var page = sim.HostConfig{Page: true, BlocksUDP: true}

// world has a few arcs at the default settings, a key that has just been written, and an app file whose seeds lack its arc.
type world struct {
	*simring.Ring
	t      *testing.T
	office *simring.App
	at     ring.Position
	seeds  []*simring.Peer
	file   client.App
}

func newWorld(t *testing.T) *world {
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(128), Settings: wire.DefaultSettings})
	require.NoError(t, err)
	r.Run(50 * time.Second)
	w := &world{Ring: r, t: t, office: r.NewApp("shop")}
	require.NoError(t, w.office.Put("k", "v"))
	w.at, w.file = w.office.Position("k"), *w.office.File
	w.seeds, w.file.Peers = slices.DeleteFunc(slices.Clone(r.Peers), func(p *simring.Peer) bool { return p.Holding(w.at) != nil })[:3], nil
	for _, seed := range w.seeds {
		w.file.Peers = append(w.file.Peers, wire.Hint{ID: seed.ID(), Addr: seed.Addr().Dial})
	}
	r.Run(time.Second)
	return w
}

// first gives the result of a new device's request, and its round trips.
func (w *world) first(machine sim.HostConfig, op client.Op) (client.Result, float64) {
	call := w.Connect(&w.file, machine).Go(client.Txn{Ops: []client.Op{op}})
	reply, err := call.Wait()
	require.NoError(w.t, err)
	return reply.Results[0], float64(call.Took) / float64(roundTrip)
}

func (w *world) trips(machine sim.HostConfig, op client.Op) float64 {
	_, trips := w.first(machine, op)
	return trips
}

var get, put = client.Op{Kind: client.OpGet, Key: "k"}, client.Op{Kind: client.OpPut, Key: "k", Value: []byte("v")}

func TestFirstContactsTakeTheLeastRoundTrips(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	require.Less(t, w.trips(sim.HostConfig{}, put), 5.6, "the entry fetches")
	w.Run(10 * time.Second)
	require.Less(t, w.trips(sim.HostConfig{}, put), 4.6, "it has the certificate at hand")
	require.Less(t, w.trips(page, put), 6.6)
	w.Run(10 * time.Second)
	require.Less(t, w.trips(sim.HostConfig{}, get), 3.5)
	w.Run(10 * time.Second)
	require.Less(t, w.trips(page, get), 4.5)
	tab := w.Connect(&w.file, page)
	_, err := tab.Get("k")
	require.NoError(t, err)
	w.Run(time.Second)
	second := tab.Go(client.Txn{Ops: []client.Op{get}})
	_, err = second.Wait()
	require.NoError(t, err)
	require.Less(t, second.Took, 5*roundTrip/2, "the coordinator's door has opened meanwhile")

	// A certificate that is too old to date a write is fetched again, and costs no probe.
	w.Run(46 * time.Second)
	require.NoError(t, w.office.Put("k", "v"))
	w.Run(time.Second)
	require.Less(t, w.trips(sim.HostConfig{}, put), 5.6)
}

func TestALargeAnswerDoesNotPassThroughAnEntry(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for _, bytes := range []int{20_000, 200_000} {
		value := strings.Repeat("v", bytes)
		require.NoError(t, w.office.Put("k", value))
		w.Filter(func(_, to *sim.Host, m wire.Message) bool {
			if answers, is := m.(*wire.Answers); is {
				require.False(t, slices.ContainsFunc(w.seeds, func(p *simring.Peer) bool { return p.Host == to }), answers.Msgsize())
			}
			return true
		})
		found, trips := w.first(sim.HostConfig{}, get)
		require.Equal(t, value, string(found.Value))
		require.Less(t, trips, 6.0+float64(bytes)/50_000, "the device is told to ask for itself, and waits for no timeout")
	}
}

func TestACoordinatorServesAPassedReadOnlyAsItsClientSignedItAndForAMinute(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var passed wire.SignedRead
	answers := 0
	seed, coordinator := w.seeds[0], w.Coordinator(w.at)
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if read, is := m.(*wire.SignedRead); is && passed.Grant == nil {
			passed = *read
		} else if _, is := m.(*wire.Answers); is && to == seed.Host {
			answers++
		}
		return true
	})
	w.first(sim.HostConfig{}, get)
	w.Run(time.Second)
	served := func(edit func(m *wire.SignedRead)) bool {
		m := passed
		edit(&m)
		answers = 0
		seed.Process().Send(coordinator.Addr(), &m)
		w.Run(time.Second)
		return answers > 0
	}
	require.True(t, served(func(*wire.SignedRead) {}))
	require.False(t, served(func(m *wire.SignedRead) { m.Read.Query.Nonce[0]++ }))
	require.False(t, served(func(m *wire.SignedRead) { m.Grant = nil }))
	require.False(t, served(func(m *wire.SignedRead) { m.Grant = &wire.Grant{Card: seed.Card} }))
	require.False(t, served(func(m *wire.SignedRead) { m.Grant = new(*m.Grant); m.Grant.Card.QuotaBytes++ }))
	w.Run(time.Minute)
	require.False(t, served(func(*wire.SignedRead) {}))
	require.False(t, served(func(m *wire.SignedRead) { m.Read.Made = m.Read.Made.Add(time.Minute) }))

	found, trips := w.first(sim.HostConfig{ClockOffset: time.Hour}, get)
	require.Equal(t, "v", string(found.Value))
	require.Less(t, trips, 4.6, "a wrong clock costs one more")
}

func TestOneCardsFloodGetsDirectionsAndLeavesRoomForAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	flood, proofs, directions := w.NewApp("flood"), 0, 0
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if located, is := m.(*wire.Located); is && to == flood.Host && located.Lineage != nil {
			proofs++
		} else if is && to == flood.Host && located.Named > 0 {
			directions++
		}
		return true
	})
	for _, seed := range w.seeds {
		for range 200 {
			flood.Process().Send(seed.Addr(), &wire.Locate{Position: w.at, Known: lineage.Brief, Wants: wire.WantsShort, Lot: 1})
		}
	}
	w.Run(2 * roundTrip)
	require.Less(t, w.trips(sim.HostConfig{}, get), 4.0)
	w.Run(time.Second)
	require.Less(t, proofs, 3*50)
	require.Equal(t, 3*200, proofs+directions)
}

// A fifth of the peers post falsely, hide the others' posts, and lie as entries and holders.
func TestLiarsCannotSpoilTheTable(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(160)
	for i := 0; i < len(peers); i += 5 {
		peers[i].Wrap = func(p *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
			return liars.Wrap(liars.Config{Trust: p.Trust, Signer: p.Signer, Behaviour: func() string { return "misroute" }}, h, build)
		}
	}
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 16, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
	require.NoError(t, err)
	r.Run(40 * time.Second)
	app, right, asked := r.NewApp("shop"), 0, 0
	r.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if located, is := m.(*wire.Located); is && to == app.Host {
			holds := func(h wire.Hint) bool { return r.Peer(h.ID) != nil && r.Peer(h.ID).Holding(located.Position) != nil }
			require.True(t, slices.ContainsFunc(located.Hints[:located.Named], holds), "it names no holder")
			if asked++; located.Hints[0].ID == r.Coordinator(located.Position).ID() {
				right++
			}
		}
		return true
	})
	for i, p := range r.Peers {
		for _, arc := range ring.Divide(4) {
			if i%5 == 1 && p.Holding(arc.Start) == nil {
				app.Process().Send(p.Addr(), &wire.Locate{Position: arc.Start, Known: lineage.Brief, Wants: wire.WantsShort})
			}
		}
	}
	r.Run(2 * time.Second)
	t.Logf("%d of %d answers name the coordinator", right, asked)
	require.Greater(t, asked, 400)
	require.Greater(t, right, asked*3/4)

	r.Filter(nil)
	for i := range 20 {
		key := fmt.Sprint("k", i)
		require.NoError(t, r.Connect(app.File, page).Put(key, "v"))
		found, err := r.NewApp("shop").Get(key)
		require.NoError(t, err)
		require.Equal(t, "v", string(found.Value))
	}
}

func TestAWriteToAnArcThatItsClientLastUsedLongAgoTakesOneRoundTripMore(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(19), Settings: wire.DefaultSettings})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	app := r.NewApp("shop")
	require.NoError(t, app.Put("k", "v"))
	r.Run(20 * time.Minute)
	require.NoError(t, r.NewApp("club").Put("k", "the arc is in use"))
	call := app.Go(client.Txn{Ops: []client.Op{put}})
	_, err = call.Wait()
	require.NoError(t, err)
	require.Less(t, call.Took, 9*roundTrip/2)
}

func TestTheTableKeepsOneGenuinePostForEachSignerAndFewInACell(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(24), Settings: wire.DefaultSettings})
	require.NoError(t, err)
	r.Run(30 * time.Second)
	entry, teller, byCentre := r.Peers[0], r.Peers[1], slices.Clone(r.Peers)
	slices.SortFunc(byCentre, func(a, b *simring.Peer) int {
		return ring.Arc{}.Centre().Compare(identity.Position(&a.Card), identity.Position(&b.Card))
	})
	post := func(of, signer *simring.Peer, addr string, ahead time.Duration) *wire.SignedPost {
		p := wire.Post{Card: of.Card, Addr: addr, Made: wire.TimeOf(of.Process().Now().Add(ahead)), Leads: []wire.Lead{{}}}
		return &wire.SignedPost{Post: p, Signature: signer.Signer.Sign(of.Trust.Digest("post", &p))}
	}
	var everyone []ring.Position
	for _, p := range r.Peers {
		everyone = append(everyone, identity.Position(&p.Card))
	}
	var table map[wire.Key]string
	r.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if page, is := m.(*wire.Posts); is && from == entry.Host && to == teller.Host && len(page.Posts) > len(table) {
			for _, s := range page.Posts {
				table[s.Post.Card.Key] = s.Post.Addr
			}
		}
		return true
	})
	offer := func(s *wire.SignedPost) (kept bool) {
		table = map[wire.Key]string{}
		teller.Process().Send(entry.Addr(), &wire.PostsAsk{Own: s, Wanted: everyone})
		r.Run(3 * roundTrip)
		return table[s.Post.Card.Key] == s.Post.Addr
	}
	near := byCentre[0]
	require.False(t, offer(post(near, teller, "forged", 0)))
	require.False(t, offer(post(near, near, "from the future", time.Hour)))
	require.False(t, offer(post(near, near, "replayed", -time.Hour)))
	require.True(t, offer(post(near, near, "moved", 0)))
	require.False(t, offer(post(near, near, "too soon", 0)))
	require.False(t, offer(post(byCentre[3], byCentre[3], "expired", -4*time.Hour)))
	for _, p := range slices.Backward(byCentre[3:]) {
		require.True(t, offer(post(p, p, "nearer than the last", 0)))
		require.LessOrEqual(t, len(table), 5)
	}
	require.False(t, offer(post(byCentre[5], byCentre[5], "too far", time.Minute)))
	require.Equal(t, "moved", table[near.ID()])
}

func TestAnEntryThatAnswersFirstWithFalseAddressesIsCorrectedByTheNext(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.seeds[0].SetLink(sim.Link{RTT: roundTrip / 2})
	w.seeds[0].Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		located, is := m.(*wire.Located)
		if !is {
			return m
		}
		lie := *located
		lie.Term, lie.Hints = lie.Term+1, nil
		for _, hint := range located.Hints {
			lie.Hints = append(lie.Hints, wire.Hint{ID: hint.ID, Addr: "nowhere:1"})
		}
		return &lie
	})
	require.Less(t, w.trips(sim.HostConfig{}, put), 5.6)
	require.Less(t, w.trips(page, put), 6.6)
}

func TestALargeAppsDevicesOverrunNoEntry(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(96), Arcs: 16, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
	require.NoError(t, err)
	r.Run(30 * time.Second)
	turnedAway := func(file *client.App) (directions int) {
		app := r.Connect(file, sim.HostConfig{})
		r.Filter(func(_, to *sim.Host, m wire.Message) bool {
			if located, is := m.(*wire.Located); is && located.Named > 0 {
				directions++
			}
			return true
		})
		answered := 0
		for i := range 500 { // in two seconds
			device, _ := app.Device(sim.HostConfig{}).Cold()
			device.Do(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: fmt.Sprint("k", i)}}}, app.Timeout, func(_ client.Reply, err error) {
				require.NoError(t, err)
				answered++
			})
			r.Run(4 * time.Millisecond)
		}
		r.Run(2 * time.Second)
		require.Equal(t, 500, answered)
		return directions
	}
	few, many := turnedAway(r.Genesis.App("few")), turnedAway(r.Genesis.AppWithEntries("many"))
	require.Less(t, many, 40)
	require.Less(t, 5*many, few, "a file with only its peers must show the difference")
}

func TestAnEntryDatesNoWriteByAHoldersForgedCertificate(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	seed, liar := w.seeds[0], wire.Key{}
	for _, p := range w.Peers {
		p.Intercept(func(to host.Addr, m wire.Message) wire.Message {
			located, is := m.(*wire.Located)
			if !is || to.ID != seed.ID() || located.Time == nil || liar != (wire.Key{}) && liar != p.ID() {
				return m
			}
			forged, cert := *located, *located.Time
			cert.Quorum.Signatures = make([]wire.Signature, len(cert.Quorum.Signatures))
			liar, forged.Time = p.ID(), &cert
			return &forged
		})
	}
	var shown *wire.Cert
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if located, is := m.(*wire.Located); is && from == seed.Host && to == w.office.Host {
			shown = located.Time
		}
		return true
	})
	signed := func(lot uint16) bool {
		w.office.Process().Send(seed.Addr(), &wire.Locate{Position: w.at, Known: lineage.Brief, Wants: wire.WantsShort, Lot: lot, Since: 1})
		w.Run(2 * time.Second)
		return shown.Quorum.Signatures[0] != wire.Signature{}
	}
	require.False(t, signed(1), "what it has just fetched is for the client to check")
	require.True(t, signed(2), "it does not keep that, and asks another holder")
}

func TestAnEntryAmongNearPeersWaitsForAFarArc(t *testing.T) {
	t.Parallel()
	const far = 250 * time.Millisecond
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1, Link: sim.Link{RTT: 10 * time.Millisecond}}, Peers: simring.Servers(128), Settings: wire.DefaultSettings})
	require.NoError(t, err)
	r.Run(50 * time.Second)
	app := r.NewApp("shop")
	at := app.Position("k")
	seed := r.Peers[slices.IndexFunc(r.Peers, func(p *simring.Peer) bool { return p.Holding(at) == nil })]
	file := *app.File
	file.Peers = []wire.Hint{{ID: seed.ID(), Addr: seed.Addr().Dial}}
	_, err = r.Connect(&file, page).Get("k") // the arc is near at first
	require.NoError(t, err)
	r.Run(2 * time.Minute)
	late := map[wire.Message]bool{}
	seed.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		var delay time.Duration
		switch m.(type) {
		case *wire.Locate:
			delay = far
		case *wire.SignedRead:
			delay = 2 * far // the voters' round is as slow
		}
		if delay == 0 || late[m] {
			return m
		}
		late[m] = true
		seed.Process().After(delay, func() { seed.Process().Send(to, m) })
		return nil
	})
	r.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		located, is := m.(*wire.Located)
		_, declined := m.(*wire.Refusal)
		require.False(t, from == seed.Host && (declined || is && located.Named > 0), "it gave up")
		return true
	})
	_, err = r.Connect(&file, page).Get("k")
	require.NoError(t, err)
}
