package link

import (
	"math/rand/v2"
	"net/netip"
	"slices"
)

// maxOthers bounds the further addresses being tried for one peer. Several may be, so that a stale
// or false hint never holds up the right one.
const maxOthers = 3

// triedCredit lets an address that this end chose be challenged at once, and again after a loss.
const triedCredit = 4 * MaxBytes

// path is where a session's packets go. An address that this end did not choose gets no more bytes
// than came from it until it has echoed a challenge, so a forged one amplifies nothing.
type path struct {
	target
	others []target

	proved    bool
	credit    int
	challenge uint64
	// echo is the other end's challenge, until it has been answered.
	echo uint64
}

// target is an address, and how it was written if it was dialled.
type target struct {
	dial string
	addr netip.AddrPort
}

// try adds an address, which gets each packet too until the other end is heard.
func (p *path) try(dial string, addr netip.AddrPort) {
	switch t := (target{dial, addr}); {
	case !p.addr.IsValid():
		p.target = t
	case addr != p.addr && !slices.Contains(p.others, t):
		p.others = append(p.others[max(len(p.others)-maxOthers+1, 0):], t)
	}
}

// hear follows the address of a session's newest packet, so a replay from elsewhere diverts nothing.
func (p *path) hear(a Arrival, packet *Packet, newest bool, random *rand.Rand) {
	tried := slices.IndexFunc(p.others, func(t target) bool { return t.addr == a.From })
	switch {
	case newest && tried >= 0:
		p.target = p.others[tried]
		p.doubt(triedCredit, random)
	case newest && a.From != p.addr:
		p.addr = a.From
		p.doubt(0, random)
	case p.proved && len(p.others) > 0: // any of them may have got what this packet answers
		p.doubt(triedCredit, random)
	}
	p.others = nil
	if a.From != p.addr {
		return
	}
	p.credit += a.Bytes
	p.proved = p.proved || packet.Echo == p.challenge
	if packet.Challenge != 0 {
		p.echo = packet.Challenge
	}
}

func (p *path) doubt(credit int, random *rand.Rand) {
	p.proved, p.credit, p.challenge = false, credit, random.Uint64()|1
}

func (p *path) affords(bytes int) bool { return p.proved || p.credit >= bytes }

// room is the size of the largest packet that may go now.
func (p *path) room() int {
	if p.proved {
		return MaxBytes
	}
	return min(p.credit, MaxBytes)
}
