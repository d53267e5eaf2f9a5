package blocklog

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A holder takes only blocks that a certificate proves, so each answer to a Fetch ends at one. When
// the blocks up to the first fit no message they go last first, and each part proves the one before.

const (
	// ChainBytes is where a chain stops growing, if a certificate can end it there.
	ChainBytes    = 2 << 20
	MaxChainBytes = wire.MaxMessageBytes - 64<<10
	// maxChainBlocks is as many as a message of small blocks may hold.
	maxChainBlocks = 1024
)

// Chain answers a Fetch with the blocks that it lacks, up to the one that high certifies.
func (l *Log) Chain(fetch *wire.Fetch, high *wire.Cert) *wire.Chain {
	return l.journal.chain(l.disk, fetch, l.root.Height, high)
}

// Archived answers a Fetch for an ended epoch whose records are still on the disk.
func Archived(disk kv.Reader, fetch *wire.Fetch) *wire.Chain {
	j, clamped := journal{cohort: fetch.Cohort}, *fetch
	clamped.Height = min(fetch.Height, math.MaxUint64-2)
	return j.chain(disk, &clamped, math.MaxUint64-1, nil)
}

// chain reads the blocks that a Fetch lacks: those committed up to last, and then those that high certifies.
func (j *journal) chain(disk kv.Reader, fetch *wire.Fetch, last uint64, high *wire.Cert) *wire.Chain {
	chain := &wire.Chain{Cohort: j.cohort}
	if fetch.Height < last {
		j.addCommitted(disk, chain, fetch, last)
	}
	// A crash can lose the certificate of the last commits. Then high proves them, as its ancestors.
	if chain.Pruned && high != nil && j.hasBlockAt(disk, fetch.Height+1) {
		chain.Pruned = false
	}
	above := fetch.Height + uint64(len(chain.Blocks))
	if high == nil || high.Vote.Height <= above || chain.Pruned || chain.More {
		return chain
	}
	tip := wire.BlockName{Height: high.Vote.Height, Hash: high.Vote.Block}
	blocks := j.ancestry(disk, tip, above, MaxChainBytes-chain.Msgsize())
	switch {
	case uint64(len(blocks)) == tip.Height-above:
		chain.Blocks = append(chain.Blocks, blocks...)
	case len(chain.Blocks) > 0:
		chain.More = true
	default:
		j.addTail(disk, chain, fetch, tip)
	}
	return chain
}

func (j *journal) hasBlockAt(disk kv.Reader, height uint64) (found bool) {
	disk.Scan(j.between(blockRecord, height, height+1), func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

func (j *journal) addCommitted(disk kv.Reader, chain *wire.Chain, fetch *wire.Fetch, last uint64) {
	var blocks []wire.Block
	size, full, enough := 0, false, int(min(cmp.Or(fetch.Bytes, ChainBytes), ChainBytes))
	disk.Scan(j.between(blockRecord, fetch.Height+1, last+1), func(_, value []byte) bool {
		var b wire.Block
		kv.MustParse(value, &b)
		if b.Height != fetch.Height+1+uint64(len(blocks)) {
			return false
		}
		size += len(value)
		full = size > MaxChainBytes || len(blocks) == maxChainBlocks
		if full {
			return false
		}
		blocks = append(blocks, b)
		if cert := j.certAt(disk, b.Height); cert != nil {
			chain.Blocks, chain.Commit = blocks, cert
		}
		return chain.Commit == nil || size < enough && len(blocks) < maxChainBlocks/4
	})
	if full && chain.Commit == nil {
		disk.Scan(j.between(certRecord, fetch.Height+1, last+1), func(_, value []byte) bool {
			chain.Commit = new(wire.Cert)
			kv.MustParse(value, chain.Commit)
			j.addTail(disk, chain, fetch, wire.BlockName{Height: chain.Commit.Vote.Committed(), Hash: chain.Commit.Vote.Commit.Block})
			return false
		})
	}
	chain.Pruned = len(chain.Blocks) == 0
	chain.More = chain.Tail || !chain.Pruned && fetch.Height+uint64(len(chain.Blocks)) < last
}

// addTail goes on from where the asker has got to, or else begins at the certified block.
func (j *journal) addTail(disk kv.Reader, chain *wire.Chain, fetch *wire.Fetch, certified wire.BlockName) {
	if missing := fetch.Missing; missing != nil && missing.Height < certified.Height {
		chain.Blocks = j.ancestry(disk, *missing, fetch.Height, MaxChainBytes)
	}
	if len(chain.Blocks) == 0 {
		chain.Blocks = j.ancestry(disk, certified, fetch.Height, MaxChainBytes)
	}
	chain.Tail, chain.More = true, true
}

// ancestry reads a block and as many as fit of its ancestors above a height, oldest first.
func (j *journal) ancestry(disk kv.Reader, name wire.BlockName, above uint64, room int) (blocks []wire.Block) {
	for name.Height > above && len(blocks) < maxChainBlocks {
		stored := disk.Get(j.keyOf(name))
		room -= len(stored)
		if stored == nil || room < 0 {
			break
		}
		var b wire.Block
		kv.MustParse(stored, &b)
		blocks, name = append(blocks, b), wire.BlockName{Height: b.Height - 1, Hash: b.Parent}
	}
	slices.Reverse(blocks)
	return blocks
}
