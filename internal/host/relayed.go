package host

import (
	"encoding/base64"
	"strings"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// ViaRelays begins the address of a peer that cannot be dialled: "via KEY@HOST:PORT KEY@HOST:PORT".
// Alone, it is the address of whoever has just spoken through a relay.
const ViaRelays = "via "

// Via writes the address of a peer that is reached through some relays, of which it names as many as fit in maxBytes.
func Via(relays []Addr, maxBytes int) string {
	dial := []byte(ViaRelays)
	for _, relay := range relays {
		next := base64.RawStdEncoding.EncodeToString(relay.ID[:]) + "@" + relay.Dial + " "
		if len(dial)+len(next) <= maxBytes && !strings.Contains(relay.Dial, " ") {
			dial = append(dial, next...)
		}
	}
	return string(dial)
}

// Relayed reports whether an address is one that Via wrote, and so names no socket.
func Relayed(dial string) bool { return strings.HasPrefix(dial, ViaRelays) }

// maxRelays covers a cohort. Anyone can write an address, and its reader dials each relay.
const maxRelays = 32

// Relays reads what Via wrote, and leaves out whatever is malformed or too much.
func Relays(dial string) (relays []Addr) {
	words := strings.SplitN(strings.TrimPrefix(dial, ViaRelays), " ", maxRelays+1)
	for _, word := range words[:min(len(words), maxRelays)] {
		name, at, _ := strings.Cut(word, "@")
		if id, err := base64.RawStdEncoding.DecodeString(name); err == nil && len(id) == len(wire.Key{}) && wire.Key(id) != (wire.Key{}) {
			relays = append(relays, Addr{ID: wire.Key(id), Dial: at})
		}
	}
	return relays
}

// Direct is the address without its relays, which only a link that exists can reach.
func (a Addr) Direct() Addr {
	if Relayed(a.Dial) {
		a.Dial = ""
	}
	return a
}
