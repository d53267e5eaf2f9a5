package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1048576
//msgp:tuple CheckpointSwap

// CheckpointSwap says which checkpoints its sender has, and hands on some that the receiver lacks,
// oldest first. A peer that is asked answers in kind, once it has stored them.
type CheckpointSwap struct {
	Have  []Hash
	Chain []SignedCharter
	// Answer is set by a peer, with the Fingerprint of all that it has.
	Answer      bool
	Fingerprint uint32
}

func init() {
	register(248, &CheckpointSwap{})
}
