package v7

import (
	"fmt"

	"github.com/lanternfield/ringcohort/internal/wire"
)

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
	if _, passing := p.freeRoom(); p.needs > passing && !p.rules6() {
		note += fmt.Sprintf("%s%d free", needNoteBegins, p.needs-passing)
	}
	return note
}

// quotaNote ends the text of a refusal for a quota that the council has set.
func quotaNote(quota uint64) string {
	if quota == 0 || quota == wire.NoQuota {
		return ""
	}
	return fmt.Sprintf("%sallows it %d bytes)", quotaNoteBegins, quota)
}
