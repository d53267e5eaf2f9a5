package lineage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// bridge has a cohort's first voters sign for any other.
func (h *history) bridge(start *Cohort, end *wire.Cohort, voters int) wire.Link {
	link := wire.Link{Cohort: start.Cohort, End: wire.Cert{Vote: wire.BridgeVote(start.ID, end.Hash()), Quorum: wire.Quorum{Signers: 1<<voters - 1}}}
	for _, voter := range start.Voters[:voters] {
		link.End.Quorum.Signatures = append(link.End.Quorum.Signatures, h.signers[voter.ID].Sign(h.trust.Digest(PurposeBridge, &link.End.Vote)))
	}
	return link
}

// bridged proves the last of some cohorts by a bridge from each to the next.
func (h *history) bridged(cohorts ...*Cohort) *wire.Lineage {
	proof := &wire.Lineage{Cohort: cohorts[len(cohorts)-1].Cohort}
	for i, end := range cohorts[1:] {
		proof.Links = append(proof.Links, h.bridge(cohorts[i], &end.Cohort, 7))
	}
	return proof
}

func (h *history) epoch(i int) *Cohort { return h.past[i].Cohort }

// invented is a cohort of an epoch that the history has not reached.
func (h *history) invented(edit func(*wire.Cohort)) *Cohort {
	record := h.epoch(0).Cohort
	record.Epoch = 1000
	edit(&record)
	return h.cohort(record)
}

func clientDirectory(t *identity.Trust) *Directory {
	d := NewDirectory(t, 64)
	d.NeedsLineage = NeverHolds
	return d
}

func newBridgeHistory(t *testing.T, handoffs int) *history {
	t.Parallel()
	h := newHistoryUnder(t, Rules)
	h.handOff(handoffs)
	return h
}

func mustLearn(t testing.TB, d *Directory, proof *wire.Lineage) *Proved {
	t.Helper()
	proved, err := d.Learn(proof)
	require.NoError(t, err)
	return proved
}

func TestABridgeNeedsMoreThanFVotersOfATrustedStart(t *testing.T) {
	h := newBridgeHistory(t, 6)
	anchor, middle, now := h.epoch(0), h.epoch(3), h.epoch(6)
	for _, proof := range []*wire.Lineage{h.bridged(anchor, now), h.bridged(anchor, middle, now)} {
		d := clientDirectory(h.newTrust())
		require.Same(t, mustLearn(t, d, proof), d.At(0))
		require.Equal(t, proof.Links, d.At(0).ShortProof(h.trust, 0).Links, "it can be proved again")
	}
	edited := func(edit func(*wire.Cert)) *wire.Lineage {
		proof := h.bridged(anchor, now)
		edit(&proof.Links[0].End)
		return proof
	}
	elsewhere := h.invented(func(c *wire.Cohort) { c.Epoch = 1 }) // it has the anchor's voters
	for name, proof := range map[string]*wire.Lineage{
		"six voters":         {Links: []wire.Link{h.bridge(anchor, &now.Cohort, 6)}, Cohort: now.Cohort},
		"an untrusted start": h.bridged(middle, now),
		"another far end":    {Links: h.bridged(anchor, middle).Links, Cohort: now.Cohort},
		"a gap":              {Links: slices.Concat(h.bridged(anchor, h.epoch(2)).Links, h.bridged(middle, now).Links), Cohort: now.Cohort},
		"a skip to a bridge": {Links: append(slices.Clone(h.past[1].Links), h.bridge(middle, &now.Cohort, 19)), Cohort: now.Cohort},
		"a skip from one":    {Links: []wire.Link{h.bridge(anchor, &middle.Cohort, 19), h.now().Links[5]}, Cohort: now.Cohort},
		"one voter twice":    edited(func(c *wire.Cert) { c.Quorum.Signatures[6] = c.Quorum.Signatures[0] }),
		"a standby": edited(func(c *wire.Cert) {
			c.Quorum.Signers = 1<<6 - 1 | 1<<len(anchor.Voters)
			c.Quorum.Signatures[6] = h.signers[anchor.Standbys[0].ID].Sign(h.trust.Digest(PurposeBridge, &c.Vote))
		}),
		"signed for another end":    edited(func(c *wire.Cert) { c.Quorum = h.bridge(anchor, &middle.Cohort, 7).End.Quorum }),
		"signed from another start": edited(func(c *wire.Cert) { c.Quorum = h.bridge(elsewhere, &now.Cohort, 7).End.Quorum }),
		"naming another start":      edited(func(c *wire.Cert) { *c = h.bridge(elsewhere, &now.Cohort, 7).End }),
		"another statement": edited(func(c *wire.Cert) {
			c.Vote.Height++
			for seat := range c.Quorum.Signatures {
				c.Quorum.Signatures[seat] = h.signers[anchor.Voters[seat].ID].Sign(h.trust.Digest(PurposeBridge, &c.Vote))
			}
		}),
		"votes on a block": edited(func(c *wire.Cert) {
			c.Quorum = wire.Quorum{Signers: 1<<19 - 1}
			h.sign(anchor, c)
		}),
	} {
		d := clientDirectory(h.newTrust())
		_, err := d.Learn(proof)
		require.Error(t, err, name)
		require.Nil(t, d.Get(now.ID), name)
		require.True(t, d.LacksRest(proof), "%s: the sender is asked for more", name)
		require.Equal(t, name == "another far end", new(*h.now()).Shorten(h.trust, proof.Links), "%s: a holder can add the rest of that one", name)
	}
}

