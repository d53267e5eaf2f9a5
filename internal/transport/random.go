package transport

import (
	"crypto/rand"
	"encoding/binary"
)

// systemRandom asks the system for every number. A generator in our own memory would repeat its
// nonces and ids in each clone of a virtual machine, and after each restore of its snapshot.
type systemRandom struct{}

func (systemRandom) Uint64() uint64 {
	var drawn [8]byte
	_, _ = rand.Read(drawn[:]) // it never fails
	return binary.LittleEndian.Uint64(drawn[:])
}
