package entry_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// manyArcs has 128, in which a change waits for 32 s. Their cohorts are small, so that the ring is.
func manyArcs(t *testing.T) *simring.Ring {
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(192), Arcs: 128, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
	require.NoError(t, err)
	return r
}

// directions is what an entry names at a position.
func directions(r *simring.Ring, entry *simring.Peer, at ring.Position) (named []wire.Hint) {
	app := r.NewApp("asker")
	r.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if located, is := m.(*wire.Located); is && to == app.Host {
			named = located.Hints[:located.Named]
		}
		return true
	})
	app.Process().Send(entry.Addr(), &wire.Locate{Position: at, Known: lineage.Brief, Wants: wire.WantsShort})
	r.Run(time.Second)
	r.Filter(nil)
	return named
}

func TestAnEntryIsSentEachPostAboutOnce(t *testing.T) {
	t.Parallel()
	r := manyArcs(t)
	type delivery struct {
		to     *sim.Host
		signer wire.Key
		made   wire.Time
	}
	sent, distinct := 0, map[delivery]bool{}
	r.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if page, is := m.(*wire.Posts); is {
			for _, s := range page.Posts {
				sent, distinct[delivery{to, s.Post.Card.Key, s.Post.Made}] = sent+1, true
			}
		}
		return true
	})
	r.Run(40 * time.Second)
	require.Greater(t, len(distinct), 150*len(r.Peers))
	require.Less(t, sent, len(distinct)*11/10)
}

func TestInALargeRingANewCoordinatorIsPostedLateAndShortcutsReachItMeanwhile(t *testing.T) {
	t.Parallel()
	r := manyArcs(t)
	r.Run(40 * time.Second)
	app := r.NewApp("shop")
	near, far := "near", ""
	from := app.Position(near)
	for i := 0; far == "" || (app.Position(far)-from)>>62 != 2; i++ {
		far = fmt.Sprint("far", i)
	}
	to := app.Position(far)
	teller, former := r.Coordinator(from), r.Coordinator(to)
	require.NoError(t, app.Put("other", "v"))
	former.Stop(time.Second)
	r.Run(2 * time.Second)
	former.Restart()
	posts, since := 0, wire.TimeOf(former.Process().Now().Add(-2*time.Second))
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		if ask, is := m.(*wire.PostsAsk); is && ask.Own != nil && ask.Own.Post.Made > since && ask.Own.Post.Card.Key != former.ID() {
			posts++
		}
		return true
	})
	r.Run(15 * time.Second)
	require.Zero(t, posts)
	heir := r.Coordinator(to)
	require.NotEqual(t, former.ID(), heir.ID())

	reached := false
	r.Filter(func(from, to *sim.Host, m wire.Message) bool {
		switch m.(type) {
		case *wire.Shortcut:
			reached = reached || from == former.Host && to == heir.Host
		case *wire.Located:
			require.False(t, from == former.Host && to == teller.Host, "a proof for one transfer")
		}
		return true
	})
	adds := []client.Op{{Kind: client.OpAdd, Key: near, Amount: 1}, {Kind: client.OpAdd, Key: far, Amount: 1}}
	_, err := app.Go(client.Txn{Ops: adds, NeedsReceipt: true}).Wait() // so that there is a certificate to show
	require.NoError(t, err)
	r.Run(time.Second)
	require.True(t, reached)

	r.Filter(nil)
	r.Run(2 * time.Minute)
	require.Equal(t, r.Coordinator(to).ID(), directions(r, teller, to)[0].ID)
}

func TestADeadCoordinatorsHeirIsPostedSooner(t *testing.T) {
	t.Parallel()
	r := manyArcs(t)
	r.Run(40 * time.Second)
	app := r.NewApp("shop")
	at := app.Position("k")
	r.Coordinator(at).Kill()
	require.NoError(t, app.Put("k", "v"))
	heir, posted := r.Coordinator(at).ID(), false
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		if ask, is := m.(*wire.PostsAsk); is && ask.Own != nil {
			posted = posted || slices.ContainsFunc(ask.Own.Post.Leads, func(l wire.Lead) bool { return l.Arc.Contains(at) && l.Coordinator.ID == heir })
		}
		return true
	})
	require.True(t, r.Await(15*time.Second, func() bool { return posted }))
}

func TestAnEntryWhosePartnersAllHidePostsFindsOthers(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(128), Settings: wire.DefaultSettings})
	require.NoError(t, err)
	entry := r.Peers[slices.IndexFunc(r.Peers, func(p *simring.Peer) bool { return p.Holding(0) == nil })]
	var hiders []*simring.Peer
	for _, p := range r.Peers {
		p.Intercept(func(to host.Addr, m wire.Message) wire.Message {
			page, is := m.(*wire.Posts)
			if !is || to.ID != entry.ID() || len(hiders) == 3 && !slices.Contains(hiders, p) {
				return m
			}
			if !slices.Contains(hiders, p) {
				hiders = append(hiders, p)
			}
			return &wire.Posts{Mark: page.Mark}
		})
	}
	r.Run(20 * time.Second)
	named := directions(r, entry, 0)
	require.NotEmpty(t, named)
	require.Equal(t, r.Coordinator(0).ID(), named[0].ID)
}
