package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Coming

// Coming is a voter's unproved word that a query's answer is large, and so will be slow to arrive.
// With no Bytes it is a coordinator's, about a large vote across arcs: no other large entry is ahead of it.
type Coming struct {
	Query Hash
	Bytes uint32
}

func init() {
	register(141, &Coming{})
}
