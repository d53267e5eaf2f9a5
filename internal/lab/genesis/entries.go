package genesis

import (
	"math/rand/v2"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (r *Ring) noteVoters(cohorts []wire.Cohort) {
	addrs := make(map[wire.Key]string, len(r.public))
	for _, hint := range r.public {
		addrs[hint.ID] = hint.Addr
	}
	r.voters = make([][]courier.Entry, len(cohorts))
	for i := range cohorts {
		for _, voter := range cohorts[i].Voters {
			if addr := addrs[voter.ID]; addr != "" {
				r.voters[i] = append(r.voters[i], courier.Entry{Hint: wire.Hint{ID: voter.ID, Addr: addr}, Position: voter.Position})
			}
		}
	}
}

// AppWithEntries is App, with the entries that a steward would draw from the ring as it was founded.
func (r *Ring) AppWithEntries(name string) *client.App {
	app := r.App(name)
	if len(r.voters) < courier.EntryArcs {
		return app
	}
	var found []courier.Entry
	step, taken := max(len(r.voters)/courier.EntryPlaces, 1), map[wire.Key]bool{}
	for i := rand.New(rand.NewChaCha8(r.secret("entries " + name))).IntN(step); i < len(r.voters); i += step {
		for _, voter := range r.voters[i] {
			if !taken[voter.ID] {
				found, taken[voter.ID] = append(found, voter), true
			}
		}
	}
	app.Entries = courier.EntriesOf(found).Draw(app.Grant.Card.Key, courier.AppEntries)
	return app
}

// DeviceEntries are those that App.Device would draw for the nth device of an app.
func DeviceEntries(app *client.App, n int) courier.Entries {
	holder := app.Grant.Card.Key
	for i := range 4 {
		holder[i] ^= byte(n >> (8 * i))
	}
	return app.Entries.Draw(holder, courier.DeviceEntries)
}
