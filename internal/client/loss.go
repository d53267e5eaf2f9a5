package client

import (
	"cmp"
	"errors"
	"math/rand/v2"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Loss is an app file's record that another file was given up, with secrets that this one lacks. Its writes
// tell the arcs, which then replace the names that those secrets may have sealed.
type Loss struct {
	// From is the earliest generation of such a secret.
	From uint8 `json:"from_generation"`
	// Mark passes down ordinary rekeys, and is drawn afresh at each further loss or merge.
	Mark uint32 `json:"mark"`
}

// NoteLoss records that the file may lack secrets from a generation on.
func (a *App) NoteLoss(from uint8) {
	if from != 0 {
		a.Loss = Loss{From: min(from, cmp.Or(a.Loss.From, from)), Mark: rand.Uint32()}
	}
}

const maxLegible = 1 << 14

// spareNames admits a write once it tells of the loss only where it cannot open the stored name. An arc would
// otherwise move a sound name to the newest secret, and the loss of that would hide a key which does not need it.
func (r *request) spareNames() {
	c, k := r.client, r.client.keys
	if k.loss == 0 {
		r.admit()
		return
	}
	reads := map[wire.Name]func(){}
	for i := range r.ops {
		op, name := &r.ops[i], r.ops[i].Name
		if op.Kind == wire.OpPut || op.Kind == wire.OpDelete || txn.NoteOf(op.Label) != k.loss || reads[name] != nil {
			continue
		}
		if k.legible[name] {
			r.hideLoss(name)
			continue
		}
		ask := func(answered func(courier.Delivery)) *courier.Errand {
			return c.courier.Read(name.Position(k.app), wire.Query{App: k.app, Ops: []wire.Op{{Kind: wire.OpList, Name: justBefore(name), Limit: 1, Amount: wire.WantVersion}}}, answered)
		}
		reads[name] = within(c, r.left(), ask, func(d courier.Delivery) (bool, error) { return k.opensName(name, d.Answer.Ops), nil }, func(opens bool, err error) {
			if failure, failed := errors.AsType[*Error](err); failed {
				r.fail(failure)
				return
			}
			if opens {
				r.hideLoss(name)
			}
			if delete(reads, name); len(reads) == 0 {
				r.abandon = nil
				r.admit()
			}
		})
	}
	if len(reads) == 0 {
		r.admit()
		return
	}
	r.abandon = func() {
		for i := range r.ops {
			if cancel := reads[r.ops[i].Name]; cancel != nil {
				cancel()
			}
		}
	}
}

func (k *keyring) opensName(name wire.Name, found []wire.OpResult) bool {
	if len(found) != 1 || len(found[0].Keys) == 0 {
		return false
	}
	if _, err := k.openLabel(name, found[0].Keys[0].Label); err != nil {
		return false
	}
	if k.legible == nil || len(k.legible) >= maxLegible {
		k.legible = map[wire.Name]bool{}
	}
	k.legible[name] = true
	return true
}

func (r *request) hideLoss(name wire.Name) {
	k := r.client.keys
	for i := range r.ops {
		if op := &r.ops[i]; op.Name == name && len(op.Label) > 0 {
			plain, _ := k.open(useLabel, name.Key, op.Label) // this keyring sealed it
			op.Label = k.sealWith(op.Label[0], 0, r.client.host.Rand(), useLabel, name.Key, plain)
		}
	}
}
