package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple DialMe Dialling Dialled

// DialMe asks a peer to connect to the asker. It is the only request of its connection.
type DialMe struct {
	// Addr is where the asker claims to be. The helper dials nothing unless the request came from that host.
	Addr  string
	Nonce ID
}

// Dialling is all that the helper says on the connection that it makes.
type Dialling struct {
	Nonce ID
}

// Dialled answers a DialMe, once the helper has finished.
type Dialled struct {
	// Seen is the IP address that the request came from, and Tried whether the helper dialled it.
	Seen  [16]byte
	Tried bool
}

func init() {
	register(100, &DialMe{})
	register(101, &Dialling{})
	register(102, &Dialled{})
}
