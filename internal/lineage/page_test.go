package lineage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// pull gets a cohort's lineage page by page, and counts the bytes.
func pull(t *testing.T, h *history, d *Directory, cohort *Proved) (learnt *Proved, bytes int) {
	for x := (&Transfer{Cohort: cohort.ID}); learnt == nil; {
		sent := wire.Encode(nil, cohort.Page(h.trust, d.Ask(x)))
		require.Less(t, len(sent), 2*pageBytes)
		received, err := wire.Decode(sent)
		require.NoError(t, err)
		learnt, err = d.LearnPage(x, received.(*wire.LineagePage).Lineage)
		require.NoError(t, err)
		bytes += len(sent)
	}
	return learnt, bytes
}

// after is the arc's cohort some years on, with the path that a holder would have.
func (h *history) after(years int) *Proved {
	const epochsPerDay = 103
	cohort, path := h.now().Cohort, []wire.Link(nil)
	for range years {
		var links []wire.Link
		for range 365 * epochsPerDay {
			next := h.successor(cohort)
			cohort, links = next, append(links, wire.Link{Cohort: cohort.Cohort, End: h.unsigned(cohort, next.ID)})
		}
		path = Extend(h.trust, path, links...)
	}
	for i := range path { // only the links that are kept are worth signing
		h.sign(h.cohort(path[i].Cohort), &path[i].End)
	}
	return &Proved{Cohort: cohort, Links: path}
}

func TestAColdProofArrivesHoweverLongTheStewardsAreAway(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	present := h.after(4)
	for _, known := range []wire.Hash{{}, Brief} {
		short := present.Answer(h.trust, 0, known, wire.WantsLineage)
		require.Len(t, short.Links, 1)
		require.True(t, NewDirectory(h.newTrust(), 16).LacksRest(short))
	}
	learnt, bytes := pull(t, h, NewDirectory(h.newTrust(), 16), present)
	require.Equal(t, present.ID, learnt.ID)
	require.Greater(t, bytes, wire.MaxMessageBytes)
	second, _ := pull(t, h, NewDirectory(h.newTrust(), 16), learnt)
	require.Equal(t, present.ID, second.ID, "it can prove the cohort to others")
}

func TestAPastCohortIsProvedFromThePathOfThePresentOne(t *testing.T) {
	h := newHistory(t)
	h.handOff(700)
	d := NewDirectory(h.newTrust(), 16)
	_, whole := pull(t, h, d, h.now())
	for _, back := range []int{1, 9, 60} {
		_, bytes := pull(t, h, d, h.past[700-back])
		require.Less(t, bytes, whole/10)
	}
}

func TestAPageMustBeFullAndNew(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	present := h.after(1)
	d, x := NewDirectory(h.newTrust(), 16), &Transfer{Cohort: present.ID}
	page := present.Page(h.trust, d.Ask(x)).Lineage
	_, err := d.LearnPage(x, &wire.Lineage{Links: page.Links[:3], Cohort: page.Cohort})
	require.ErrorIs(t, err, errElsewhere)
	cohort, err := d.LearnPage(x, page)
	require.NoError(t, err)
	require.Nil(t, cohort)
	require.Nil(t, d.At(0), "no cohort on the way is taken for the arc's")
	_, err = d.LearnPage(x, page)
	require.ErrorIs(t, err, ErrRepeated)
}

// A peer stores its path, and takes a record that does not decode for a corrupt store.
func TestACapturedArcsEndlessPathStillDecodes(t *testing.T) {
	h := newHistory(t)
	links := make([]wire.Link, maxLinks+100)
	for i := range links {
		links[i] = wire.Link{Cohort: wire.Cohort{Epoch: uint64(i)}, End: wire.Cert{Vote: wire.Vote{Commit: &wire.Commit{}}}}
	}
	stored := wire.Bytes(&wire.Holding{Lineage: wire.Lineage{Links: Extend(h.trust, links[:200], links[200:]...)}})
	require.NoError(t, wire.Parse(stored, new(wire.Holding)))
}

func TestAPageFitsAMessageHoweverManyCheckpointsTheAskerLacks(t *testing.T) {
	h := newHistory(t)
	charter := h.charter.Charter
	var chain []wire.SignedCharter
	for range 4 {
		charter.Serial++
		revoked := wire.Key{byte(charter.Serial)}
		charter.Revoked, charter.Clauses = []wire.Key{revoked}, []wire.Clause{{Kind: wire.ClauseKeep, Key: revoked, IDs: make([]wire.ID, 200_000)}}
		chain = append(chain, wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(h.root, &charter)}})
	}
	page := h.now().Page(h.newTrust(chain...), &wire.LineageAsk{Cohort: h.now().ID})
	require.NotEmpty(t, page.Lineage.Checkpoints)
	require.Less(t, len(wire.Bytes(page)), wire.MaxMessageBytes)
}

func TestASenderThatLacksTheAskersCheckpointBeginsFromItsAnchor(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	present := h.after(1)
	anchor := &Proved{Cohort: h.cohort(present.Links[len(present.Links)-100].Cohort)}
	learnt, _ := pull(t, h, NewDirectory(h.newTrust(h.checkpoint(1, anchor)), 16), present)
	require.Equal(t, present.ID, learnt.ID)
}

func TestVotersAreSentALastLinkAndALookupTheWholeLineage(t *testing.T) {
	h := newHistory(t)
	h.handOff(60)
	sender, present := NewDirectory(h.trust, 16), h.now()
	sender.Add(present)
	entries := []wire.Entry{{Evidence: []wire.Receipt{{Cert: wire.Cert{Vote: wire.Vote{Cohort: present.ID}}}}}}
	require.Len(t, sender.ProofsFor(&Cohort{}, entries, nil)[0].Links, 1)
	_, err := h.learn(present.Answer(h.trust, 0, wire.Hash{}, wire.WantsLineage))
	require.NoError(t, err)
}
