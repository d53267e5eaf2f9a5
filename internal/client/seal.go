package client

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A sealed blob is a generation byte, a nonce that may end in a txn.Note, the ciphertext and a tag.
const (
	sealHeader   = 1 + chacha20poly1305.NonceSizeX
	sealOverhead = sealHeader + chacha20poly1305.Overhead
)

// A use keeps apart what is blinded or sealed with the same secret.
type use byte

const (
	useGroup use = iota + 1
	useKey
	useRequest
	useValue
	useItem
	useLabel
	useRecord
)

// useOf says how an op's value is sealed.
func useOf(kind wire.OpKind) use {
	if kind == wire.OpPut {
		return useValue
	}
	return useItem
}

// keyring blinds names and seals values for one app. It is not safe for concurrent use.
type keyring struct {
	app     wire.ID
	blinder hash.Hash
	// sealers has several for one generation in a file that was merged from two rekeys.
	sealers         map[uint8][]cipher.AEAD
	newest, sealing uint8
	loss            txn.Note
	// legible are keys whose stored names a file with a loss has opened.
	legible map[wire.Name]bool
	// markers make each generation's fingerprints. markersByAge has every secret's, and begins with the blinder.
	markers       map[uint8]*marker
	markersByAge  []*marker
	byFingerprint map[int64]secret
	predecessors  []Predecessor
	sealingRecord wire.Name
	attestations  attestationGroups
	scratch       []byte
	// members is nil unless the app has them.
	members *groupRing
}

// secret is what a keyring makes of one sealing secret.
type secret struct {
	sealer cipher.AEAD
	marker *marker
}

// marker keys values' fingerprints. Its note names it to the arcs, and is 0 for the blinder.
type marker struct {
	hash.Hash
	note txn.Note
}

func newKeyring(app *App) *keyring {
	k := &keyring{app: app.Grant.Card.App, sealers: map[uint8][]cipher.AEAD{}, predecessors: app.Predecessors}
	k.loss = txn.LossNote(app.Loss.From, app.Loss.Mark)
	k.blinder = hmac.New(sha256.New, k.derive(app.Blinding, "ringcohort blinding 1"))
	first := &marker{Hash: k.blinder}
	k.markers, k.markersByAge = map[uint8]*marker{}, []*marker{first}
	k.byFingerprint = map[int64]secret{}
	for _, sealing := range app.Sealing {
		m := first
		if sealing.Generation > 1 {
			m = &marker{hmac.New(sha256.New, k.derive(sealing.Secret, "ringcohort fingerprints 1")), txn.SecretNote(sealing.Fingerprint())}
			k.markersByAge = append(k.markersByAge, m)
		}
		if k.markers[sealing.Generation] == nil {
			k.markers[sealing.Generation] = m
		}
		k.newest = sealing.Generation
		sealer := newSealer(k.derive(sealing.Secret, "ringcohort sealing 1"))
		k.sealers[k.newest] = append(k.sealers[k.newest], sealer)
		k.byFingerprint[sealing.Fingerprint()] = secret{sealer, m}
	}
	k.advance(func(wire.Key) bool { return false })
	record := k.blind(useRecord, "sealing")
	k.sealingRecord = wire.Name{Group: record, Key: record}
	k.attestations = attestationGroupsOf(k.app)
	if app.Members {
		k.members = newGroupRing(k, app)
	}
	return k
}

// lacks reports whether a value's note names a secret that the file does not have.
func (k *keyring) lacks(secret txn.Note) bool {
	return !slices.ContainsFunc(k.markersByAge, func(m *marker) bool { return m.note == secret })
}

func (k *keyring) derive(secret identity.Seed, purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, secret[:], k.app[:], purpose, chacha20poly1305.KeySize) // fails only for a huge length
	return key
}

// groupOf is the text between a key's first { and the next }, or the whole key if there is none.
func groupOf(key string) string {
	if _, rest, ok := strings.Cut(key, "{"); ok {
		if tag, _, ok := strings.Cut(rest, "}"); ok && tag != "" {
			return tag
		}
	}
	return key
}

func (k *keyring) blind(u use, text string) wire.ID { return k.sum(k.blinder, u, text) }

