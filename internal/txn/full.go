package txn

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// FullOfRequests reports whether the text of a `full` error says that room will come by waiting.
func FullOfRequests(message string) bool {
	return strings.Contains(message, overdraftUsed.detail)
}

// FullHolders reports whether such a text blames the arc's holders, and not a quota.
func FullHolders(message string) bool { return strings.Contains(message, arcFull.detail) }

// FullOfRequestsDetail is such a text.
func FullOfRequestsDetail() string { return overdraftUsed.detail }

// StillBorrowing is the text of an `unavailable` error for a write whose arc was being lent room.
const StillBorrowing = "the app's quota was still being moved to the key's arc; try again"

const (
	usageNoteBegins = ". In this arc "
	needNoteBegins  = ". This request needs "
	quotaNoteBegins = " (the council "
)

// usageNote says what takes the room that a refusal lacked.
func (p *part) usageNote() string {
	u := p.usageOf(p.txn.App)
	note := fmt.Sprintf("%sits keys take %d bytes, and its remembered requests and pending work %d", usageNoteBegins, u.keyBytes(), u.overhead.Bytes)
	if p.lasting() != 0 {
		note += ". A request id that the app made up takes room in each arc that the request names, and a drawn one does not"
	}
	if _, passing := p.freeRoom(); p.needs > passing {
		note += fmt.Sprintf("%s%d free", needNoteBegins, p.needs-passing)
	}
	return note
}

// StatedNeed is the free room that a refusal asks for, as AskRoom counts it, or 0. An arc may lie.
func StatedNeed(refusal *wire.Result) int64 {
	_, note, _ := strings.Cut(refusal.Detail, needNoteBegins)
	number, _, _ := strings.Cut(note, " ")
	bytes, _ := strconv.ParseUint(number, 10, 40) // junk gives 0, or the most
	return int64(bytes)
}

func neededUpTo(most int64, refusal *wire.Result) int64 {
	return min(cmp.Or(StatedNeed(refusal), most), most)
}

// quotaNote ends the text of a refusal for a quota that the council has set.
func quotaNote(quota uint64) string {
	if quota == 0 || quota == wire.NoQuota {
		return ""
	}
	return fmt.Sprintf("%sallows it %d bytes)", quotaNoteBegins, quota)
}

// RefusedByQuota reports whether a refusal for which RoomWanted is positive went by a grant's Quota.
func RefusedByQuota(refusal *wire.Result, quota uint64) bool {
	detail, _, _ := strings.Cut(refusal.Detail, quotaNoteBegins)
	return refusal.Detail == detail+quotaNote(quota)
}
