package client

import (
	"github.com/lanternfield/ringcohort/internal/wire"
)

// evidence is what an app's stored keys say of a file's secrets.
type evidence struct {
	keys    *keyring
	secrets []SealingSecret
	// carded is whether each name that a request uses must match a group on the card.
	carded bool
	// A readable key bears out the blinding secret.
	readable, unreadable int
	// right and doubted are by generation of the sealing secret.
	right, doubted [256]bool
}

func (e *evidence) add(listed *wire.Listed) {
	if listed.Name == e.keys.sealingRecord {
		for _, s := range e.secrets {
			e.right[s.Generation] = e.right[s.Generation] || s.Fingerprint() == listed.Number
		}
		return
	}
	count, marks := &e.readable, &e.right
	if _, err := e.keys.entry(listed); err != nil {
		count, marks = &e.unreadable, &e.doubted
	}
	*count++
	for _, sealed := range []wire.Blob{listed.Label, listed.Value} {
		if len(sealed) > 0 {
			marks[sealed[0]] = true
		}
	}
}

// proves does not take the record of rekeys alone, which a mistyped file may have left under a name of its own.
func (e *evidence) proves(needs reliance) bool {
	switch needs {
	case onNames:
		return e.carded || e.readable > 0
	case onSealing:
		return e.readable > 0 && e.right[e.keys.sealing]
	default:
		return e.proves(onSealing) && e.right[e.keys.newest]
	}
}

// refusal is the verdict once all is proved, or every key has been seen. Any secret suits an app with no keys.
func (e *evidence) refusal() *Error {
	wrong := func(generation uint8) bool { return e.doubted[generation] && !e.right[generation] }
	if e.unreadable == 0 || e.readable > 0 && !wrong(e.keys.sealing) && !wrong(e.keys.newest) {
		return nil
	}
	return Errorf(CodeDenied, "nothing was sent: this app file has no checksum and cannot read the app's stored keys, so one of its secrets may be wrong. "+
		"Compare it with another copy. If they match, `ringcohort accept --secrets-compared` gives it a checksum")
}
