package entry

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each entry asks a few of its fingers in turn for the posts that they have taken since it last asked, and gives them its own.
// That can be slow, since a holder corrects a stale post within the round trip that an entry spends on it anyway.

const (
	partners = 3
	// It asks one partner every askGap. In a new ring a post must pass many peers, so the first fillTurns take fillGap.
	askGap    = 5 * time.Second
	fillGap   = time.Second
	fillTurns = 30
	pagePosts = 64
	// maxMisses is how many questions a partner may leave unanswered.
	maxMisses = 2
	// maxPages is more than any true table has.
	maxPages = 2 * perCell << maxCellDepth / pagePosts
)

type partner struct {
	wire.Hint
	mark uint64
	// misses counts the questions since its last answer, and pages the answers in this turn.
	misses, pages int
	// given is the last of this peer's own posts that it has answered, and offered the last that it was sent.
	given, offered *wire.SignedPost
}

type gossip struct {
	*Config
	table    table
	own      *wire.SignedPost
	partners [partners]partner
	turn     int
}

func (g *gossip) now() wire.Time { return wire.TimeOf(g.Host.Now()) }

func (g *gossip) start(config *Config) {
	// Marks begin at the time, so that a restart's pass the last run's.
	*g = gossip{Config: config, table: table{trust: config.Trust, mark: uint64(config.Host.Now().UnixMicro())}}
	g.Host.After(fillGap+time.Duration(g.Host.Rand().Int64N(int64(askGap))), g.tick)
}

func (g *gossip) tick() {
	if !g.Peer.Open() {
		g.table.rows, g.own, g.partners = nil, nil, [partners]partner{}
		g.Host.After(6*askGap, g.tick)
		return
	}
	if g.turn++; g.turn < fillTurns {
		g.Host.After(fillGap, g.tick)
	} else {
		g.Host.After(askGap, g.tick)
	}
	g.table.dropExpired(g.now())
	g.post()
	p := &g.partners[g.turn%partners]
	if p.Addr == "" || p.misses >= maxMisses {
		*p = partner{Hint: g.drawPartner()}
	}
	if p.pages = 0; p.Addr != "" {
		g.ask(p)
	}
}

func (g *gossip) drawPartner() wire.Hint {
	for _, hint := range g.Overlay.Nearer(ring.Position(g.Host.Rand().Uint64()), partners+1) {
		if !slices.ContainsFunc(g.partners[:], func(p partner) bool { return p.ID == hint.ID }) {
			return hint
		}
	}
	return wire.Hint{}
}

// post names the arcs of which this peer is one of the posters, if that has changed.
func (g *gossip) post() {
	post := wire.Post{Card: g.Card, Addr: g.Overlay.Reachability().Claimed, Made: g.now()}
	if own := g.Directory.At(g.position); own != nil {
		g.table.depth = own.Arc.Depth
	}
	g.Peer.EachServed(func(cohort *lineage.Cohort, coordinator wire.Key) {
		if len(post.Leads) < maxLeads && g.postsFor(cohort) {
			post.Leads = append(post.Leads, wire.Lead{Arc: cohort.Arc, Coordinator: g.hintFor(coordinator)})
		}
	})
	if g.own == nil && post.Leads == nil {
		return
	}
	if g.own != nil {
		last := &g.own.Post
		same := last.Addr == post.Addr && slices.Equal(last.Leads, post.Leads)
		within := func(gap time.Duration) bool { return last.Made <= post.Made && post.Made < last.Made.Add(gap) } // its clock may go back
		if within(postGap) || same && (post.Leads == nil || within(renewEvery)) {
			return
		}
	}
	g.own = &wire.SignedPost{Post: post, Signature: g.Signer.Sign(g.Trust.Digest(purposePost, &post))}
	g.table.take(g.own, post.Made)
}

// postsFor reports whether this peer is among the live public voters that are nearest the arc's centre.
func (g *gossip) postsFor(cohort *lineage.Cohort) bool {
	nearer := 0
	for _, member := range cohort.Voters {
		if member.Public && cohort.Arc.Centre().Compare(member.Position, g.position) < 0 && !g.Overlay.Down(member.ID) {
			nearer++
		}
	}
	return nearer < posters && cohort.Seat(g.Card.Key) >= 0
}

func (g *gossip) ask(p *partner) {
	m := &wire.PostsAsk{Mark: p.mark}
	if p.offered = g.own; p.given != g.own {
		m.Own = g.own
	}
	p.misses++
	g.Host.Send(addrOf(p.Hint), m)
}

func (g *gossip) answer(to host.Addr, m *wire.PostsAsk) {
	if !g.Peer.Open() {
		return
	}
	g.table.take(m.Own, g.now())
	if page := g.table.since(m.Mark, pagePosts); len(page.Posts) > posters {
		g.Host.SendBulk(to, page)
	} else {
		g.Host.Send(to, page)
	}
}

func (g *gossip) takePage(from wire.Key, m *wire.Posts) {
	i := slices.IndexFunc(g.partners[:], func(p partner) bool { return p.ID == from && p.misses > 0 })
	if i < 0 || m.Mark == 0 {
		return
	}
	p, bytes := &g.partners[i], m.Msgsize()
	forged := func(s *wire.SignedPost) bool { return s == nil || !g.table.take(wire.Own(s, bytes), g.now()) }
	if p.pages++; len(m.Posts) > pagePosts || p.pages > maxPages || slices.ContainsFunc(m.Posts, forged) {
		*p = partner{}
		return
	}
	if p.mark, p.misses, p.given = m.Mark, 0, p.offered; m.More {
		g.ask(p)
	}
}
