package wire

import "encoding/binary"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1048576
//msgp:tuple CheckpointSwap

// CheckpointSwap says which checkpoints its sender has, and hands on some that the receiver lacks,
// oldest first. A peer that is asked answers in kind, once it has stored them.
type CheckpointSwap struct {
	Have  []Hash
	Chain []SignedCharter
	// Answer is set by a peer, with the Fingerprint of all that it has. In a question, Fingerprint may be a number to echo.
	Answer      bool
	Fingerprint uint32
}

// Echo is what the answer to a numbered question adds to its Have.
func Echo(number uint32) (echo Hash) {
	binary.BigEndian.PutUint32(echo[:], number)
	return echo
}

func init() {
	register(248, &CheckpointSwap{})
}
