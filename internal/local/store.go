package local

// A Store keeps one copy as a log of numbered records, which any number of tabs or processes share. It sees only sealed bytes.
// Each call is atomic, and takes no lock that outlasts it.
type Store interface {
	// Read gives the records whose numbers are above one, in order.
	Read(after uint64) ([]Record, error)
	// Append adds a record durably if the log ends at that number, which is 0 for an empty log, and reports whether it did.
	// With replaces, the earlier records go.
	Append(last uint64, r Record, replaces bool) (bool, error)
	// Nudged has word that another tab has appended. It may be nil, and may miss some.
	Nudged() <-chan struct{}
	Close()
}

// Record is an entry of a Store. Its Number is below 2^53.
type Record struct {
	Number uint64
	Data   []byte
}
