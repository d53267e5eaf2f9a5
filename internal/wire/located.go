package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:replace ring.Position with:uint64
//msgp:tuple Hint Located Which

// Hint is where a peer was last heard to listen. It is not proved: dialling checks the key.
type Hint struct {
	ID   Key
	Addr string
}

// Located answers a Locate, and redirects a request that named an old cohort or went to a
// voter that does not coordinate. A peer that knows no cohort there gives only nearer peers.
type Located struct {
	Position ring.Position
	Lineage  *Lineage
	// Term says who coordinates, if the sender holds the arc.
	Term  uint64
	Holds bool
	// Hints has the cohort's public members if Holds, and otherwise peers nearer the position. A holder
	// that has stopped for a rival names a few other peers first.
	Hints []Hint
	// Named, in an answer with no proof, is how many of the first Hints are thought to hold the arc. The first of those coordinates.
	Named uint8
	// Time, for a client's lookup, committed the last block in which the cohort ran anything, or a later one if the holder has started since.
	Time *Cert
}

// Which asks for the lineage of a cohort that the receiver has just named. A Located answers it.
type Which struct {
	Cohort Hash
	Serial uint64
	Known  Hash
}

func init() {
	register(1, &Locate{})
	register(2, &Located{})
	register(33, &Which{})
}
