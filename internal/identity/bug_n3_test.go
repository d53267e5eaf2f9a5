package identity_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer does this with any card holder's messages, on its event loop. The ring has the customer's 4,096 arcs.
func TestN3UnsignedCheckpointsCostLittleToRefuse(t *testing.T) {
	if openbug.MayFail(t, "N3") {
		return
	}
	steward := identity.Ed25519.Signer(identity.NewSeed())
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: steward.Key(), Admission: steward.Key()}}}
	signed := func(serial uint64, depth uint8) wire.SignedCharter {
		charter := wire.Charter{Ring: identity.RingID(&council), Serial: serial, Council: council, Settings: wire.DefaultSettings}
		for _, arc := range ring.Divide(depth) {
			charter.Anchors = append(charter.Anchors, wire.Anchor{Arc: wire.Arc{Arc: arc}, Cohort: wire.Hash(identity.NewSeed())})
		}
		return wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(steward, &charter)}}
	}
	trust, err := identity.NewTrust(identity.Ed25519, signed(0, 0), signed(1, 12))
	require.NoError(t, err)

	junk := func(n int) []wire.SignedCharter {
		return slices.Repeat([]wire.SignedCharter{{Charter: wire.Charter{Serial: 1}}}, n)
	}
	for _, sent := range []wire.Message{&wire.Checkpoints{Chain: junk(1024)}, &wire.Located{Lineage: &wire.Lineage{Checkpoints: junk(65536)}}} {
		encoded := wire.Encode(nil, sent)
		got, _ := wire.Decode(encoded)
		began := time.Now()
		switch m := got.(type) {
		case *wire.Checkpoints:
			_ = trust.AdoptAll(m.Chain)
		case *wire.Located:
			_, _ = lineage.NewDirectory(trust, 16).Learn(m.Lineage)
		}
		assert.Less(t, time.Since(began), 100*time.Millisecond, "for a %T of %d bytes", sent, len(encoded))
	}
}
