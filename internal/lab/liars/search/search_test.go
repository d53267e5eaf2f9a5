package search

import (
	"cmp"
	"context"
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	seeds  = flag.Uint64("seeds", 0, "how many seeds to play of each game, in place of a short sweep")
	sought = flag.String("harm", "", "the only harm that counts, which is then reported without being cut down")
)

// expectNothingFound stops at the first finding, and tells its story.
func expectNothingFound(t *testing.T, game *Game, short uint64) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var first *Finding
	game.Sweep(ctx, 1, cmp.Or(*seeds, short), func(found *Finding) {
		if *sought == "" || found.Harm == Harm(*sought) {
			first = cmp.Or(first, found)
			stop()
		}
	})
	if first != nil && *sought == "" {
		first = first.Shrink()
	}
	if first != nil {
		t.Fatal(first)
	}
}

func TestNoLiarHarmsAgreement(t *testing.T) { expectNothingFound(t, Agreement, 400) }

func TestNoLiarHarmsAgreementThroughCarriers(t *testing.T) { expectNothingFound(t, Shards, 60) }

func TestNoLyingCarrierKeepsABusyArcFromServing(t *testing.T) { expectNothingFound(t, Carriers, 6) }

func TestNoLiarHarmsAClosingCohort(t *testing.T) { expectNothingFound(t, Closing, 100) }

func TestNoLyingCoordinatorKeepsAnArcFromServing(t *testing.T) { expectNothingFound(t, Reign, 100) }

func TestNoLiarKeepsATransferFromEnding(t *testing.T) { expectNothingFound(t, TwoArcs, 50) }

func TestNoLiarGainsByAWord(t *testing.T) { expectNothingFound(t, Words, 40) }

func TestNoLiarStoresAStubForAValue(t *testing.T) { expectNothingFound(t, Edits, 20) }

func TestNoLiarRevivesAPassOrRedatesAPayment(t *testing.T) { expectNothingFound(t, Club, 20) }

func TestNoLiarHandsAReservationBack(t *testing.T) { expectNothingFound(t, Reservations, 20) }

func TestNoLiarKeepsHoldersBehind(t *testing.T) { expectNothingFound(t, BusySeats, 10) }

func TestNoLiarSteersAVacancy(t *testing.T) { expectNothingFound(t, Vacancies, 20) }

func TestNoLiarSteersOrFreezesSeats(t *testing.T) { expectNothingFound(t, Seats, 100) }

func TestNoSixLiarsSteerOrFreezeAFullCohort(t *testing.T) { expectNothingFound(t, FullSeats, 10) }

func TestNoSixLiarsSteerOrFreezeACohortWithSevenStandbys(t *testing.T) {
	expectNothingFound(t, NarrowSeats, 10)
}

func TestNoLiarHastensOrUndoesAnExpiry(t *testing.T) { expectNothingFound(t, Expiry, 60) }

func TestNoLiarExploitsAnOvertakenQuota(t *testing.T) { expectNothingFound(t, Quotas, 40) }

func TestNoLiarHarmsCopies(t *testing.T) { expectNothingFound(t, Copies, 100) }

func TestNoLiarStrandsOrDeceivesNewVoters(t *testing.T) { expectNothingFound(t, Heirs, 20) }

func TestNoLiarForgesOrPreventsABridge(t *testing.T) { expectNothingFound(t, Bridges, 30) }

func TestNoCapturedArcHarmsAnother(t *testing.T) { expectNothingFound(t, WholeCohort, 100) }

func TestASeedAlwaysPlaysTheSameRun(t *testing.T) {
	for _, game := range Games {
		for seed := range uint64(2) {
			first, second := game.play(seed, game.script(seed)), game.play(seed, game.script(seed))
			require.Equal(t, first.story, second.story)
			require.Equal(t, first.Fingerprint(), second.Fingerprint())
		}
	}
}
