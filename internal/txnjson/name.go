package txnjson

import (
	"errors"
	"unicode/utf8"

	"github.com/lanternfield/ringcohort"
)

// Name is a key: text if it is UTF-8, and base64 if not.
type Name struct {
	Key       string `json:"key,omitzero"`
	KeyBase64 []byte `json:"key_base64,omitzero"`
}

// NameOf picks the form that keeps key exact.
func NameOf(key string) Name {
	if utf8.ValidString(key) {
		return Name{Key: key}
	}
	return Name{KeyBase64: []byte(key)}
}

// DecodeKey returns the key, which must be given in exactly one form.
func (n Name) DecodeKey() (string, error) {
	if (n.Key == "") == (len(n.KeyBase64) == 0) {
		return "", errors.New(`needs a "key", or else a "key_base64"`)
	}
	return n.Key + string(n.KeyBase64), nil
}

// Unreadable is a stored key that the app file cannot unseal. A delete takes either of its names.
type Unreadable struct {
	Name
	Blinded string `json:"blinded,omitzero"`
	Reason  string `json:"reason"`
}

// UnreadableOf describes the keys that a listing left out.
func UnreadableOf(keys []ringcohort.Unreadable) (out []Unreadable) {
	for _, u := range keys {
		out = append(out, Unreadable{NameOf(u.Key), u.Blinded, u.Err.Error()})
	}
	return out
}
