package client

import (
	"cmp"
	"math/rand/v2"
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
