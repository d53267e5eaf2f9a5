package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/spread"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// byID addresses each peer by its key alone.
type byID struct{ host.Peers }

func (byID) Addr(id wire.Key) host.Addr { return host.Addr{ID: id} }

func TestOnlyAVoterIsHeardInAnAbridgedMessage(t *testing.T) {
	r := couriertest.New()
	cohort := r.Cohorts[0]
	store := parcel.NewStore(r.Host, cohort.Peers[0].ID, byID{}, func() {})
	holder := &Replica{cohort: cohort.Proved, receiver: &spread.Receiver{Inbox: parcel.Inbox{Store: store}}}
	lacking := &wire.Abridged{Cohort: cohort.ID, Submit: &wire.Submit{Relayed: true}, Gaps: []wire.Gap{{Parcel: wire.Hash{1}}}}

	holder.onAbridged(r.Outsiders()[0].ID, lacking)
	require.Empty(t, r.Sent)
	holder.onAbridged(cohort.Peers[1].ID, lacking)
	require.Len(t, couriertest.Only[*wire.ParcelNews](r.Host), 1, "a voter is told that the parcel is missing")
}
