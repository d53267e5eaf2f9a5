package host

import "github.com/lanternfield/ringcohort/internal/wire"

// DialBacks is the part of a peer's host that finds out whether others can dial it, and acts on that.
type DialBacks interface {
	// DialBack connects afresh to a helper, and asks it to connect to this peer at the claimed address. The helper's ID may
	// be zero. done is called once, as a later event.
	DialBack(helper Addr, claimed string, done func(DialBack))
	// SetPublic says whether others have been told to dial this peer. If not, it keeps its links open for them.
	SetPublic(public bool)
	// LimitRelaying makes a metered peer carry only what is to or from its fellows,
	// and any peer no more of others' copies than a rate, unless that is 0. Fellows also judge reports of its uplink.
	LimitRelaying(metered bool, copyBytesPerSecond uint64, fellows ...wire.Key)
}

// DialBack is what came of asking one helper.
type DialBack struct {
	Outcome DialOutcome
	// Helper is who answered, and Seen the IP address that it says the request came from.
	Helper Addr
	Seen   string
}

// DialOutcome is how a dial-back ended.
type DialOutcome uint8

// Reached is the only outcome that the asker sees for itself.
const (
	// Unanswered shows nothing: the helper is down, busy or cut off.
	Unanswered DialOutcome = iota
	// Reached means that the helper's connection came.
	Reached
	// Blocked means that the helper says it dialled, and nothing came.
	Blocked
	// Elsewhere means that the request did not come from the claimed address, so the helper dialled nothing.
	Elsewhere
	// Untestable is Elsewhere for a peer that has more than one address, of which the claimed one may well work.
	Untestable
)
