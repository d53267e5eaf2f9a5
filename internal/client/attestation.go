package client

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// An attestation says that a file's secrets have read all of the app's keys, or that its owner has compared them.
// It spares every later client with those secrets the search. It is a counter that no listing shows, and unlike a
// key's, its place does not depend on the secrets, so a mistyped file finds it too.

// attestationGroups has one group in each half of the ring, so that no one arc's outage hides both.
type attestationGroups [2]wire.ID

func attestationGroupsOf(app wire.ID) (groups attestationGroups) {
	for try, half := 0, 0; half < len(groups); try++ {
		sum := sha256.Sum256(fmt.Append(nil, "ringcohort attestation 1 ", try))
		if group := wire.ID(sum[:]); int(wire.Name{Group: group}.Position(app)>>63) == half {
			groups[half], half = group, half+1
		}
	}
	return groups
}

func (g attestationGroups) holds(name wire.Name) bool { return slices.Contains(g[:], name.Group) }

// attestationKey goes by a file's number of sealing secrets, since it and its rekeyed successor may both be in use.
func attestationKey(secrets int) wire.ID { return wire.ID{byte(secrets >> 8), byte(secrets)} }

// digest binds a text to the blinding secret and some sealing secrets, and reveals none of them.
func (k *keyring) digest(text string, secrets []SealingSecret) wire.ID {
	all := []byte(text)
	for _, s := range secrets {
		all = append(append(all, s.Generation), s.Secret[:]...)
	}
	return k.blind(useRecord, string(all))
}

func (k *keyring) attestation(secrets []SealingSecret) int64 {
	sum := k.digest("attestation", secrets)
	return int64(binary.BigEndian.Uint64(sum[:])>>2) | 1
}

// isRecord reports whether a stored key is the client's own, and none of the app's.
func (k *keyring) isRecord(name wire.Name) bool {
	return name == k.sealingRecord || k.attestations.holds(name)
}

// Attestations are the transactions that attest a file's secrets. Any one of them is enough.
func Attestations(a *App) []Txn { return newKeyring(a).attest(a.Sealing) }

// attest covers the app's first file and this one's predecessor too, which may be in use until it is revoked.
func (k *keyring) attest(secrets []SealingSecret) (txns []Txn) {
	for _, group := range k.attestations {
		var txn Txn
		for _, count := range slices.Compact([]int{1, max(len(secrets)-1, 1), len(secrets)}) {
			name := blindedText(wire.Name{Group: group, Key: attestationKey(count)})
			txn.Ops = append(txn.Ops, Op{Kind: OpDelete, Blinded: name}, Op{Kind: OpAdd, Blinded: name, Amount: k.attestation(secrets[:count])})
		}
		txns = append(txns, txn)
	}
	return txns
}

// attest may fail, as it does for a device that only reads. That costs the next client a search.
func (v *vetting) attest() {
	for _, txn := range v.client.keys.attest(v.evidence.secrets) {
		v.attesting++
		v.client.Do(txn, longestPageWait, func(Reply, error) {
			if v.attesting--; v.attesting == 0 {
				for _, done := range v.afterAttested {
					done()
				}
				v.afterAttested = nil
			}
		})
	}
}

func (v *vetting) afterAttesting(done func()) {
	if v == nil || v.attesting == 0 {
		done()
		return
	}
	v.afterAttested = append(v.afterAttested, done)
}
