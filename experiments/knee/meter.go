package main

import (
	"reflect"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// certBytes is a certificate's size after compression.
const certBytes = 990

// meter counts what a holder has sent since it was reset.
type meter struct {
	// byKind has the encoded bytes of each kind of message.
	byKind map[string]int
	// messages counts those.
	messages map[string]int
	// signatures are those in the entries that it has proposed, each of which every voter checks.
	signatures int
	proposed   wire.Round

	// A message goes to many, and is encoded once.
	last    wire.Message
	encoded []byte
}

func (m *meter) reset() { m.byKind, m.messages, m.signatures = map[string]int{}, map[string]int{}, 0 }

func (m *meter) count(_ host.Addr, sent wire.Message) wire.Message {
	if m.byKind == nil {
		return sent
	}
	if sent != m.last {
		m.last, m.encoded = sent, wire.Encode(m.encoded[:0], sent)
	}
	kind := reflect.TypeOf(sent).Elem().Name()
	m.byKind[kind] += len(m.encoded) + unsharedBytes(sent)
	m.messages[kind]++
	if p := wire.ProposalIn(sent); p != nil && p.Block.Round.After(m.proposed) {
		m.proposed = p.Block.Round
		m.signatures += unsharedSignatures(p.Block.Entries)
	}
	return sent
}

// Among thousands of arcs, two transfers seldom have their other votes in one block. Here they often do, and
// share its certificate. So each is counted as if it had one of its own.

func unsharedSignatures(entries []wire.Entry) (count int) {
	const quorum = 13
	for i := range entries {
		if entries[i].Step == wire.StepVote {
			count++
		}
		for _, receipt := range entries[i].Evidence {
			count += quorum * len(receipt.Results)
		}
	}
	return count
}

type shardsOf struct {
	cohort wire.Hash
	round  wire.Round
}

var unsharedInShard = map[shardsOf]int{}

// unsharedBytes is the certificates that a message would also carry, less the Merkle paths that it would not.
func unsharedBytes(m wire.Message) int {
	switch m := m.(type) {
	case *wire.Manifest: // it is sent before its shards
		const shardBytes, mostShards = 1060, 53
		unsharedInShard[shardsOf{m.Cohort, m.Round}] = unsharedBytes(m.Proposal) / min(int(m.Bytes-1)/shardBytes+1, mostShards)
		return 0
	case *wire.Shard:
		return unsharedInShard[shardsOf{m.Cohort, m.Round}]
	}
	if shortcut, ok := m.(*wire.Shortcut); ok && shortcut.Votes != nil {
		return (len(shortcut.Votes.Results) - 1) * certBytes
	}
	results, blocks, hashes := 0, map[wire.Hash]bool{}, map[wire.Hash]bool{}
	for _, entry := range entriesIn(m) {
		for _, receipt := range entry.Evidence {
			results, blocks[receipt.Cert.Vote.Block] = results+len(receipt.Results), true
			for _, proven := range receipt.Results {
				for _, hash := range proven.Path {
					hashes[hash] = true
				}
			}
		}
	}
	return (results-len(blocks))*certBytes - len(hashes)*len(wire.Hash{})
}

func entriesIn(m wire.Message) (entries []wire.Entry) {
	if p := wire.ProposalIn(m); p != nil {
		return p.Block.Entries
	}
	if chain, ok := m.(*wire.Chain); ok {
		for i := range chain.Blocks {
			entries = append(entries, chain.Blocks[i].Entries...)
		}
	}
	return entries
}
