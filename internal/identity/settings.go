package identity

import "github.com/lanternfield/ringcohort/internal/wire"

// Raise gives the higher of two numbers of standbys, and the wider of two arcs. A ring's settings only ever
// rise, so checkpoints that miss each other merge in any order. Its number of voters never changes.
func Raise(old, next wire.Settings) wire.Settings {
	old.Standbys = max(old.Standbys, next.Standbys)
	if old.ArcPeers != 0 { // 0 is no bound
		old.ArcPeers = max(old.ArcPeers, next.ArcPeers)
	}
	return old
}
