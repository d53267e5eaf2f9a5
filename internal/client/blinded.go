package client

import (
	"encoding/hex"
	"errors"
	"slices"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The causes of an Error for something that the ring holds and the app file cannot unseal.
var (
	ErrUnreadable = errors.New("it cannot be unsealed")
	// ErrNewerSecret is also ErrUnreadable.
	ErrNewerSecret = unreadableError("a newer app file may be able to read it")
)

type unreadableError string

func (e unreadableError) Error() string { return string(e) }
func (unreadableError) Unwrap() error   { return ErrUnreadable }

// unreadableAt is why one version of a key cannot be unsealed.
type unreadableAt struct {
	error
	version uint64
}

func (e unreadableAt) Unwrap() error { return e.error }

// UnreadableVersion is the version of the key that a get found and could not unseal, if that is why it failed.
func UnreadableVersion(err error) (version uint64, unreadable bool) {
	at, unreadable := errors.AsType[unreadableAt](err)
	return at.version, unreadable
}

// Unreadable is a stored key whose name or contents the app file cannot unseal. Any device that
// may write to a group can leave one there.
type Unreadable struct {
	// Blinded names it in an Op.
	Blinded string
	// Key is empty if the name is what cannot be read.
	Key string
	Err error
}

func blindedText(name wire.Name) string {
	return hex.EncodeToString(slices.Concat(name.Group[:], name.Key[:]))
}

// Blinded is what an Unreadable has in place of a key.
func (c *Client) Blinded(key string) string { return blindedText(c.keys.name(key)) }

func parseBlinded(text string) (name wire.Name, ok bool) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != len(name.Group)+len(name.Key) {
		return name, false
	}
	return wire.Name{Group: wire.ID(data), Key: wire.ID(data[len(name.Group):])}, true
}

// nameOf takes a valid op.
func (k *keyring) nameOf(op *Op) wire.Name {
	if op.Blinded == "" {
		return k.name(op.Key)
	}
	name, _ := parseBlinded(op.Blinded)
	return name
}

// openLabel gives a stored key's name. Whoever wrote the label chose it, so it counts only if it
// leads back to where the key is stored.
func (k *keyring) openLabel(name wire.Name, label wire.Blob) (string, error) {
	if kind, member := txn.RecordOf(name); kind == txn.RecordPasses && name.Group == txn.Roster { // a member cannot seal its name
		return Record{kind, Roster, member}.Key(), nil
	}
	key, err := k.openAt(useLabel, name, label)
	if err != nil {
		return "", err
	}
	if checkKey(string(key)) != nil || k.name(string(key)) != name || k.isReserved(string(key)) && !txn.IsRecord(name) {
		return "", unreadableError("its name is not the one that it is stored under")
	}
	return string(key), nil
}
