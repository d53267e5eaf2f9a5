package client

import (
	"encoding/binary"
	"strconv"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// useFingerprint lies apart from the other uses, whose numbers are fixed.
const useFingerprint use = 128

// fingerprint marks each sealed value with its plain text, so that arcs can tell a resend from another
// request with the same id. The id goes into it, so equal values of different requests look unrelated.
func (k *keyring) fingerprint(requestID string, plain []Op, sealed []wire.Op) {
	for i := range plain {
		if plain[i].hasValue() {
			sum := k.blind(useFingerprint, strconv.Quote(requestID)+string(plain[i].Value))
			sealed[i].Amount = int64(binary.BigEndian.Uint64(sum[:]))
		}
	}
}
