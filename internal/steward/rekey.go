package steward

import (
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

// Rekey gives an app a new signing key, and a new secret to seal later writes with. It keeps its id
// and its data, and is of no use until AcceptApp.
func Rekey(old *client.App) (*client.App, *Request, error) {
	generation := old.Sealing[len(old.Sealing)-1].Generation
	switch {
	case old.Grant.Device != nil:
		return nil, nil, errors.New("that is a device's file: revoke it, and make another with `ringcohort device`")
	case generation == math.MaxUint8:
		return nil, nil, errors.New("the app has used all its sealing generations: export it, and import it into a new app")
	}
	app := *old
	app.Signing, app.Charters, app.Peers = identity.NewSeed(), nil, nil
	app.Sealing = append(slices.Clone(old.Sealing), client.SealingSecret{Generation: generation + 1, Secret: identity.NewSeed()})
	key, id := identity.Ed25519.Signer(app.Signing).Key(), old.Grant.Card.App
	app.Grant.Card = wire.Card{Role: wire.RoleApp, Key: key, App: id}
	return &app, &Request{App: &key, AppID: id, Replaces: &old.Grant.Card}, nil
}
