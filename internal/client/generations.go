package client

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Predecessor is an app file that a rekey replaced. Until its key is revoked, it and its devices
// may still be in use, so nothing is sealed with a later generation than they can open.
type Predecessor struct {
	Key        wire.Key `json:"key"`
	Generation uint8    `json:"generation"`
	// Secret is the fingerprint of its secret. It is set where files were merged, which may leave several of a generation.
	Secret int64 `json:"secret_fingerprint,omitempty,string"`
}

// advance seals from now on with the newest generation that every file still in use can open.
func (k *keyring) advance(revoked func(wire.Key) bool) {
	k.sealing = k.newest
	for _, p := range k.predecessors {
		if !revoked(p.Key) && k.sealers[p.Generation] != nil {
			k.sealing = min(k.sealing, p.Generation)
		}
	}
	for _, p := range slices.Backward(k.predecessors) {
		if secret, ok := k.byFingerprint[p.Secret]; ok && p.Generation == k.sealing && slices.Contains(k.sealers[k.sealing], secret.sealer) && !revoked(p.Key) {
			k.prefer(p.Generation, secret)
		}
	}
}

// prefer makes a secret the one that seals and marks, of those of its generation.
func (k *keyring) prefer(generation uint8, s secret) {
	sealers := k.sealers[generation]
	i := slices.Index(sealers, s.sealer)
	sealers[0], sealers[i] = sealers[i], sealers[0]
	k.markers[generation] = s.marker
}

// SealingRecord is the blinded name of a counter that no listing shows. It holds the fingerprint
// of the newest secret that an admitted file of the app has, or 0.
func (a *App) SealingRecord() string { return blindedText(newKeyring(a).sealingRecord) }

// HasSecret reports whether the file has the sealing secret with a fingerprint.
func (a *App) HasSecret(fingerprint int64) bool {
	return slices.ContainsFunc(a.Sealing, func(s SealingSecret) bool { return s.Fingerprint() == fingerprint })
}

// Fingerprint tells secrets apart. It is positive, and small enough that two can be subtracted.
func (s SealingSecret) Fingerprint() int64 {
	sum := sha256.Sum256(slices.Concat([]byte("ringcohort sealing fingerprint 1"), s.Secret[:]))
	return int64(binary.BigEndian.Uint64(sum[:])>>2) | 1
}
