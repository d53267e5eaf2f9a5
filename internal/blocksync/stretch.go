package blocksync

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// stretch is fetched blocks, each the parent of the next, and true certificates that prove them.
type stretch struct {
	blocks []safety.Block
	certs  []safety.Cert
}

// link hashes the blocks above a height, as far as each follows the last.
func link(blocks []wire.Block, above uint64) (s stretch) {
	for i := range blocks {
		b := &blocks[i]
		if len(s.blocks) > 0 && b.Parent != s.blocks[len(s.blocks)-1].Hash() {
			break
		}
		if b.Height > above {
			s.blocks = append(s.blocks, safety.HashBlock(b))
		}
	}
	return s
}

// through counts the blocks up to and including one, or is 0.
func (s stretch) through(hash wire.Hash) int {
	return 1 + slices.IndexFunc(s.blocks, func(b safety.Block) bool { return b.Hash() == hash })
}

// provedBy keeps the blocks that the certificates commit or certify.
func (s stretch) provedBy(certs []safety.Cert) stretch {
	count := stretch{s.blocks, certs}.committed()
	for _, cert := range certs {
		count = max(count, s.through(cert.Record().Vote.Block))
	}
	return stretch{blocks: s.blocks[:count]}
}

// committed counts the blocks that the certificates commit.
func (s stretch) committed() (count int) {
	for _, cert := range s.certs {
		if cert.Record().Vote.Commit != nil {
			count = max(count, s.through(cert.Record().Vote.Commit.Block))
		}
	}
	return count
}

// before joins the blocks to a proved tail, if they hold its parent.
func (s stretch) before(tail stretch) (joined stretch, ok bool) {
	if len(tail.blocks) == 0 {
		return stretch{}, false
	}
	count := s.through(tail.blocks[0].Record().Parent)
	return stretch{slices.Concat(s.blocks[:count], tail.blocks), tail.certs}, count > 0
}

func (s stretch) parent() *wire.BlockName {
	if len(s.blocks) == 0 {
		return nil
	}
	return &wire.BlockName{Height: s.blocks[0].Record().Height - 1, Hash: s.blocks[0].Record().Parent}
}

func (s stretch) bytes() (total int) {
	for _, b := range s.blocks {
		total += len(wire.Bytes(b.Record()))
	}
	return total
}
