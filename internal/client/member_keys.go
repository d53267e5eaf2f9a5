package client

import (
	"cmp"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"maps"
	"math/rand/v2"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// In an app with members, each group has secrets of its own. The owner derives them from the app's, and a member
// gets them in its grant. All share only the secret that blinds the names of groups.

// maxGroupKeys bounds what the owner keeps of those that it can derive again.
const maxGroupKeys = 4096

// groupRing is a keyring's part for such an app.
type groupRing struct {
	// self is zero for the owner and its devices, which alone have secrets.
	self    wire.Acting
	secrets []SealingSecret
	namer   hash.Hash
	groups  map[wire.ID]*groupKeys
	// showsSecrets is set by WithSecrets.
	showsSecrets bool
}

// groupKeys is what a client knows of one group.
type groupKeys struct {
	groupState
	id wire.ID
	// known is whether the ring has told the state, and not taken it back.
	known   bool
	noteKey []byte
	blinder hash.Hash
	ladder  ladder
	sealers map[txn.Generation]cipher.AEAD
	// seen is the newest generation that it has been asked to open.
	seen txn.Generation
}

// groupState is all that makes a request worth sending again, if it changes.
type groupState struct {
	right               txn.Right
	present, next, upTo txn.Generation
}

func namingOf(k *keyring, app *App) identity.Seed {
	if app.Grant.Acting() != nil {
		return app.Naming
	}
	return identity.Seed(k.derive(app.Blinding, "ringcohort naming 1"))
}

func newGroupRing(k *keyring, app *App) *groupRing {
	naming := namingOf(k, app)
	m := &groupRing{namer: hmac.New(sha256.New, naming[:]), groups: map[wire.ID]*groupKeys{}, showsSecrets: app.secrets}
	if pass := app.Grant.Acting(); pass != nil {
		m.self = *pass
	} else {
		m.secrets = slices.Clone(app.Sealing)
	}
	return m
}

func (k *keyring) isMember() bool { return k.members != nil && k.members.self.ByMember() }

func (k *keyring) keysOf(group wire.ID) *groupKeys {
	m := k.members
	if m.groups[group] == nil {
		if len(m.groups) >= 2*maxGroupKeys && !k.isMember() { // only pages get this far
			clear(m.groups)
		}
		m.groups[group] = &groupKeys{id: group, sealers: map[txn.Generation]cipher.AEAD{}}
	}
	return m.groups[group]
}

// forgetOthers makes room before a request is sealed, so that none of its groups' states is lost meanwhile.
func (k *keyring) forgetOthers(groups []wanted) {
	if m := k.members; len(m.groups) >= maxGroupKeys && !k.isMember() {
		maps.DeleteFunc(m.groups, func(group wire.ID, _ *groupKeys) bool {
			return !slices.ContainsFunc(groups, func(w wanted) bool { return w.group == group })
		})
	}
}

func (k *keyring) blindingOf(group wire.ID) wire.ID {
	return k.blind(useRecord, "group "+string(group[:]))
}

// blinderOf blinds the names within a group. A member that has no grant yet uses its own, and so names nothing.
func (k *keyring) blinderOf(group wire.ID) hash.Hash {
	if k.members == nil {
		return k.blinder
	}
	if g := k.members.groups[group]; g != nil && g.blinder != nil {
		return g.blinder
	} else if k.isMember() {
		return k.blinder
	}
	g, blinding := k.keysOf(group), k.blindingOf(group)
	g.blinder = hmac.New(sha256.New, blinding[:])
	return g.blinder
}

// rootOf is zero if the file lacks that sealing secret.
func (k *keyring) rootOf(group wire.ID, sealing uint8) (root wire.ID) {
	if i := slices.IndexFunc(k.members.secrets, func(s SealingSecret) bool { return s.Generation == sealing }); i >= 0 {
		root = wire.ID(k.derive(k.members.secrets[i].Secret, "ringcohort group 1 "+string(group[:])))
	}
	return root
}

// groupKey derives a key from the secret of one of a group's generations.
func (k *keyring) groupKey(g *groupKeys, generation txn.Generation, purpose string) ([]byte, error) {
	g.seen = max(g.seen, generation)
	secret, ok := g.ladder.secret(generation)
	if root := k.rootOf(g.id, uint8(generation>>32)); root != (wire.ID{}) {
		secret, ok = leafOf(root, generation, 0), true
	}
	if !ok {
		return nil, fmt.Errorf("it is sealed with a secret of its group that this app file lacks: %w", ErrNewerSecret)
	}
	return k.derive(identity.Seed(slices.Concat(secret[:], g.id[:])), purpose), nil
}

func newSealer(key []byte) cipher.AEAD {
	sealer, _ := chacha20poly1305.NewX(key) // fails only for a wrong size of key
	return sealer
}

func (k *keyring) groupSealer(group wire.ID, generation txn.Generation) (cipher.AEAD, error) {
	g := k.keysOf(group)
	if g.sealers[generation] == nil {
		key, err := k.groupKey(g, generation, "ringcohort sealing 1")
		if err != nil {
			return nil, err
		}
		if len(g.sealers) >= maxGroupKeys {
			clear(g.sealers)
		}
		g.sealers[generation] = newSealer(key)
	}
	return g.sealers[generation], nil
}

// presentOf is a guess until the ring has said. A group that has never had members has no generation, and takes any.
// For a stale group it is one that voters deny.
func (k *keyring) presentOf(group wire.ID) txn.Generation {
	return max(k.keysOf(group).present, k.leastGeneration())
}

// sealAfter adds a nonce, the ciphertext and a tag to a header, which is bound to them.
func sealAfter(header []byte, sealer cipher.AEAD, note txn.Note, random *rand.Rand, binding, plain []byte) wire.Blob {
	sealed := append(make([]byte, 0, len(header)+len(plain)+sealOverhead), header...)
	for range chacha20poly1305.NonceSizeX / 8 {
		sealed = binary.LittleEndian.AppendUint64(sealed, random.Uint64())
	}
	note.Put(sealed)
	return sealer.Seal(sealed, sealed[len(header):], plain, append(binding, header...))
}

func openAfter(header int, sealer cipher.AEAD, binding, sealed []byte) ([]byte, error) {
	if text := header + chacha20poly1305.NonceSizeX; len(sealed) >= text {
		if plain, err := sealer.Open([]byte{}, sealed[header:text], sealed[text:], append(binding, sealed[:header]...)); err == nil {
			return plain, nil
		}
	}
	return nil, errOtherSecret
}

// sealInGroup gives only the byline if the file lacks the secret. Client.load rules that out.
func (k *keyring) sealInGroup(by txn.Byline, note txn.Note, random *rand.Rand, u use, name wire.Name, plain []byte) wire.Blob {
	sealer, err := k.groupSealer(name.Group, by.Generation)
	if err != nil {
		return by.Append(nil)
	}
	return sealAfter(by.Append(nil), sealer, note, random, k.binding(u, 0, name.Key), plain)
}

// sealAgain gives an op's value under the same secret, and with another note.
func (k *keyring) sealAgain(op *wire.Op, note txn.Note, random *rand.Rand, plain []byte) wire.Blob {
	if k.members != nil {
		return k.sealInGroup(txn.BylineOf(op.Value), note, random, useOf(op.Kind), op.Name, plain)
	}
	return k.sealWith(op.Value[0], note, random, useOf(op.Kind), op.Name.Key, plain)
}

// openAt is open, for a key of any app.
func (k *keyring) openAt(u use, name wire.Name, sealed wire.Blob) ([]byte, error) {
	switch {
	case k.members == nil || txn.IsRecord(name) && u == useLabel:
		return k.open(u, name.Key, sealed)
	case txn.IsRecord(name):
		return k.openRecord(name, sealed)
	case len(sealed) > MaxValueBytes+txn.BylineBytes+sealOverhead-1: // no import could write it again
		return nil, unreadableError("it is over 1 MiB")
	}
	sealer, err := k.groupSealer(name.Group, txn.BylineOf(sealed).Generation)
	if err != nil {
		return nil, err
	}
	return openAfter(txn.BylineBytes, sealer, k.binding(u, 0, name.Key), sealed)
}

// sealForMembers gives an op its label and value, if the app has members.
func (k *keyring) sealForMembers(random *rand.Rand, op *Op, sealed *wire.Op) *Error {
	if k.members == nil || op.Kind == OpGet {
		return nil
	}
	if txn.IsRecord(sealed.Name) {
		return k.sealRecord(random, op, sealed)
	}
	if g := k.keysOf(sealed.Name.Group); k.isMember() && g.upTo != 0 && g.present > g.upTo { // a note's key was read after the grant
		return &Error{Code: CodeUnavailable, Message: "the till's secret has just changed: try again", Cause: errRights}
	}
	author, _ := ParseAddress(op.Author) // it has been checked
	by := txn.Byline{Generation: k.presentOf(sealed.Name.Group), Author: cmp.Or(k.members.self.Member, author)}
	name := op.Key
	// A delete needs no name, so it does not wait for a renewal, which takes room. A blinded op cannot say which group to renew.
	if (op.Kind == OpDelete || op.Blinded != "") && k.isStale(sealed.Name.Group) {
		by.Generation, name = k.keysOf(sealed.Name.Group).present, ""
	}
	if !op.onlyExpiry() || k.isMember() { // so that it can never apply once the member has been removed
		sealed.Label = k.sealInGroup(by, 0, random, useLabel, sealed.Name, []byte(name))
	}
	if op.hasValue() {
		sealed.Value = k.sealInGroup(by, k.markers[k.sealing].note, random, useOf(sealed.Kind), sealed.Name, op.Value)
	}
	return nil
}

// authorOf is empty for the owner, and in an app with no members.
func (k *keyring) authorOf(name wire.Name, sealed wire.Blob) string {
	if k.members == nil || txn.IsRecord(name) || txn.BylineOf(sealed).Author == 0 {
		return ""
	}
	return txn.BylineOf(sealed).Author.String()
}

// watchName is a key's name, but blinded by the file's own secret, which needs no grant.
func (k *keyring) watchName(key string) wire.Name {
	name := k.name(key)
	if k.isMember() {
		name.Key = k.blind(useKey, key)
	}
	return name
}
