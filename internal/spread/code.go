package spread

import (
	"bytes"
	"errors"

	"github.com/klauspost/reedsolomon"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// packetBytes is the longest shard that travels in one packet.
	packetBytes = 1060
	// maxNeed bounds the work of rebuilding, which grows with its cube, and lets a word have a bit for each shard. Longer proposals have longer shards.
	maxNeed = 53
	// There is one spare shard for each sparePer, or part of that. They cover lost packets and a carrier that stalls.
	sparePer  = 5
	maxShards = maxNeed + (maxNeed+sparePer-1)/sparePer
	// maxCarriedBytes bounds a proposal that is cut up. Larger transactions are spread as parcels.
	maxCarriedBytes = 4 << 20
)

var errNoProposal = errors.New("the shards hold no proposal for their round")

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// shape is how many shards rebuild so many bytes, and how many are made.
func shape(size int) (need, all int) {
	need = min(ceilDiv(size, packetBytes), maxNeed)
	return need, need + ceilDiv(need, sparePer)
}

// newCode starts no goroutines, and remembers nothing of the shards that senders chose to leave out.
func newCode(need, all int) reedsolomon.Encoder {
	code, err := reedsolomon.New(need, all-need, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		panic(err) // every shape is valid
	}
	return code
}

// Cut makes the shards of a round's encoded proposal, whose memory they take over, and a manifest that names no carriers yet.
func Cut(cohort wire.Hash, round wire.Round, encoded []byte) (m *wire.Manifest, shards []*wire.Shard) {
	code := newCode(shape(len(encoded)))
	pieces, _ := code.Split(encoded) // these fail only for no bytes at all
	_ = code.Encode(pieces)
	m = &wire.Manifest{Cohort: cohort, Round: round, Bytes: uint32(len(encoded)), Carriers: make([]byte, len(pieces))}
	for i, data := range pieces {
		shards = append(shards, &wire.Shard{Cohort: cohort, Round: round, Index: uint8(i), Data: data})
		m.Sums = append(m.Sums, shards[i].Sum())
	}
	return m, shards
}

// wellFormed reports whether a manifest could have come from Cut.
func wellFormed(m *wire.Manifest) bool {
	if m.Bytes == 0 || m.Bytes > maxCarriedBytes {
		return false
	}
	_, all := shape(int(m.Bytes))
	return len(m.Sums) == all && len(m.Carriers) == all
}

// join rebuilds a proposal from enough of its shards. Those that have not come are nil.
func join(m *wire.Manifest, shards [][]byte) (*wire.Proposal, error) {
	need, all := shape(int(m.Bytes))
	if err := newCode(need, all).ReconstructData(shards); err != nil {
		return nil, err
	}
	decoded, err := wire.Decode(bytes.Join(shards[:need], nil)[:m.Bytes])
	if p, ok := decoded.(*wire.Proposal); ok && p.Cohort == m.Cohort && p.Block.Round == m.Round {
		return p, nil
	}
	return nil, errors.Join(errNoProposal, err)
}
