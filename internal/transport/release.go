package transport

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Two releases whose protocols differ exchange no message. They still finish the handshake, since each
// certificate names its protocol: so both ends know who the other is, and which of them must be upgraded.

// maxMismatches bounds the ends of other releases that a loop remembers.
const maxMismatches = 64

var errOtherRelease = errors.New("it does not speak " + mainProtocol)

// mismatch is the last meeting with one end of another release.
type mismatch struct {
	who   string
	newer bool
	at    time.Duration
}

// versionOf is 0 for a name that has none, as in the certificates of the releases before protocol 3.
func versionOf(protocol string) int {
	_, number, _ := strings.Cut(protocol, "/")
	version, _ := strconv.Atoi(number)
	return version
}

// checkRelease judges a finished handshake, so a caller counts only if it has a card of the ring.
func (l *Loop) checkRelease(k *connection) error {
	end, protocol := host.Addr{ID: k.sender.ID}, k.speaks
	if protocol == mainProtocol {
		if k.sender.IsPeer() { // an app's clients share its key, and others may still be old
			l.mismatches.Remove(end)
			l.mismatches.Remove(host.Addr{Dial: k.sender.Dial})
		}
		return nil
	}
	who := fmt.Sprintf("peer %.8s", k.sender.ID)
	if card := &k.sender.Grant.Card; card.Role != wire.RolePeer {
		who = fmt.Sprintf("a client of app %.8s", card.Key)
	}
	address, _, _ := net.SplitHostPort(k.raw.RemoteAddr().String())
	l.noteMismatch(end, who+" at "+address, versionOf(protocol) > versionOf(mainProtocol))
	return errOtherRelease
}

func (l *Loop) noteMismatch(end host.Addr, who string, newer bool) {
	known := l.mismatchWarning(newer) != ""
	l.mismatches.Add(end, mismatch{who, newer, l.Elapsed()})
	if !known {
		l.config.Log.Warn(l.mismatchWarning(newer))
	}
}

func (l *Loop) mismatchWarning(newer bool) string {
	met := slices.DeleteFunc(l.mismatches.Values(), func(m mismatch) bool { return m.newer != newer || l.Elapsed()-m.at > idleAfter })
	if len(met) == 0 {
		return ""
	}
	who := met[len(met)-1].who
	if newer {
		return who + " runs a newer release of Ringcohort, and this one is too old to talk to it: install the newer one here"
	}
	return who + " runs a release of Ringcohort that is too old to talk to this one: its owner must upgrade it"
}

// Warnings names the last end of a newer release, and of an older one, if it was met lately. It may be called from any goroutine.
func (l *Loop) Warnings() []string {
	return slices.DeleteFunc([]string{l.mismatchWarning(true), l.mismatchWarning(false)}, func(warning string) bool { return warning == "" })
}

// Excuse is those warnings as the end of an error's text, or empty.
func (l *Loop) Excuse() string {
	return strings.Join(slices.Concat([]string{""}, l.Warnings(), l.foreignDoor()), "; ")
}
