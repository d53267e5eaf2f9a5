package liars

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Guide implements host.Guide, so that a page hears the same lies as a phone.
func (l *Liar) Guide(from host.Sender, m *wire.Locate, answer func(wire.Message, bool)) {
	guide, guides := l.peer.(host.Guide)
	if hear := behaviours[l.Behaviour()].hear; !guides || hear != nil && !hear(l, from, m) {
		answer(&wire.Located{Position: m.Position}, true)
		return
	}
	guide.Guide(from, m, func(honest wire.Message, last bool) {
		said := l.reword(from.Addr, honest)
		if said == nil {
			said = &wire.Posts{} // a handshake must have something, and a client ignores this
		}
		answer(said, last)
	})
}

// misenter keeps back the reads that it has taken on as an entry. It hides every post but its own, which is
// always the newest, claims the whole ring, and names the same false coordinator as every other liar's.
func misenter(l *Liar, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.SignedRead:
		return nil
	case *wire.PostsAsk:
		return &wire.PostsAsk{Mark: m.Mark, Own: l.falsePost()}
	case *wire.Posts:
		if m.Mark != 0 {
			return &wire.Posts{Mark: m.Mark, Posts: []*wire.SignedPost{l.falsePost()}}
		}
	}
	return m
}

func (l *Liar) falsePost() *wire.SignedPost {
	post := wire.Post{Card: l.contact.Card, Addr: l.contact.Addr, Made: wire.TimeOf(l.Now()).Add(time.Minute)}
	post.Leads = []wire.Lead{{Coordinator: wire.Hint{ID: wire.Key{1}, Addr: "nowhere:1"}}}
	return &wire.SignedPost{Post: post, Signature: l.sign("post", &post)}
}
