package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Unwanted

// Unwanted is a client's word that it no longer waits for an answer that it was told is Coming.
type Unwanted struct {
	Query Hash
}

func init() {
	register(249, &Unwanted{})
}
