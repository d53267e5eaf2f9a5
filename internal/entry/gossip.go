package entry

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each entry asks a few of its fingers in turn which posts they have taken since it last asked, fetches those that it lacks,
// and gives them its own. That can be slow, since a holder corrects a stale post within the round trip that an entry spends on it anyway.
//
// Every post reaches every entry. So a poster holds a change back for a time that grows with the ring, which keeps the whole
// ring's posts to about a dozen a second however its arcs change. Whatever others post, an entry fetches only a page in a turn.

const (
	partners = 3
	// It asks one partner every askGap. In a new ring a post must pass many peers, so the first fillTurns take fillGap.
	askGap    = 5 * time.Second
	fillGap   = 500 * time.Millisecond
	fillTurns = 60
	pagePosts = 128
	// All of an entry's partners may be hiding posts, so it draws another now and then. Neither is a multiple of partners.
	swapTurns, fillSwapTurns = 64, 16
	// A change waits for lagPerArc times the number of arcs.
	lagPerArc = 250 * time.Millisecond
	// A dead coordinator passes nothing on, so its heir is posted sooner. Few die at once but in a cut, which has shown by then.
	deadHaste = 16
	// maxMisses is how many questions a partner may leave unanswered.
	maxMisses = 2
	// maxPages is more than any true table has.
	maxPages = 2 * perCell << maxCellDepth / pagePosts
)

type partner struct {
	wire.Hint
	mark uint64
	// wanted are the signers of posts before that mark which have yet to come.
	wanted []ring.Position
	// misses counts the questions since its last answer. pages and posts are what it has sent in this turn.
	misses, pages, posts int
	// given is the last of this peer's own posts that it has answered, and offered the last that it was sent.
	given, offered *wire.SignedPost
}

type gossip struct {
	*Config
	table table
	own   *wire.SignedPost
	// trueAt is when own, or the lack of one, was last true.
	trueAt   time.Duration
	began    time.Duration
	partners [partners]partner
	turn     int
}

func (g *gossip) now() wire.Time { return wire.TimeOf(g.Host.Now()) }

func (g *gossip) start(config *Config) {
	// Marks begin at the time, so that a restart's pass the last run's.
	*g = gossip{Config: config, began: config.Host.Elapsed(), table: table{trust: config.Trust, mark: uint64(config.Host.Now().UnixMicro())}}
	g.Host.After(2*fillGap+time.Duration(g.Host.Rand().Int64N(int64(partners*fillGap))), g.tick)
}

func (g *gossip) tick() {
	if !g.Peer.Open() {
		g.table.rows, g.own, g.partners, g.turn = nil, nil, [partners]partner{}, 0
		g.Host.After(min(g.Host.Elapsed()-g.began, 6*askGap), g.tick) // a router opens its port soon after the start, if at all
		return
	}
	if g.turn++; g.filling() {
		g.Host.After(fillGap, g.tick)
	} else {
		g.Host.After(askGap, g.tick)
	}
	g.table.dropExpired(g.now())
	g.post()
	p := &g.partners[g.turn%partners]
	if p.Addr == "" || p.misses >= maxMisses || g.turn%swapTurns == 0 || g.filling() && g.turn%fillSwapTurns == 0 {
		*p = partner{Hint: g.drawPartner()}
	}
	if p.Addr != "" && (p.misses == 0 || p.pages == 0) { // or its last turn is still going on
		g.ask(p)
	}
	p.pages, p.posts = 0, 0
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
	nearest := false
	g.Peer.EachServed(func(cohort *lineage.Cohort, coordinator wire.Key) {
		if nearer := g.nearerIn(cohort); nearer < posters && cohort.Seat(g.Card.Key) >= 0 && len(post.Leads) < maxLeads {
			nearest = nearest || nearer == 0
			post.Leads = append(post.Leads, wire.Lead{Arc: cohort.Arc, Coordinator: g.hintFor(coordinator)})
		}
	})
	last := &wire.Post{}
	if g.own != nil {
		last = &g.own.Post
	}
	now, same := g.Host.Elapsed(), slices.Equal(last.Leads, post.Leads) && (post.Leads == nil || last.Addr == post.Addr)
	if same {
		g.trueAt = now
	}
	within := func(gap time.Duration) bool { return last.Made <= post.Made && post.Made < last.Made.Add(gap) } // its clock may go back
	urgent := last.Leads == nil && (nearest || g.filling())                                                    // the tables may name no live voter of its arc
	lag := g.lag()
	if !g.Overlay.Upheaval() && slices.ContainsFunc(last.Leads, func(l wire.Lead) bool { return g.Overlay.Down(l.Coordinator.ID) }) {
		lag /= deadHaste
	}
	due := !same && (urgent || now-g.trueAt >= lag) || last.Leads != nil && !within(renewEvery)
	if due && !within(postGap) {
		g.own, g.trueAt = &wire.SignedPost{Post: post, Signature: g.Signer.Sign(g.Trust.Digest(purposePost, &post))}, now
		g.table.take(g.own, post.Made)
	}
}

func (g *gossip) lag() time.Duration { return lagPerArc << g.table.cellAt(g.position).Depth }

func (g *gossip) filling() bool { return g.turn < fillTurns }

// nearerIn counts the live public voters that are nearer the arc's centre than this peer.
func (g *gossip) nearerIn(cohort *lineage.Cohort) (nearer int) {
	for _, member := range cohort.Voters {
		if member.Public && cohort.Arc.Centre().Compare(member.Position, g.position) < 0 && !g.Overlay.Down(member.ID) {
			nearer++
		}
	}
	return nearer
}

func (g *gossip) ask(p *partner) {
	m := &wire.PostsAsk{Mark: p.mark, Wanted: p.wanted}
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
	if page := g.table.page(m); len(page.Posts) > posters || page.More {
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
	p := &g.partners[i]
	if p.pages++; max(len(m.Posts), len(m.Stamps)) > pagePosts || p.pages > maxPages || !g.table.takeAll(m.Posts, m.Msgsize(), g.now()) {
		*p = partner{}
		return
	}
	p.misses, p.posts, p.wanted, p.given = 0, p.posts+len(m.Posts), nil, p.offered
	if p.posts >= pagePosts/2 && !g.filling() {
		return
	}
	for _, stamp := range m.Stamps {
		if g.table.lacks(stamp) {
			p.wanted = append(p.wanted, stamp.Position)
		}
	}
	if p.mark = m.Mark; m.More || p.wanted != nil {
		g.ask(p)
	}
}
