package members

import (
	"crypto/rand"
	"errors"
	"os"
	"sync"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Only the request id that took a member's file can get it again. An id that followed from the invitation would need no
// keeping, but a thief of the link could then take the file too, and nobody would notice.

// joinID is the file that keeps one.
type joinID struct {
	Guest     wire.Key `json:"guest"`
	RequestID string   `json:"request_id"`
}

// joining is this process's use of one invitation. Calls take turns, so that only one gets the file.
type joining struct {
	sync.Mutex
	// unsettled is the id of a join of unknown outcome.
	unsettled string
}

// joinings has a *joining for each guest's key.
var joinings sync.Map

// WithJoinID runs a join under the id of an earlier one of unknown outcome, or else under a new one. Until the outcome is known,
// it keeps that in memory, and at a path if it can.
func WithJoinID(guest *client.App, path string, join func(id string, first bool) error) error {
	stored, _ := joinings.LoadOrStore(guest.Grant.Holder(), new(joining))
	j := stored.(*joining)
	j.Lock()
	defer j.Unlock()
	if saved, err := jsonfile.Read[joinID](path); err == nil && saved.Guest == guest.Grant.Holder() {
		j.unsettled = saved.RequestID
	}
	first := j.unsettled == ""
	if first {
		j.unsettled = rand.Text()
	}
	kept := path != "" && jsonfile.Write(path, joinID{guest.Grant.Holder(), j.unsettled}, jsonfile.Secret) == nil
	err := join(j.unsettled, first)
	if err == nil || errors.Is(err, &client.Error{Code: client.CodeNotFound}) || first && !errors.Is(err, &client.Error{Code: client.CodeOutcomeUnknown}) {
		if j.unsettled = ""; kept {
			_ = os.Remove(path) // the id is of no use after an hour
		}
	}
	return err
}
