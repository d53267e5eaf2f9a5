package txn

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// sameRequest reports whether a memo is of this request. The first release's clients sent no
// fingerprints, so a resend of one of their requests is compared without.
func (p *part) sameRequest(m *memo) bool {
	return m.Shape == p.shape(true) || m.Shape == p.shape(false)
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
		op.Label, op.Value = nil, nil
		if !fingerprints && op.Kind != wire.OpAdd {
			op.Amount = 0
		}
		buf, _ = op.MarshalMsg(buf) // an op always encodes
	}
	return buf
}

// outline is never 0, except under the rules that remember none. Two that differ only by their secrets
// give the difference of those secrets' generations.
func (p *part) outline() uint64 {
	if !p.SinceRules5() {
		return 0
	}
	shape := p.shape(false)
	return binary.BigEndian.Uint64(shape[:]) ^ uint64(generationOf(p.txn.Ops)^1)<<1 | 1
}

// generationOf is that of the secret which sealed some ops, which is a value's first byte. It is 1 if they have no value.
func generationOf(ops []wire.Op) uint8 {
	if i := slices.IndexFunc(ops, func(op wire.Op) bool { return len(op.Value) > 0 }); i >= 0 {
		return ops[i].Value[0]
	}
	return 1
}

const differentRequest = "the request id was used for a different request: give this one a new id"

// refuseAsDifferent gives the remembered shape to a request that differs from it only in fingerprints.
// Any other gets an empty one, or a device could test guesses at requests on keys that it may not read.
//
// After a rekey, the second release's clients make other fingerprints than later ones do, and an old file cannot make
// the new ones. They take a mismatch to mean that nothing was applied, so they get a verdict which leaves that open.
func (p *part) refuseAsDifferent(m *memo) {
	difference, generation := (m.Outline^p.outline())>>1, generationOf(p.txn.Ops)
	why, alike := failure{wire.VerdictMismatch, differentRequest}, m.Outline != 0 && difference <= math.MaxUint8
	remembered := generation ^ uint8(difference)
	if alike && m.Verdict == wire.VerdictCommitted && max(generation, remembered) > 1 {
		why.verdict = wire.VerdictTooOld
	}
	p.refuse(why)
	if p.result.Verdict != why.verdict || m.Outline == 0 {
		return
	}
	p.result.Ops = []wire.OpResult{{}}
	if alike {
		p.result.Ops[0].Value = bytes.Clone(m.Shape[:])
	}
	if why.verdict == wire.VerdictTooOld {
		p.result.Ops[0].Item = uint64(remembered)
	}
}

// AppliedUnder is the generation of the secret that sealed a committed request, if a mismatch may be a resend of it, or 0.
func AppliedUnder(mismatch *wire.Result) uint8 {
	if len(mismatch.Ops) == 0 {
		return 0
	}
	return uint8(mismatch.Ops[0].Item)
}

// VerdictOf is a result's verdict for a sender that can tell its own resends by their fingerprints.
func VerdictOf(result *wire.Result) wire.Verdict {
	if result.Verdict == wire.VerdictTooOld && result.Detail == differentRequest {
		return wire.VerdictMismatch
	}
	return result.Verdict
}

// MayBeRemembered reports whether the arc that gave a mismatch could know these checks and ops as the
// request with that id. A memo made before rules 5 rules nothing out.
func MayBeRemembered(mismatch *wire.Result, checks []wire.Check, ops []wire.Op) bool {
	shape := shapeOf(appendShape(nil, checks, ops, true))
	return len(mismatch.Ops) == 0 || bytes.Equal(mismatch.Ops[0].Value, shape[:])
}
