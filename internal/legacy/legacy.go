// Package legacy runs the blocks that earlier releases stored, under rules 3 to 7.
//
// Some voters may have applied such a block while others have only stored it, and a client may hold its
// receipt. So it must come out exactly as it did, faults included. Packages v5 and v7 are frozen copies of
// the part of txn that ran a block. They share no code with txn, so that no change to the live rules can reach them.
//
// Never mend or speed up anything in them. Only blocklog calls this package, and it takes no requests.
package legacy

import (
	"bytes"
	"errors"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	v5 "github.com/lanternfield/ringcohort/internal/legacy/v5"
	v7 "github.com/lanternfield/ringcohort/internal/legacy/v7"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type (
	// Context is where and when a block runs.
	Context = v7.Context
	// Effect is what a block came to.
	Effect = v7.Effect
)

// ErrNewerEntry means that a block has an entry which its rules' releases could not have read.
var ErrNewerEntry = errors.New("an entry has a field that the cohort's rules lack")

// Runs reports whether blocks of some rules are this package's to run.
func Runs(rules uint32) bool { return rules <= 7 }

// Execute runs a block that is certified.
func Execute(layer *kv.Layer, at Context, entries []wire.Entry) Effect {
	if at.Rules <= 5 {
		return Effect(v5.Execute(layer, earlier(at), entries))
	}
	return v7.Execute(layer, at, entries)
}

// Check is Execute for a block that no honest voter may have signed. After an error the layer is of no use.
func Check(layer *kv.Layer, at Context, entries []wire.Entry) (Effect, error) {
	if slices.ContainsFunc(entries, isNewer) {
		return Effect{}, ErrNewerEntry
	}
	if at.Rules <= 5 {
		effect, err := v5.Check(layer, earlier(at), entries)
		return Effect(effect), err
	}
	return v7.Check(layer, at, entries)
}

// isNewer clears the fields that these rules had, so that it finds any which is added later.
func isNewer(e wire.Entry) bool {
	for i := range e.Signed.Txns {
		if t := &e.Signed.Txns[i]; len(t.Hashlocks) > 0 || slices.ContainsFunc(t.Ops, func(op wire.Op) bool { return op.Apart != 0 }) {
			return true
		}
	}
	e.Step, e.Evidence = 0, nil
	e.Signed.Grant, e.Signed.Bodies, e.Signed.Signature, e.Signed.Txns = wire.Grant{}, nil, wire.Signature{}, nil
	return !bytes.Equal(wire.Bytes(&e), wire.Bytes(new(wire.Entry)))
}

// Settled is the least time that the next block may have.
func Settled(state kv.Reader, at Context) wire.Time {
	if at.Rules <= 5 {
		return v5.Settled(state, earlier(at))
	}
	return v7.Settled(state, at)
}

func earlier(at Context) v5.Context {
	return v5.Context{Arc: at.Arc, Rules: at.Rules, Height: at.Height, Time: at.Time, Began: at.Began, Tally: at.Tally, Full: at.Full}
}
