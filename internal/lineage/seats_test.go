package lineage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAFormerVoterFollowsEveryTruePath(t *testing.T) {
	h := newHistory(t)
	h.handOff(120)
	for last := 0; last < 120; last += 7 {
		voter := NewDirectory(h.newTrust(), 16)
		require.True(t, voter.Seated(h.past[last].Cohort))
		_, err := voter.Learn(h.now().Proof(h.trust, 0, wire.Hash{}))
		require.NoError(t, err, "it last voted in epoch %d", last)
	}
}

func TestAFormerVoterBelievesNoPathThatGoesRoundItsSeat(t *testing.T) {
	h := newHistory(t)
	h.handOff(200)
	first, seat := h.past[0], h.now().Cohort
	leaked := slices.DeleteFunc(slices.Clone(first.Voters), func(m wire.Member) bool { return seat.Has(m.ID) })
	bridge := h.cohort(wire.Cohort{Epoch: 1000, Voters: leaked})
	lure := h.cohort(wire.Cohort{Epoch: 1001, Previous: bridge.ID, Voters: seat.Voters})
	proof := &wire.Lineage{Cohort: lure.Cohort, Links: []wire.Link{h.past[1].Links[0], {Cohort: bridge.Cohort, End: h.certify(bridge, lure.ID)}}}
	_, err := h.learn(proof)
	require.NoError(t, err, "the first cohort's keys convince one who knows no better")

	voter := NewDirectory(h.newTrust(), 16)
	voter.Seated(seat)
	_, err = voter.Learn(h.past[100].Proof(h.trust, 0, wire.Hash{}))
	require.NoError(t, err)
	require.Nil(t, voter.At(0), "an earlier cohort is not taken for the present one")
	for _, witness := range seat.Voters[:seat.Faults()+1] {
		_, err = voter.Learn(proof)
		require.ErrorIs(t, err, errUntraced)
		voter.Witness(witness.ID, &lure.Cohort)
	}
	_, err = voter.Learn(proof)
	require.NoError(t, err, "more than f of its fellow voters are believed")
}

// heir is a cohort that by hands over to, with the path that shows it.
func (h *history) heir(by *Proved, edit func(*wire.Cohort)) *Proved {
	record := by.Cohort.Cohort
	record.Epoch, record.Previous, record.Voters = by.Epoch+1, by.ID, slices.Clone(by.Voters)
	edit(&record)
	next := h.cohort(record)
	link := wire.Link{Cohort: by.Cohort.Cohort, End: h.certify(by.Cohort, next.ID)}
	return &Proved{Cohort: next, Links: append(slices.Clone(by.Links), link)}
}

// whole is a lineage that skips nothing more.
func whole(p *Proved) *wire.Lineage { return &wire.Lineage{Links: p.Links, Cohort: p.Cohort.Cohort} }

// madeUp is a cohort of any epoch and voters, which the first cohort's keys vouch for.
func (h *history) madeUp(epoch uint64, voters []wire.Member) *Proved {
	first := h.past[0]
	leaked := slices.DeleteFunc(slices.Clone(first.Voters), func(m wire.Member) bool { return h.now().Has(m.ID) })
	bridge := &Proved{Cohort: h.cohort(wire.Cohort{Epoch: epoch - 1, Voters: leaked}), Links: h.past[1].Links}
	return h.heir(bridge, func(c *wire.Cohort) { c.Voters, c.Start = voters, h.now().Start })
}

// The voter's seat in one half is later than the made-up cohort, and its seat elsewhere is earlier.
func TestALaterSeatInOneHalfDoesNotLetAPathGoRoundAnother(t *testing.T) {
	h := newHistory(t)
	h.handOff(200)
	parent := h.now()
	half := func(i int, epoch uint64) *Cohort {
		return h.cohort(wire.Cohort{Arc: wire.Arc{Arc: parent.Arc.Halves()[i]}, Epoch: epoch, Voters: parent.Voters})
	}
	for name, earlier := range map[string]*Cohort{"the other half": half(1, 210), "the arc before its split": parent.Cohort} {
		t.Run(name, func(t *testing.T) {
			voter := NewDirectory(h.newTrust(), 16)
			voter.Seated(earlier)
			voter.Seated(half(0, 300))
			lure := h.madeUp(250, h.past[0].Voters)
			for _, cohort := range []*Proved{lure, h.heir(lure, func(c *wire.Cohort) { c.Arc.Arc = c.Arc.Halves()[1] })} {
				_, err := voter.Learn(whole(cohort))
				require.ErrorIs(t, err, errUntraced)
				require.Nil(t, voter.At(parent.Arc.Last()))
			}
		})
	}
}

