package txn

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// sameRequest reports whether a memo is of this request. The first release's clients sent no
// fingerprints, so a resend of one of their requests is compared without.
func (p *part) sameRequest(m *memo) bool {
	return isShape(m.Shape, p.shape(true)) || isShape(m.Shape, p.shape(false)) || m.Tag != 0 && m.Tag == p.tag()
}

// shape hashes the transaction without its times and sealed bytes, which differ by route.
func (p *part) shape(fingerprints bool) wire.ID {
	p.scratch = appendShape(p.scratch[:0], p.txn.Checks, p.txn.Ops, fingerprints)
	return shapeOf(p.scratch)
}

func shapeOf(encoded []byte) wire.ID {
	sum := sha256.Sum256(encoded)
	return wire.ID(sum[:])
}

func appendShape(buf []byte, checks []wire.Check, ops []wire.Op, fingerprints bool) []byte {
	for i := range checks {
		buf = wire.Append(buf, &checks[i])
	}
	for _, op := range ops {
		op.Label, op.Value, op.Apart = nil, nil, 0
		if !fingerprints && hasFingerprint(op) {
			op.Amount = 0
		}
		buf, _ = op.MarshalMsg(buf) // an op always encodes
	}
	return buf
}

func hasFingerprint(op wire.Op) bool { return op.Kind != wire.OpAdd && op.Amount != 0 }

func (p *part) outline() uint64 { return outlineOf(p.shape(false)) }

// outlineOf is never 0, which marks a memo of rules 3 or 4.
func outlineOf(shape wire.ID) uint64 { return binary.BigEndian.Uint64(shape[:]) | 1 }

// secret is the Note of the request's values. A record has none.
func (p *part) secret() uint64 {
	i := slices.IndexFunc(p.txn.Ops, func(op wire.Op) bool { return len(op.Value) > 0 && !IsRecord(op.Name) })
	if i < 0 {
		return 0
	}
	return uint64(NoteOf(p.txn.Ops[i].Value))
}

const differentRequest = "the request id was used for a different request: give this one a new id"

// refuseAsDifferent gives the remembered shape to a request that is known to differ from it only in fingerprints.
// Any other gets an empty one, or a device could test guesses at requests on keys that it may not read.
//
// A file that lacks the secret of those fingerprints cannot make them, so its resend looks like another request.
// If another secret may have keyed them, the verdict therefore leaves the outcome open, and names that secret.
func (p *part) refuseAsDifferent(m *memo) {
	why, told := failure{wire.VerdictMismatch, differentRequest}, wire.OpResult{}
	alike := isOutline(m.Outline, p.outline())
	if alike {
		told.Value = bytes.Clone(m.Shape[:])
	}
	switch {
	case alike && isInherited(*m), m.Outline == 0 && p.mayBeResendOf(m):
		why.verdict, told.Item = wire.VerdictTooOld, uint64(unknownSecret)
	case alike && m.Secret != p.secret():
		why.verdict, told.Item = wire.VerdictTooOld, m.Secret
	}
	if p.refuse(why); p.result.Verdict == why.verdict {
		p.result.Ops = []wire.OpResult{told}
	}
}

// unknownSecret stands for one that earlier rules did not note. No file has it, since a SecretNote is odd.
const unknownSecret Note = 2

// mayBeResendOf judges by the little that rules 3 and 4 kept: which ops a yes had at the position, and what kind of key each left.
func (p *part) mayBeResendOf(m *memo) bool {
	var here []int
	for j, i := range p.opCells {
		if i >= 0 && p.cells[i].at == m.at {
			here = append(here, j)
		}
	}
	gave := func(j int, result wire.OpResult) bool {
		op := &p.txn.Ops[j]
		return int(result.Op) == j && (!makesKey(op) || result.Kind == kindFor(op.Kind))
	}
	fingerprinted := p.shape(true) != p.shape(false)
	return fingerprinted && (m.Verdict != wire.VerdictCommitted || slices.EqualFunc(here, m.Ops, gave))
}

// AppliedUnder names the secret of a remembered request's fingerprints, if a mismatch may be a resend of it, or is 0.
func AppliedUnder(mismatch *wire.Result) Note {
	if len(mismatch.Ops) == 0 {
		return 0
	}
	return Note(mismatch.Ops[0].Item)
}

// VerdictOf is a result's verdict for a sender that can tell its own resends by their fingerprints.
func VerdictOf(result *wire.Result) wire.Verdict {
	if result.Verdict == wire.VerdictTooOld && result.Detail == differentRequest {
		return wire.VerdictMismatch
	}
	return result.Verdict
}

// MayBeRemembered reports whether the arc that gave a mismatch could know these checks and ops as the
// request with that id. A memo of rules 3 or 4 gives no shape, and so rules no fingerprints out.
func MayBeRemembered(mismatch *wire.Result, checks []wire.Check, ops []wire.Op) bool {
	if len(mismatch.Ops) == 0 || len(mismatch.Ops[0].Value) == 0 {
		return AppliedUnder(mismatch) == unknownSecret
	}
	told := mismatch.Ops[0].Value
	return len(told) == idBytes && isShape(wire.ID(told), shapeOf(appendShape(nil, checks, ops, true)))
}