func (k *keyring) sum(mac hash.Hash, u use, text string) wire.ID {
	k.scratch = append(append(k.scratch[:0], byte(u)), text...)
	mac.Reset()
	mac.Write(k.scratch)
	k.scratch = mac.Sum(k.scratch[:0])
	return wire.ID(k.scratch)
}

func (k *keyring) group(group string) wire.ID {
	if k.members != nil {
		return k.membersGroup(group)
	}
	return k.blind(useGroup, group)
}

func (k *keyring) name(key string) wire.Name {
	if record, ok := ParseRecord(key); ok && k.members != nil {
		return k.recordName(record)
	}
	tag := groupOf(key)
	group := k.group(tag)
	if len(tag) == len(key) {
		return wire.Name{Group: group, Key: group}
	}
	return wire.Name{Group: group, Key: k.sum(k.blinderOf(group), useKey, key)}
}

// binding ties a blob to its use, app and key, so that a holder cannot serve it as another's.
// The key's id is enough, since it is made from the whole key, tag included.
func (k *keyring) binding(u use, generation uint8, key wire.ID) []byte {
	k.scratch = append(append(append(k.scratch[:0], byte(u), generation), k.app[:]...), key[:]...)
	return k.scratch
}

func (k *keyring) seal(random *rand.Rand, u use, key wire.ID, plain []byte) wire.Blob {
	note := k.markers[k.sealing].note
	if u == useLabel {
		note = k.loss
	}
	return k.sealWith(k.sealing, note, random, u, key, plain)
}

func (k *keyring) sealWith(generation uint8, note txn.Note, random *rand.Rand, u use, key wire.ID, plain []byte) wire.Blob {
	sealed := append(make([]byte, 0, len(plain)+sealOverhead), generation)
	for len(sealed) < sealHeader {
		sealed = binary.LittleEndian.AppendUint64(sealed, random.Uint64())
	}
	note.Put(sealed)
	return k.sealers[generation][0].Seal(sealed, sealed[1:], plain, k.binding(u, generation, key))
}

func (k *keyring) open(u use, key wire.ID, sealed wire.Blob) ([]byte, error) {
	if len(sealed) < sealOverhead {
		return nil, unreadableError("it is not sealed")
	}
	if k.sealers[sealed[0]] == nil {
		return nil, fmt.Errorf("it is sealed with generation %d, which this app file lacks: %w", sealed[0], ErrNewerSecret)
	}
	for _, sealer := range k.sealers[sealed[0]] {
		if plain, err := sealer.Open([]byte{}, sealed[1:sealHeader], sealed[sealHeader:], k.binding(u, sealed[0], key)); err == nil {
			return plain, nil
		}
	}
	return nil, errOtherSecret
}

const errOtherSecret = unreadableError("it was sealed with another secret or for another key")

// result unseals what an op found.
func (k *keyring) result(name wire.Name, found *wire.OpResult) (r Result, err error) {
	r = Result{
		Found: found.Kind != wire.KindAbsent, Kind: kindNames[found.Kind], Version: found.Version,
		Number: found.Number, Item: found.Item, More: found.More, ExpiresAt: dateOf(found.Expires),
	}
	if !r.Found {
		r.Item, r.Mark = 0, found.Item
	}
	if len(found.Value) == txn.HistoryTallyBytes && r.Kind.HasItems() { // a period's tally, which is the voters' own
		r.Value = found.Value
	} else if len(found.Value) > 0 {
		if r.Value, err = k.openAt(useValue, name, found.Value); err != nil {
			return Result{}, err
		}
		r.Author = k.authorOf(name, found.Value)
		if kind, _ := txn.RecordOf(name); kind == txn.RecordGrant {
			r.Number = int64(txn.BylineOf(found.Value).Generation)
		}
	}
	if len(found.Items) > 0 {
		r.Items = make([]Item, len(found.Items))
	}
	for i, item := range found.Items {
		r.Items[i].ID, r.Items[i].Author = item.ID, k.authorOf(name, item.Value)
		r.Items[i].Value, r.Items[i].Unreadable = k.openAt(useItem, name, item.Value)
	}
	return r, nil
}
