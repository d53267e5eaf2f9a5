package v5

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

// outline is never 0, except under the rules that remember none.
func (p *part) outline() uint64 {
	if !p.rules5() {
		return 0
	}
	shape := p.shape(false)
	return binary.BigEndian.Uint64(shape[:]) | 1
}

// secret is the note of the request's values.
func (p *part) secret() uint64 {
	i := slices.IndexFunc(p.txn.Ops, func(op wire.Op) bool { return len(op.Value) > 0 })
	if i < 0 || !p.rules5() {
		return 0
	}
	return uint64(noteOf(p.txn.Ops[i].Value))
}

const differentRequest = "the request id was used for a different request: give this one a new id"

// refuseAsDifferent gives the remembered shape to a request that differs from it only in fingerprints.
// Any other gets an empty one, or a device could test guesses at requests on keys that it may not read.
//
// After a rekey, the second release's clients make other fingerprints than later ones do, and an old file cannot make
// the new ones. They take a mismatch to mean that nothing was applied, so they get a verdict which leaves that open.
func (p *part) refuseAsDifferent(m *memo) {
	why, alike := failure{wire.VerdictMismatch, differentRequest}, m.Outline != 0 && m.Outline == p.outline()
	if alike && m.Verdict == wire.VerdictCommitted && m.Secret != p.secret() {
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
		p.result.Ops[0].Item = m.Secret
	}
}
