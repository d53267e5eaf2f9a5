package safety

import (
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// SignBridge signs that a cohort descends from one in which the signer voted, if the signer's own path to it passes through
// that one. The signature names both ends, so it is true for good and needs no promise on the disk.
func SignBridge(t *identity.Trust, signer identity.Signer, start wire.Hash, end *lineage.Proved) (signature wire.Signature, ok bool) {
	if from := end.Descends(t, start); from == nil || from.Seat(signer.Key()) < 0 {
		return signature, false
	}
	return signer.Sign(t.Digest(lineage.PurposeBridge, new(wire.BridgeVote(start, end.ID)))), true
}
