package entry

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The table has the posts of a few public voters of every arc. It is cut into cells of about an arc's width, and
// a post lies where its signer's card puts it, whatever it claims. So nobody can alter another's post, a liar takes
// one place in its own cell, and it is heeded about an arc only if few other posts lie nearer to that.

const (
	purposePost = "post"
	// posters is how many of an arc's voters post.
	posters = 3
	// perCell leaves room beside them for peers that lie, or have gone. As many posts are heeded about one arc.
	perCell = posters + 2
	// searched is how many posts on either side of a position may speak for it.
	searched     = 3 * perCell
	maxCellDepth = 13
	maxLeads     = 16
	maxAddrBytes = 300

	// A signer's posts are dated postGap apart at least, which bounds the work that it can cause.
	postGap = 10 * time.Second
	// An unchanged post is renewed every renewEvery, and counts for postLife.
	renewEvery = time.Hour
	postLife   = 3 * renewEvery
	// postSkew is how fast its signer's clock may be.
	postSkew = 10 * time.Minute
)

type row struct {
	*wire.SignedPost
	position ring.Position
	// mark orders the rows by when they were taken.
	mark uint64
}

func (r row) signer() wire.Hint { return wire.Hint{ID: r.Post.Card.Key, Addr: r.Post.Addr} }

func (r row) stamp() wire.Stamp { return wire.Stamp{Position: r.position, Made: r.Post.Made} }

type table struct {
	trust *identity.Trust
	// rows are in the ring's order.
	rows []row
	// depth is the least for a cell. The checkpoint's anchors may be deeper.
	depth uint8
	mark  uint64
}

func (t *table) indexOf(p ring.Position) (i int, found bool) {
	return slices.BinarySearchFunc(t.rows, p, func(r row, p ring.Position) int { return cmp.Compare(r.position, p) })
}

func wellFormed(post *wire.Post, now wire.Time) bool {
	return post.Card.Role == wire.RolePeer && len(post.Addr) <= maxAddrBytes && len(post.Leads) <= maxLeads &&
		post.Made > now.Add(-postLife) && post.Made < now.Add(postSkew) &&
		!slices.ContainsFunc(post.Leads, func(l wire.Lead) bool { return !l.Arc.Valid() || len(l.Coordinator.Addr) > maxAddrBytes })
}

func (t *table) lacks(s wire.Stamp) bool {
	i, known := t.indexOf(s.Position)
	return !known || s.Made >= t.rows[i].Post.Made.Add(postGap)
}

func (t *table) claimOf(s *wire.SignedPost) identity.Claim {
	return identity.Claim{Key: s.Post.Card.Key, Digest: t.trust.Digest(purposePost, &s.Post), Signature: s.Signature}
}

// takeAll reports false if any is forged. It checks their signatures together first, which takes half the time.
func (t *table) takeAll(posts []*wire.SignedPost, messageBytes int, now wire.Time) (genuine bool) {
	var claims []identity.Claim
	for _, s := range posts {
		if s != nil && t.lacks(wire.Stamp{Position: identity.Position(&s.Post.Card), Made: s.Post.Made}) {
			claims = append(claims, t.claimOf(s), identity.CardClaim(t.trust.Ring, s.Post.Card))
		}
	}
	return t.trust.Holds(claims...) && !slices.ContainsFunc(posts, func(s *wire.SignedPost) bool { return s == nil || !t.take(wire.Own(s, messageBytes), now) })
}

// take checks signatures last. It reports false for one that is forged.
func (t *table) take(s *wire.SignedPost, now wire.Time) (genuine bool) {
	if s == nil || !wellFormed(&s.Post, now) {
		return true
	}
	next := row{SignedPost: s, position: identity.Position(&s.Post.Card)}
	if !t.lacks(next.stamp()) {
		return true
	}
	out, known := t.indexOf(next.position)
	if !known {
		var room bool
		if out, room = t.roomFor(next); !room {
			return true
		}
	}
	if t.trust.CheckCard(&s.Post.Card) != nil {
		return true // it may have been revoked since, or rest on a checkpoint that has not come
	}
	if !t.trust.Holds(t.claimOf(s)) {
		return false
	}
	if out >= 0 {
		t.rows = slices.Delete(t.rows, out, out+1)
	}
	t.mark++
	next.mark = t.mark
	i, _ := t.indexOf(next.position)
	t.rows = slices.Insert(t.rows, i, next)
	return true
}

