package steward

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// appIDOf ties a new app's id to its first key. Ids are public, so without this a request for a new
// app could name another's, and no steward could tell.
func appIDOf(first wire.Key) wire.ID {
	sum := sha256.Sum256(append([]byte("app"), first[:]...))
	return wire.ID(sum[:])
}

// Rekey gives an app a new signing key, and a new secret to seal with once the old keys are revoked.
// It keeps its id and its data, and is of no use until AcceptApp. The new file also opens whatever
// the other files of the same app do.
func Rekey(old *client.App, others ...*client.App) (*client.App, *Request, error) {
	app := *old
	app.Signing, app.Charters, app.Peers, app.Entries, app.Sealing, app.Predecessors = identity.NewSeed(), nil, nil, nil, nil, nil
	var generation, lostFrom uint8
	for _, file := range append([]*client.App{old}, others...) {
		switch {
		case file.Grant.Device != nil:
			return nil, nil, errors.New("that is a device's file: revoke it, and make another with `ringcohort device`")
		case file.Members && len(others) > 0:
			return nil, nil, errors.New("the files of an app with members cannot be merged: rekey from the one that was accepted")
		case file.Grant.Card.App != old.Grant.Card.App || file.Blinding != old.Blinding:
			return nil, nil, errors.New("the files are not of the same app")
		}
		newest := file.Sealing[len(file.Sealing)-1].Generation
		generation = max(generation, newest)
		if from := file.Loss.From; from != 0 {
			lostFrom = min(from, cmp.Or(lostFrom, from))
		}
		if file.Checksum == "" && len(appendNew(slices.Clip(old.Sealing), file.Sealing...)) > len(old.Sealing) {
			app.Checksum = "" // it brings a secret that may be mistyped
		}
		app.Sealing = appendNew(app.Sealing, file.Sealing...)
		for _, p := range append(slices.Clip(file.Predecessors), client.Predecessor{Key: file.Grant.Card.Key, Generation: newest}) {
			i := slices.IndexFunc(file.Sealing, func(s client.SealingSecret) bool { return s.Generation == p.Generation })
			if len(others) > 0 && p.Secret == 0 && i >= 0 {
				p.Secret = file.Sealing[i].Fingerprint()
			}
			app.Predecessors = appendNew(app.Predecessors, p)
		}
	}
	if generation == math.MaxUint8 {
		return nil, nil, errors.New("the app has used all its sealing generations: export it, and import it into a new app")
	}
	app.Sealing = append(app.Sealing, client.SealingSecret{Generation: generation + 1, Secret: identity.NewSeed()})
	if len(old.Charters) == 0 && len(old.Sealing) > 1 { // it was never accepted, so a rival of its generation may have been
		app.NoteLoss(old.Sealing[len(old.Sealing)-1].Generation)
	}
	if len(others) > 0 {
		app.NoteLoss(lostFrom) // a file that was given up may have had the first one's mark
	}
	key, id := identity.Ed25519.Signer(app.Signing).Key(), old.Grant.Card.App
	app.Grant.Card = wire.Card{Role: wire.RoleApp, Key: key, App: id}
	return &app, &Request{App: &key, AppID: id, Replaces: &old.Grant.Card}, nil
}

func appendNew[T comparable](list []T, more ...T) []T {
	for _, element := range more {
		if !slices.Contains(list, element) {
			list = append(list, element)
		}
	}
	return list
}
