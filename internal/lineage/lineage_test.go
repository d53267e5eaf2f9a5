package lineage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAClientSleepsThroughAThousandHandoffs(t *testing.T) {
	h := newHistory(t)
	h.handOff(20)
	client := NewDirectory(h.newTrust(), 16)
	asleep, err := client.Learn(h.now().Proof(h.trust, 0, wire.Hash{}))
	require.NoError(t, err)
	h.handOff(1000)
	proof := h.now().Proof(h.trust, 0, asleep.ID)
	require.Less(t, len(proof.Links), 300, "most epochs are skipped")
	awake, err := client.Learn(proof)
	require.NoError(t, err)
	require.Equal(t, h.now().ID, client.At(7).ID)
	_, err = h.learn(awake.Proof(h.trust, 0, wire.Hash{}))
	require.NoError(t, err, "it can prove the cohort to others")

	_, err = client.Learn(h.past[500].Proof(h.trust, 0, wire.Hash{}))
	require.NoError(t, err)
	require.Equal(t, h.now().ID, client.At(7).ID, "it never moves backward")
}

// Stewards may take days to sign, while every holder is replaced by one that got a shortened proof.
func TestAProofCanBeginFromACheckpointThatWasSignedLate(t *testing.T) {
	h := newHistory(t)
	h.handOff(300)
	holder := h.past[0]
	for i := 7; i < len(h.past); i += 7 {
		learnt, err := h.learn(h.past[i].Proof(h.trust, 0, wire.Hash{}))
		require.NoError(t, err)
		holder = learnt
	}
	for drafted := 1; drafted < 60; drafted++ {
		// The cohort last served just before its successor began.
		anchor := h.past[drafted].Lasting(h.past[drafted+1].Start.Time)
		require.Less(t, h.past[drafted].Start.Time, anchor.Start.Time.Add(stretch))
		_, err := h.learn(anchor.Proof(h.trust, 0, wire.Hash{}))
		require.NoError(t, err, "the other stewards can check the anchor")

		trust := h.newTrust(h.checkpoint(1, anchor))
		cold, err := h.learn(holder.Proof(trust, 0, wire.Hash{}))
		require.NoError(t, err, "drafted in epoch %d", drafted)
		require.Equal(t, holder.ID, cold.ID)
	}
}

func TestAQuietArcsCohortIsNamedOnceItsStretchIsOver(t *testing.T) {
	h := newHistory(t)
	h.handOff(5)
	now := h.now()
	require.Equal(t, h.past[0].ID, now.Lasting(now.Start.Time.Add(time.Hour)).ID)
	require.Equal(t, now.ID, now.Lasting(now.Start.Time.Add(6*time.Hour)).ID)
}

func TestACheckpointRetiresEarlierCohorts(t *testing.T) {
	h := newHistory(t)
	h.handOff(30)
	trust := h.newTrust()
	client, old := NewDirectory(trust, 16), h.past[3]
	_, err := client.Learn(old.Proof(h.trust, 0, wire.Hash{}))
	require.NoError(t, err)
	require.NoError(t, trust.Adopt(new(h.checkpoint(1, h.now().Lasting(0)))))
	require.Nil(t, client.Get(old.ID))
	require.Nil(t, client.At(0))
	holder := NewDirectory(trust, 16)
	holder.Add(old)
	require.Nil(t, holder.Get(old.ID), "nor does a peer that holds it go on believing it")
	_, err = client.Learn(old.Proof(h.trust, 0, wire.Hash{}))
	require.ErrorContains(t, err, "older than the newest checkpoint")

	// Its keys leak, and sign for a successor far in the future.
	record := old.Cohort.Cohort
	record.Epoch = 1000
	link := wire.Link{Cohort: old.Cohort.Cohort, End: h.certify(old.Cohort, h.cohort(record).ID)}
	_, err = client.Learn(&wire.Lineage{Links: append(slices.Clone(old.Links), link), Cohort: record})
	require.ErrorContains(t, err, "does not begin at a trusted cohort")
}

func TestALaterGenerationOutranksAnyEpoch(t *testing.T) {
	h := newHistory(t)
	h.handOff(5)
	record := h.past[0].Cohort.Cohort
	record.Generation = 1
	revived := &Proved{Cohort: h.cohort(record)}
	require.True(t, revived.Outranks(h.now().Cohort))
	require.True(t, Retired(h.newTrust(h.checkpoint(1, revived)), h.now().Cohort))
}