func TestABridgeStaysWithinItsStartsArcAndGeneration(t *testing.T) {
	h := newBridgeHistory(t, 0)
	halves := ring.Arc{}.Halves()
	captured := h.invented(func(c *wire.Cohort) { c.Arc.Arc, c.Epoch = halves[1], 5 })
	learn := func(edit func(*wire.Cohort)) error {
		end := h.invented(func(c *wire.Cohort) { c.Arc = captured.Arc; edit(c) })
		_, err := clientDirectory(h.newTrust()).Learn(h.bridged(h.epoch(0), captured, end))
		return err
	}
	require.NoError(t, learn(func(c *wire.Cohort) { c.Arc.Arc = ring.ArcAt(halves[1].Start, 4) }), "it may pass over splits")
	for name, edit := range map[string]func(*wire.Cohort){
		"the other half":     func(c *wire.Cohort) { c.Arc.Arc = halves[0] },
		"the whole ring":     func(c *wire.Cohort) { c.Arc.Arc = ring.Arc{} },
		"a later generation": func(c *wire.Cohort) { c.Generation++ },
		"the same epoch":     func(c *wire.Cohort) { c.Epoch, c.Start.Height = 5, 1 },
		"earlier rules":      func(c *wire.Cohort) { c.Rules-- },
		"too many splits":    func(c *wire.Cohort) { c.Arc.Arc, c.Epoch = ring.ArcAt(halves[1].Start, 4), 7 },
	} {
		require.Error(t, learn(edit), name)
	}
}

func TestACheckpointVoidsTheBridgesThatPassOverItsAnchor(t *testing.T) {
	h := newBridgeHistory(t, 6)
	fake, checkpoint := h.invented(func(*wire.Cohort) {}), h.checkpoint(1, h.past[3])
	trust := h.newTrust()
	d := clientDirectory(trust)
	mustLearn(t, d, h.bridged(h.epoch(0), fake))
	require.NoError(t, trust.AdoptAll([]wire.SignedCharter{checkpoint}))
	require.Nil(t, d.At(0))
	require.Nil(t, d.Get(fake.ID))
	for _, proof := range []*wire.Lineage{h.bridged(h.epoch(0), fake), h.bridged(fake, h.invented(func(c *wire.Cohort) { c.Epoch++ }))} {
		_, err := d.Learn(proof)
		require.Error(t, err)
	}

	holder := h.now()
	require.True(t, holder.Shorten(h.trust, h.bridged(h.epoch(0), holder.Cohort).Links))
	x := &Transfer{Cohort: holder.ID, Wants: wire.WantsShort}
	proved, err := d.LearnPage(x, holder.Page(h.trust, d.Ask(x)).Lineage)
	require.NoError(t, err, "a holder that lacks the checkpoint sends its lineage")
	require.True(t, proved.Traced())
	require.Equal(t, holder.Links[3:], holder.ShortPath(trust), "and so does one that has it")
	require.Nil(t, holder.Descends(trust, h.epoch(0).ID))
}

func TestAVoterSignsOnlyFromAStartOnItsOwnPath(t *testing.T) {
	h := newBridgeHistory(t, 6)
	require.NotNil(t, h.now().Descends(h.trust, h.epoch(3).ID))
	misled := mustLearn(t, clientDirectory(h.newTrust()), h.bridged(h.epoch(0), h.invented(func(*wire.Cohort) {})))
	require.Nil(t, misled.Descends(h.trust, h.epoch(3).ID), "it has missed the checkpoint that retired those keys")
}

func TestAPeerOnlyChecksResultsByBridgesWhereItHasHadASeat(t *testing.T) {
	h := newBridgeHistory(t, 6)
	for name, involve := range map[string]func(*Directory){
		"a seat":        func(d *Directory) { d.Seated(h.epoch(3)) },
		"data":          func(d *Directory) { d.NeedsLineage = func(*Cohort) bool { return true } },
		"an invitation": func(d *Directory) { d.SeekLineage(h.now().ID) },
	} {
		d, proof := clientDirectory(h.newTrust()), h.bridged(h.epoch(0), h.epoch(6))
		d.Add(h.past[3])
		mustLearn(t, d, proof)
		involve(d)
		require.Equal(t, h.epoch(3).ID, d.At(0).ID, name)
		require.NotNil(t, d.Get(h.now().ID), name)
		_, err := d.Learn(proof)
		require.ErrorIs(t, err, ErrUnrooted, name)
		require.True(t, d.LacksRest(proof), name)

		x := &Transfer{Cohort: h.now().ID, Wants: d.Wants(&proof.Cohort)}
		require.False(t, d.Has(x), name)
		_, err = d.LearnPage(x, h.now().Page(h.trust, d.Ask(x)).Lineage)
		require.NoError(t, err, name)
		require.Equal(t, h.now().ID, d.At(0).ID, name)
		require.True(t, d.At(0).Traced(), name)
	}
}

