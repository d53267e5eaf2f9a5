package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:256
//msgp:replace ring.Position with:uint64
//msgp:tuple DatedRead SignedRead Lead Post SignedPost Stamp PostsAsk Posts

// DatedRead is what a client signs so that an entry can ask in its name.
type DatedRead struct {
	Position ring.Position
	Query    Query
	// Made is by the client's clock, and bounds how long the entry can repeat it.
	Made Time
}

// SignedRead comes to an entry in a Locate, and goes on to a coordinator by itself. Answers or a Refusal come back the same way.
type SignedRead struct {
	Read      DatedRead
	Signature Signature
	// Grant is the client's. The entry adds it.
	Grant *Grant
}

// Lead is who coordinates an arc.
type Lead struct {
	Arc         Arc
	Coordinator Hint
}

// Post is a public peer's word on the arcs that it holds. It is a hint.
type Post struct {
	Card  Card
	Addr  string
	Made  Time
	Leads []Lead
}

// SignedPost is signed by the key of the post's card.
type SignedPost struct {
	Post      Post
	Signature Signature
}

// Stamp names a post, by its signer's position.
type Stamp struct {
	Position ring.Position
	Made     Time
}

// PostsAsk asks for the stamps of the posts that a peer has taken since it gave a mark, and for some posts whole.
type PostsAsk struct {
	Mark   uint64
	Wanted []ring.Position
	// Own is the asker's post, if the receiver has not had it.
	Own *SignedPost
}

// Posts answers a PostsAsk. An empty one that nobody asked for only opens a link.
type Posts struct {
	Posts  []*SignedPost
	Stamps []Stamp
	Mark   uint64
	More   bool
}

func init() {
	register(178, &SignedRead{})
	register(179, &PostsAsk{})
	register(180, &Posts{})
}
