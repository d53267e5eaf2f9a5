package txn

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// FullOfRequests reports whether the text of a `full` error says that room will come by waiting.
func FullOfRequests(message string) bool {
	return strings.Contains(message, overdraftUsed.detail)
}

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
	if p.needs > 0 && !p.rules6() {
		_, passing := p.freeRoom()
		note += fmt.Sprintf("%s%d free", needNoteBegins, max(p.needs-passing, 1))
	}
	return note
}

// statedNeed is the free room that a refusal asks for, as AskRoom counts it. An arc may lie, so most bounds that. Rules 6 state none.
func statedNeed(refusal *wire.Result, most int64) int64 {
	_, note, _ := strings.Cut(refusal.Detail, needNoteBegins)
	number, _, _ := strings.Cut(note, " ")
	if bytes, err := strconv.ParseInt(number, 10, 64); err == nil && bytes > 0 {
		return min(bytes, most)
	}
	return most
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
