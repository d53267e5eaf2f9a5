package identity_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer does this with any card holder's messages, on its event loop. The ring has the customer's 4,096 arcs.
func TestUnsignedCheckpointsCostLittleToRefuse(t *testing.T) {
	steward := identity.Ed25519.Signer(identity.NewSeed())
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: steward.Key(), Admission: steward.Key()}}}
	signed := func(serial uint64, depth uint8) wire.SignedCharter {
		charter := wire.Charter{Ring: identity.RingID(&council), Serial: serial, Council: council, Settings: wire.DefaultSettings}
		for _, arc := range ring.Divide(depth) {
			charter.Anchors = append(charter.Anchors, wire.Anchor{Arc: wire.Arc{Arc: arc}, Epoch: serial, Cohort: wire.Hash(identity.NewSeed())})
		}
		return wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(steward, &charter)}}
	}
	var checks int
	trust, err := identity.NewTrust(countingScheme{identity.Ed25519, &checks}, signed(0, 0), signed(2, 12))
	require.NoError(t, err)

	ghost := wire.SignedCharter{Charter: signed(2, 0).Charter, Endorsements: []wire.Endorsement{{Root: steward.Key()}}}
	for name, sent := range map[string]wire.SignedCharter{"empty": {Charter: wire.Charter{Serial: 2}}, "well formed": ghost, "genuine and old": signed(1, 0)} {
		chain := slices.Repeat([]wire.SignedCharter{sent}, 65536)
		for i := 0; name != "genuine and old" && i < len(chain); i++ {
			chain[i].Charter.Issued = wire.Time(i)
		}
		for _, take := range []func(){
			func() { _ = trust.AdoptAll(chain) },
			func() { _, _ = lineage.NewDirectory(trust, 16).Learn(&wire.Lineage{Checkpoints: chain}) },
		} {
			// Memory counts the merges, each of which copies the ring's anchors.
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			checks = 0
			take()
			runtime.ReadMemStats(&after)
			assert.LessOrEqual(t, checks, 1, name)
			assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8<<20), name)
		}
	}
}

// With the leaked key of a steward who has left, there is no end of genuine checkpoints.
func TestAFormerCouncilsCheckpointsCostLittleToPassOver(t *testing.T) {
	former, sitting := identity.Ed25519.Signer(identity.NewSeed()), identity.Ed25519.Signer(identity.NewSeed())
	councilOf := func(s identity.Signer) wire.Council {
		return wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: s.Key(), Admission: s.Key()}}}
	}
	signed := func(serial uint64, council identity.Signer) wire.SignedCharter {
		charter := wire.Charter{
			Ring: identity.RingID(new(councilOf(former))), Serial: serial, Council: councilOf(council), Settings: wire.DefaultSettings, Anchors: []wire.Anchor{{}},
		}
		return wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(former, &charter)}}
	}
	var checks int
	trust, err := identity.NewTrust(countingScheme{identity.Ed25519, &checks}, signed(0, former), signed(1, sitting))
	require.NoError(t, err)
	var chain []wire.SignedCharter
	for serial := range uint64(1024) {
		chain = append(chain, signed(2+serial, former))
	}
	checks = 0
	require.NoError(t, trust.AdoptAll(chain))
	require.LessOrEqual(t, checks, 16)
	require.True(t, trust.IsSteward(sitting.Key()))
}

type countingScheme struct {
	identity.Scheme
	checks *int
}

func (s countingScheme) Verify(claims ...identity.Claim) bool {
	*s.checks += len(claims)
	return s.Scheme.Verify(claims...)
}