// A true path can go round a seat too, by voters that had left and came back. The peer's other arcs cite this one.
func TestAFormerVoterStillChecksTheResultsOfACohortThatItCannotTrace(t *testing.T) {
	h := newHistory(t)
	first := h.past[0]
	seat := h.heir(first, func(c *wire.Cohort) {
		for i := range c.Voters {
			c.Voters[i] = h.newMember()
		}
	})
	present := h.heir(h.heir(seat, func(c *wire.Cohort) { c.Voters = first.Voters }), func(*wire.Cohort) {})
	voter := NewDirectory(h.newTrust(), 16)
	voter.Seated(seat.Cohort)
	for range 2 {
		_, err := voter.Learn(present.Proof(h.trust, 0, wire.Hash{}))
		require.ErrorIs(t, err, ErrUnrooted, "the lineages that come with it are still read")
		require.NotNil(t, voter.Get(present.ID))
		require.Nil(t, voter.At(0), "it does not join the cohort, or name it to others")
	}
	next := h.heir(present, func(*wire.Cohort) {})
	_, _ = voter.Learn(next.Proof(h.trust, 0, present.ID))
	require.NotNil(t, voter.Get(next.ID))
	require.Nil(t, voter.At(0), "nor its heirs")

	_, err := voter.Learn(whole(next))
	require.NoError(t, err, "a path through the seat is believed after one that went round it")
	require.Equal(t, next.ID, voter.At(0).ID)
}

// An honest peer was cut off as it got its seat, and never heard of that or of the checkpoint.
func TestRetiredKeysCannotBorrowTheSignatureOfAVoterThatMissedItsSeat(t *testing.T) {
	h := newHistoryUnder(t, Rules)
	h.handOff(200)
	present := h.now()
	liarsAndOne := present.Voters[:present.Faults()+1]
	lure := h.madeUp(1000, liarsAndOne)
	if _, err := NewDirectory(h.newTrust(), 16).Learn(whole(lure)); err != nil {
		return // the honest one signs nothing
	}
	forged := h.heir(lure, func(c *wire.Cohort) { c.Voters = c.Voters[:1] })
	end := &forged.Links[len(forged.Links)-1].End
	end.Quorum = wire.Quorum{Signers: 1<<len(liarsAndOne) - 1}
	h.sign(lure.Cohort, end)
	receipt := wire.Cert{Vote: wire.Vote{Cohort: present.ID, Commit: &wire.Commit{}}}
	receipt.Quorum.Signers = (1<<present.Quorum() - 1) << present.Faults()
	receipt.Quorum.Signers ^= 1<<present.Faults() | 1 // a liar signs in its place
	h.sign(present.Cohort, &receipt)

	client := NewDirectory(h.newTrust(h.checkpoint(1, present)), 16)
	_, err := client.Learn(&wire.Lineage{Cohort: forged.Cohort.Cohort, Links: []wire.Link{{Cohort: present.Cohort.Cohort, End: receipt}, *lastOf(forged.Links)}})
	require.Error(t, err)
}

// The voter that missed its seat, and f liars, must not lure one that knows of its own.
func TestAVoterBelievesOnlyFellowsThatKnowOfTheirSeats(t *testing.T) {
	h := newHistoryUnder(t, Rules)
	h.handOff(200)
	seat := h.now()
	lure, f := h.madeUp(1000, seat.Voters), seat.Faults()
	voter := NewDirectory(h.newTrust(), 16)
	voter.Seated(seat.Cohort)
	voter.Signed(seat.ID, (1<<seat.Quorum()-1)<<1) // the first voter has not been seen to sign
	for _, witness := range seat.Voters[:f+2] {
		_, err := voter.Learn(whole(lure))
		require.ErrorIs(t, err, errUntraced)
		voter.Witness(witness.ID, &lure.Cohort.Cohort)
	}
	_, err := voter.Learn(whole(lure))
	require.NoError(t, err)
}

func TestAPathThatTheSecondReleaseShortenedIsBelievedOnlyIfAllowed(t *testing.T) {
	h := newHistoryUnder(t, Rules)
	h.handOff(10)
	_, err := h.learn(h.now().Proof(h.trust, 0, wire.Hash{}))
	require.NoError(t, err)

	proof := &wire.Lineage{Cohort: h.now().Cohort.Cohort, Links: []wire.Link{h.past[1].Links[0], *lastOf(h.now().Links)}}
	require.True(t, loose(proof.Links, h.now().Cohort), "set-up")
	client := NewDirectory(h.newTrust(), 16)
	_, err = client.Learn(proof)
	require.ErrorIs(t, err, ErrUnrooted)
	client.AcceptLoose = func(ring.Arc) bool { return true }
	_, err = client.Learn(proof)
	require.NoError(t, err)
}