func TestAHandoffFromABridgedCohortIsNoLineage(t *testing.T) {
	h := newBridgeHistory(t, 3)
	d, fake := clientDirectory(h.newTrust()), h.invented(func(*wire.Cohort) {})
	d.Seated(h.epoch(3))
	_, _ = d.Learn(h.bridged(h.epoch(0), fake))
	next := h.successor(fake)
	_, err := d.Learn(&wire.Lineage{Links: []wire.Link{{Cohort: fake.Cohort, End: h.certify(fake, next.ID)}}, Cohort: next.Cohort})
	require.ErrorIs(t, err, errBridged)
	require.False(t, d.Get(next.ID).Traced())
	require.Nil(t, d.At(0))
}

// gather makes a bridge of each draft that the willing members can complete.
func (h *history) gather(p *Proved, willing func(seat int) bool) {
	for _, draft := range p.Drafts(h.trust, func(wire.Key) bool { return false }) {
		for _, member := range p.Members() {
			if seat := draft.Start.Seat(member.ID); seat >= 0 && willing(seat) && draft.Add(h.trust, member.ID, h.signers[member.ID].Sign(draft.digest)) {
				p.AddBridge(h.trust, draft.Start.ID, draft.Quorum)
			}
		}
	}
}

func (h *history) heirOf(p *Proved) *Proved {
	next := h.successor(p.Cohort)
	return p.Heirs(h.trust, new(h.certify(p.Cohort, next.ID)), next)[0]
}

// The client hears of each handoff before its bridge is made, as a busy one does.
func TestAClientsPathDoesNotGrowWithEveryHandoff(t *testing.T) {
	h := newBridgeHistory(t, 0)
	holder, d := h.now(), clientDirectory(h.newTrust())
	for range 60 {
		known := holder.ID
		holder = h.heirOf(holder)
		require.LessOrEqual(t, len(mustLearn(t, d, holder.Answer(h.trust, 0, known, wire.WantsShort)).Links), 4)
		h.gather(holder, func(int) bool { return true })
	}
}

func TestFVotersCannotKeepABridgeFromBeingMade(t *testing.T) {
	h := newBridgeHistory(t, 0)
	holder := h.now()
	for range 60 {
		holder = h.heirOf(holder)
		h.gather(holder, func(seat int) bool { return seat >= 6 }) // the liars are among those that stay longest
		require.True(t, lastOf(holder.ShortPath(h.trust)).IsBridge())
	}
	mustLearn(t, clientDirectory(h.newTrust()), holder.ShortProof(h.trust, 0))
}

func TestANewCoordinatorSendsNoProofThatItsArcHasHad(t *testing.T) {
	h := newBridgeHistory(t, 6)
	citing, trust := h.invented(func(*wire.Cohort) {}), h.newTrust()
	coordinator, voter := clientDirectory(trust), clientDirectory(h.newTrust())
	proofsOf := func(path ...*Cohort) []wire.Lineage {
		cited := mustLearn(t, coordinator, h.bridged(path...))
		entries := []wire.Entry{{Evidence: []wire.Receipt{{Cert: h.unsigned(cited.Cohort), Results: make([]wire.Proven, 1)}}}}
		defer coordinator.NoteCited(citing.Arc.Arc, entries)
		return coordinator.ProofsFor(citing, entries, nil)
	}
	mustLearn(t, voter, &proofsOf(h.epoch(0), h.epoch(2), h.epoch(5))[0])
	require.Empty(t, proofsOf(h.epoch(0), h.epoch(2), h.epoch(5)))

	next := proofsOf(h.epoch(0), h.epoch(2), h.epoch(6))[0]
	require.Len(t, next.Links, 1, "the voters know its last bridge's start")
	mustLearn(t, voter, &next)

	require.NoError(t, trust.AdoptAll([]wire.SignedCharter{h.checkpoint(1, h.past[3])}))
	require.Len(t, proofsOf(h.epoch(3), h.epoch(6)), 1, "the checkpoint has voided what they had")
}

func BenchmarkBridgedProof(b *testing.B) {
	h := newHistoryUnder(b, Rules)
	holder := h.now()
	for _, days := range []int{1, 7, 30, 90} {
		for time.Duration(holder.Epoch)*epochGap < time.Duration(days)*24*time.Hour {
			holder = h.heirOf(holder)
			h.gather(holder, func(int) bool { return true })
		}
		proof := holder.ShortProof(h.trust, 0)
		b.Run(fmt.Sprint(days, "_days"), func(b *testing.B) {
			for b.Loop() {
				mustLearn(b, clientDirectory(h.trust), proof)
			}
			b.ReportMetric(float64(len(proof.Links)), "links")
			b.ReportMetric(float64(len(wire.Bytes(proof))), "bytes")
		})
	}
}