func TestInventedCohortsAreRefused(t *testing.T) {
	h := newHistory(t)
	h.handOff(3)
	// invent makes a cohort with some of the first one's voters, who sign for it with strangers.
	invent := func(liars int, change func(*wire.Cohort)) *wire.Lineage {
		record := wire.Cohort{Epoch: 2, Voters: slices.Clone(h.past[0].Voters[:liars])}
		record.Voters = append(record.Voters, h.newMember())
		change(&record)
		middle := h.cohort(record)
		goal := h.cohort(wire.Cohort{Epoch: 3, Previous: middle.ID, Arc: middle.Arc, Generation: middle.Generation, Voters: []wire.Member{h.newMember()}})
		end := wire.Cert{Vote: wire.Vote{Cohort: middle.ID, Commit: &wire.Commit{Next: []wire.Hash{goal.ID}}}}
		for seat, voter := range middle.Voters {
			end.Quorum.Signers |= 1 << seat
			end.Quorum.Signatures = append(end.Quorum.Signatures, h.signers[voter.ID].Sign(h.trust.Digest(PurposeVote, &end.Vote)))
		}
		return &wire.Lineage{Links: []wire.Link{h.now().Links[0], {Cohort: record, End: end}}, Cohort: goal.Cohort}
	}
	_, err := h.learn(invent(7, func(*wire.Cohort) {}))
	require.NoError(t, err, "more than f voters are believed")

	for name, proof := range map[string]*wire.Lineage{
		"f liars":               invent(6, func(*wire.Cohort) {}),
		"a skipped stretch":     invent(7, func(c *wire.Cohort) { c.Start.Time = c.Start.Time.Add(stretch) }),
		"a skipped split":       invent(7, func(c *wire.Cohort) { c.Arc.Depth = 1 }),
		"a leap in generation":  invent(7, func(c *wire.Cohort) { c.Generation = 1 }),
		"no links":              {Cohort: h.now().Cohort.Cohort},
		"another cohort's path": {Links: h.now().Links, Cohort: invent(0, func(*wire.Cohort) {}).Cohort},
		"no anchor":             {Links: h.now().Links[1:], Cohort: h.now().Cohort.Cohort},
	} {
		_, err := h.learn(proof)
		require.Error(t, err, name)
	}
}

func TestRepeatedOrMisattributedSignaturesAreRefused(t *testing.T) {
	h := newHistory(t)
	cohort := h.now().Cohort
	require.NoError(t, cohort.CheckCert(h.trust, new(h.certify(cohort))))
	for name, spoil := range map[string]func(*wire.Cert){
		"one voter's twice":     func(c *wire.Cert) { c.Quorum.Signatures[1] = c.Quorum.Signatures[0] },
		"under another's name":  func(c *wire.Cert) { slices.Reverse(c.Quorum.Signatures) },
		"more than the signers": func(c *wire.Cert) { c.Quorum.Signers &= c.Quorum.Signers - 1 },
		"a seat that is not":    func(c *wire.Cert) { c.Quorum.Signers = c.Quorum.Signers&(c.Quorum.Signers-1) | 1<<19 },
		"another vote":          func(c *wire.Cert) { c.Vote.Height++ },
		"another cohort":        func(c *wire.Cert) { c.Vote.Cohort[0]++ },
		"too few": func(c *wire.Cert) {
			c.Quorum = wire.Quorum{Signers: c.Quorum.Signers & (c.Quorum.Signers - 1), Signatures: c.Quorum.Signatures[1:]}
		},
		"another purpose": func(c *wire.Cert) {
			c.Quorum.Signatures[0] = h.signers[cohort.Signers(&c.Quorum)[0]].Sign(h.trust.Digest(PurposeRead, &c.Vote))
		},
	} {
		cert := h.certify(cohort)
		spoil(&cert)
		require.Error(t, cohort.CheckCert(h.trust, &cert), name)
	}
	record := cohort.Cohort
	record.Voters = append(slices.Clone(record.Voters), record.Voters[0])
	_, err := NewCohort(record)
	require.ErrorContains(t, err, "two seats")
}

// fewestLinks is the shortest path that a verifier accepts, if one were chosen from every epoch.
func (h *history) fewestLinks() int {
	var links []*wire.Link
	var lengths []int
	for i, p := range h.past[1:] {
		link, length := &p.Links[len(p.Links)-1], i+1
		for j := i - 1; j >= 0 && (j == i-1 || sameStretch(&links[j].Cohort, &link.Cohort)); j-- {
			if surelyVouches(links[j], link, h.now().Epoch) {
				length = min(length, lengths[j]+1)
			}
		}
		links, lengths = append(links, link), append(lengths, length)
	}
	return lengths[len(lengths)-1]
}

// BenchmarkColdProof checks the proof that a client with only an old checkpoint is sent.
func BenchmarkColdProof(b *testing.B) {
	h := newHistoryUnder(b, Rules)
	for _, epochs := range []int{103, 1000, 3086, 9258} { // a day, ..., 30 days and 90 days
		h.handOff(epochs + 1 - len(h.past))
		proof := h.now().Proof(h.trust, 0, wire.Hash{})
		b.Run(fmt.Sprint(epochs, "_epochs"), func(b *testing.B) {
			for b.Loop() {
				_, err := h.learn(proof)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(proof.Links)), "links")
			b.ReportMetric(float64(len(wire.Append(nil, proof))), "bytes")
			b.ReportMetric(float64(h.fewestLinks()), "fewest-links")
		})
	}
}

