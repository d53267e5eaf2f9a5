package host

// Connector is a Host that can say when a client's messages wait for a handshake.
type Connector interface {
	// NeedsConnection reports whether packets have reached nobody, and no connection to a peer is open.
	NeedsConnection(to Addr) bool
	// UsesDoors reports whether it is a page. A browser holds each further dial back for twice as long as the last.
	UsesDoors() bool
}
