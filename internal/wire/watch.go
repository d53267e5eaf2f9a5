package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:tuple Watch WatchHint

// Watch asks a voter for hints about some keys of the sender's app, for a while. It replaces the last with the
// same Lease, so one with no Names ends that.
type Watch struct {
	Cohort Hash
	Lease  uint64
	Names  []Name
}

// WholeGroup is the name under which all of a group's keys are watched.
func WholeGroup(group ID) Name { return Name{Group: group, Key: ID{'*'}} }

// WatchEvent is what a WatchHint claims.
type WatchEvent uint8

// The events.
const (
	// WatchChanged means that blocks up to Height have changed Names.
	WatchChanged WatchEvent = iota + 1
	// WatchBegan means that the voter has only now taken up Names, and cannot speak for the time before.
	WatchBegan
	// WatchMoved means that it does not serve the cohort. A Located goes first.
	WatchMoved
	// WatchRefused means that it has no room, or that the card may not read those keys.
	WatchRefused
)

// WatchHint is one voter's word about a lease. It proves nothing, and only prompts a proved read.
type WatchHint struct {
	Lease        uint64
	Event        WatchEvent
	Term, Height uint64
	Names        []Name
}

// IsCheck reports whether a query only asks whether a watched key or group is as it was, so that nobody waits for it.
func (q *Query) IsCheck() bool {
	if len(q.Ops) != 1 {
		return false
	}
	op := &q.Ops[0]
	return op.Amount == WantVersion && op.Awaits != 0 || op.Kind == OpList && op.Amount == WantChangedNames && op.Limit == 1
}

func init() {
	register(142, &Watch{})
	register(143, &WatchHint{})
}