// BenchmarkCheckpointedProof is the proof after 30 days, when stewards last signed some days ago.
func BenchmarkCheckpointedProof(b *testing.B) {
	h := newHistoryUnder(b, Rules)
	h.handOff(3086)
	for _, days := range []int{0, 1, 7} {
		drafted := h.past[len(h.past)-1-int(time.Duration(days)*24*time.Hour/epochGap)]
		proof := h.now().Proof(h.newTrust(h.checkpoint(1, drafted.Lasting(0))), 0, wire.Hash{})
		b.Run(fmt.Sprint(days, "_days"), func(b *testing.B) {
			for b.Loop() {
				_, err := h.learn(proof)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(proof.Links)), "links")
			b.ReportMetric(float64(len(wire.Append(nil, proof))), "bytes")
		})
	}
}

func TestOnlyAgedLinksAreSkippedAcrossStretches(t *testing.T) {
	h := newHistory(t)
	h.handOff(draftEpochs + 500)
	proof := h.now().Proof(h.trust, 0, wire.Hash{})
	skips := 0
	for i := 1; i < len(proof.Links); i++ {
		from, to := &proof.Links[i-1].Cohort, &proof.Links[i].Cohort
		if to.Epoch > from.Epoch+1 && !sameStretch(from, to) {
			skips++
			require.LessOrEqual(t, to.Epoch, uint64(500))
		}
	}
	require.Positive(t, skips)
	_, err := h.learn(proof)
	require.NoError(t, err)
	for _, p := range h.past[len(h.past)-26:] {
		_, err = h.learn(p.Lasting(0).Proof(h.trust, 0, wire.Hash{}))
		require.NoError(t, err, "stewards can check the anchor")
	}
}

func TestAPathDropsWhatIsBeforeALateCheckpoint(t *testing.T) {
	h := newHistory(t)
	h.handOff(300)
	anchor := h.past[200].Lasting(0)
	require.NoError(t, h.trust.Adopt(new(h.checkpoint(1, anchor))))
	h.handOff(1)
	require.Equal(t, anchor.Epoch, h.now().Links[0].Cohort.Epoch)
	_, err := h.learn(h.now().Proof(h.trust, 0, wire.Hash{}))
	require.NoError(t, err)
}

func TestALinkNeedsItsCertificate(t *testing.T) {
	h := newHistory(t)
	goal := h.cohort(wire.Cohort{Epoch: 1, Voters: []wire.Member{h.newMember()}})
	link := wire.Link{Cohort: h.now().Cohort.Cohort, End: h.certify(h.now().Cohort)}
	link.End.Vote.Commit.Next = []wire.Hash{goal.ID}
	_, err := h.learn(&wire.Lineage{Links: []wire.Link{link}, Cohort: goal.Cohort})
	require.ErrorContains(t, err, "signature is false")
}

// The same peers often vote in two arcs, or two epochs.
func TestVotersSignForOneCohortAtATime(t *testing.T) {
	h := newHistory(t)
	record := h.now().Cohort.Cohort
	record.Epoch++
	require.Error(t, h.cohort(record).CheckCert(h.trust, new(h.certify(h.now().Cohort))))
}

func TestAPinnedCohortOutlastsACrowd(t *testing.T) {
	h := newHistory(t)
	h.handOff(5)
	d, first := NewDirectory(h.trust, 2), h.past[0]
	d.Add(first)
	entry := &wire.Entry{Evidence: []wire.Receipt{{Cert: h.certify(first.Cohort)}}}
	for _, release := range []func(){d.Pin(entry), d.Pin(entry)} {
		for _, other := range h.past[1:] {
			d.Add(other)
		}
		require.Equal(t, first, d.Get(first.ID))
		release()
	}
	require.Nil(t, d.Get(first.ID))
}

// A rival recovery may have begun from any epoch, also one that the path has since skipped.
func TestACohortIsBypassedOnlyByAnAnchorThatIsNotOnItsPath(t *testing.T) {
	h := newHistoryUnder(t, knowingRules)
	record := h.past[0].Cohort.Cohort
	record.Generation, record.Epoch = 1, 1
	h.past = []*Proved{{Cohort: h.cohort(record)}}
	h.trust = h.newTrust(h.checkpoint(1, h.past[0]))
	h.handOff(60)
	require.Less(t, len(h.now().Links), 50, "set-up: some epochs are skipped")
	for _, own := range h.past {
		require.False(t, Bypassed(h.newTrust(h.checkpoint(2, own.Lasting(0))), h.now()), "epoch %d", own.Epoch)
		rival := own.Cohort.Cohort
		rival.Previous = wire.Hash{1}
		require.True(t, Bypassed(h.newTrust(h.checkpoint(2, &Proved{Cohort: h.cohort(rival)})), h.now()), "epoch %d", own.Epoch)
	}
}
