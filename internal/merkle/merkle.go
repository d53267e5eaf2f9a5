// Package merkle lets one signature prove each of many hashes, with RFC 6962 trees.
package merkle

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// usualDepth is the longest path that is checked without allocating.
const usualDepth = 16

// Tree holds each level's hashes, leaves first.
type Tree [][]wire.Hash

// New builds a tree. Leaves must come from wire.Sum, whose label sets them apart from inner nodes.
func New(leaves []wire.Hash) Tree {
	tree := Tree{leaves}
	for level := leaves; len(level) > 1; tree = append(tree, level) {
		above := make([]wire.Hash, 0, (len(level)+1)/2)
		for ; len(level) > 1; level = level[2:] {
			above = append(above, wire.Hash(tlog.NodeHash(tlog.Hash(level[0]), tlog.Hash(level[1]))))
		}
		level = append(above, level...)
	}
	return tree
}

// Root is zero for a tree with no leaves.
func (t Tree) Root() wire.Hash {
	if top := t[len(t)-1]; len(top) > 0 {
		return top[0]
	}
	return wire.Hash{}
}

// Path proves the leaf at index.
func (t Tree) Path(index int) []wire.Hash {
	path := make([]wire.Hash, 0, len(t)-1)
	for _, level := range t {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// Proves reports whether path leads from leaf, at index among count, to root.
func Proves(root wire.Hash, count uint32, leaf wire.Hash, index uint32, path []wire.Hash) bool {
	proof := make(tlog.RecordProof, 0, usualDepth)
	for _, hash := range path {
		proof = append(proof, tlog.Hash(hash))
	}
	return tlog.CheckRecord(proof, int64(count), tlog.Hash(root), int64(index), tlog.Hash(leaf)) == nil
}