func (t *table) cellAt(p ring.Position) ring.Arc {
	return ring.ArcAt(p, min(max(t.depth, t.trust.AnchorAt(p).Arc.Depth), maxCellDepth))
}

// roomFor gives the row that a new signer's displaces, or -1. A cell keeps those nearest its centre, as holders are chosen.
func (t *table) roomFor(next row) (out int, room bool) {
	cell := t.cellAt(next.position)
	worse := func(a, b row) bool {
		return cmp.Or(cmp.Compare(min(len(b.Post.Leads), 1), min(len(a.Post.Leads), 1)), cell.Centre().Compare(a.position, b.position)) > 0
	}
	first, _ := t.indexOf(cell.Start)
	end := first
	for out = first; end < len(t.rows) && cell.Contains(t.rows[end].position); end++ {
		if worse(t.rows[end], t.rows[out]) {
			out = end
		}
	}
	if end-first < perCell {
		return -1, true
	}
	return out, worse(t.rows[out], next)
}

func (t *table) dropExpired(now wire.Time) {
	t.rows = slices.DeleteFunc(t.rows, func(r row) bool { return r.Post.Made <= now.Add(-postLife) })
}

// page gives the posts that are wanted, and the stamps of the first few that were taken after a mark.
func (t *table) page(m *wire.PostsAsk) *wire.Posts {
	var news []row
	for _, r := range t.rows {
		if r.mark > m.Mark || m.Mark > t.mark { // the latter is from an earlier run
			news = append(news, r)
		}
	}
	slices.SortFunc(news, func(a, b row) int { return cmp.Compare(a.mark, b.mark) })
	page := &wire.Posts{Mark: t.mark, More: len(news) > pagePosts}
	if page.More {
		news, page.Mark = news[:pagePosts], news[pagePosts-1].mark
	}
	for _, r := range news {
		page.Stamps = append(page.Stamps, r.stamp())
	}
	for _, at := range m.Wanted[:min(len(m.Wanted), pagePosts)] {
		if i, known := t.indexOf(at); known {
			page.Posts = append(page.Posts, t.rows[i].SignedPost)
		}
	}
	return page
}

// claim is what one post says of a position.
type claim struct {
	row
	wire.Lead
}

// claims has those of the posts nearest a position that name an arc there, the nearest first.
func (t *table) claims(at ring.Position) (all []claim) {
	middle, _ := t.indexOf(at)
	for step := range min(2*searched, len(t.rows)) {
		r := t.rows[((middle-searched+step)%len(t.rows)+len(t.rows))%len(t.rows)]
		if i := slices.IndexFunc(r.Post.Leads, func(l wire.Lead) bool { return l.Arc.Contains(at) }); i >= 0 {
			all = append(all, claim{r, r.Post.Leads[i]})
		}
	}
	centre := ring.ArcAt(at, max(t.depth, t.trust.AnchorAt(at).Arc.Depth)).Centre()
	slices.SortFunc(all, func(a, b claim) int { return centre.Compare(a.position, b.position) })
	return all[:min(len(all), perCell)]
}

// likeliest is what most of the first few claims say. There must be one.
func likeliest(claims []claim) wire.Lead {
	votes := map[wire.Hint]int{}
	for _, c := range claims[:min(len(claims), posters)] {
		votes[c.Coordinator]++
	}
	return slices.MaxFunc(claims, func(a, b claim) int { return votes[a.Coordinator] - votes[b.Coordinator] }).Lead
}

// holders has the likeliest coordinator, and then the signers of all the claims.
func (t *table) holders(at ring.Position) (hints []wire.Hint) {
	claims := t.claims(at)
	if claims == nil {
		return nil
	}
	hints = append(hints, likeliest(claims).Coordinator)
	for _, c := range claims {
		if c.signer().ID != hints[0].ID {
			hints = append(hints, c.signer())
		}
	}
	return hints
}

// Lead is the table's word on the arc at a position, which nothing proves. It has no address if the table has none.
func (e *Entry) Lead(at ring.Position) wire.Lead {
	if claims := e.gossip.table.claims(at); claims != nil {
		return likeliest(claims)
	}
	return wire.Lead{}
}
