package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/safety/safetytest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// liveCohort is three real voters, and a lying coordinator in seat 3 whose key alone the test uses.
type liveCohort struct {
	*safetytest.Cohort
	t      *testing.T
	voters [3]*safety.Voter
	disks  [3]*safetytest.Store
}

const liarSeat = 3

func newLiveCohort(t *testing.T) *liveCohort {
	c := &liveCohort{Cohort: safetytest.NewCohort(4), t: t}
	for seat := range 3 {
		c.start(seat, wire.Safety{}, 1)
	}
	for seat := range 3 { // each begins the epoch with nothing to sit out
		c.recover(seat)
	}
	c.Cohort = c.Next(1)
	for seat := range 3 {
		c.disks[seat] = &safetytest.Store{}
		c.voters[seat] = c.voters[seat].Succeed(safety.Config{Trust: c.Trust, Signer: c.Signers[seat], Cohort: c.Cohort.Cohort, Store: c.disks[seat]})
	}
	return c
}

func (c *liveCohort) start(seat int, promises wire.Safety, nonce byte) {
	c.disks[seat] = &safetytest.Store{Synced: promises}
	c.voters[seat] = safety.Open(safety.Config{
		Trust: c.Trust, Signer: c.Signers[seat], Cohort: c.Cohort.Cohort, Store: c.disks[seat], Promises: promises, Nonce: wire.ID{nonce},
	})
}

// recover hears every other voter.
func (c *liveCohort) recover(seat int) {
	v := c.voters[seat]
	lie := &wire.Standing{Probe: v.Probe(), Voter: c.Signers[liarSeat].Key()}
	lie.Signature = c.Sign(liarSeat, "standing", lie)
	for _, standing := range []*wire.Standing{c.voters[(seat+1)%3].Answer(v.Probe()), c.voters[(seat+2)%3].Answer(v.Probe()), lie} {
		high, err := v.Hear(standing)
		require.NoError(c.t, err)
		v.Raise(high)
	}
	require.True(c.t, v.Recover())
	c.disks[seat].Sync()
}

// certify gives nil unless two of the seats sign the parent's child.
func (c *liveCohort) certify(parent *wire.Cert, round wire.Round, proof *wire.TermProof, seats ...int) *wire.Cert {
	cert := &wire.Cert{}
	for _, seat := range seats {
		j, err := c.voters[seat].Justify(parent, []safety.Block{c.Child(parent, round)}, proof)
		require.NoError(c.t, err)
		cert.Vote = j.Statement(wire.Commit{})
		_ = c.voters[seat].Vote(j, wire.Commit{}, func(b *wire.Ballot) {
			cert.Quorum.Signers, cert.Quorum.Signatures = cert.Quorum.Signers|1<<seat, append(cert.Quorum.Signatures, b.Signature)
		})
		c.disks[seat].Sync()
	}
	cert.Quorum.Signers, cert.Quorum.Signatures = cert.Quorum.Signers|1<<liarSeat, append(cert.Quorum.Signatures, c.Sign(liarSeat, lineage.PurposeVote, &cert.Vote))
	if c.CheckCert(c.Trust, cert) != nil {
		return nil
	}
	return cert
}

func (c *liveCohort) timeOut(seat int, end *wire.TermEnd) (timeout *wire.Timeout) {
	require.NoError(c.t, c.voters[seat].Leave(end))
	c.voters[seat].TimeOut(func(signed *wire.Timeout) { timeout = signed })
	c.disks[seat].Sync()
	return timeout
}

func TestABlankVotersOldTimeoutForksNothing(t *testing.T) {
	for name, wiped := range map[string]bool{"control that keeps its disk": false, "wiped, and knows it": true} {
		t.Run(name, func(t *testing.T) {
			const a, b, w, term = 0, 1, 2, 4
			c := newLiveCohort(t)

			// The liar asks for its own next term, and shows the end to w alone.
			complaint := &wire.TermVote{Cohort: c.ID, Term: term}
			end := &wire.TermEnd{Cohort: c.ID, Term: term, Complaints: wire.Quorum{
				Signers: 1<<w | 1<<liarSeat, Signatures: []wire.Signature{c.voters[w].Complain(term).Signature, c.Sign(liarSeat, "complaint", complaint)},
			}}
			old := c.timeOut(w, end)
			promises := c.disks[w].Synced
			if wiped {
				promises = wire.Safety{Blank: true}
			}
			c.start(w, promises, 2)
			c.recover(w)

			var base *wire.Cert
			for range 9 { // the rounds that w sits out
				base = c.certify(base, safety.RoundOf(base).Next(), nil, a, b)
				require.NotNil(t, base)
			}
			saved := c.certify(base, safety.RoundOf(base).Next(), nil, a, w)
			if saved == nil {
				return
			}
			receipt := c.certify(saved, saved.Vote.Round.Next(), nil, a, w)
			if receipt == nil {
				return
			}

			late := c.timeOut(b, end)
			proof := &wire.TermProof{Highs: []wire.Round{safety.RoundOf(late.High), safety.RoundOf(old.High), {}}, Timeouts: wire.Quorum{
				Signers: 1<<b | 1<<w | 1<<liarSeat, Signatures: []wire.Signature{late.Signature, old.Signature, c.Sign(liarSeat, "timeout", complaint)},
			}}
			rival := c.certify(base, wire.Round{Term: term}, proof, a, b, w)
			if rival == nil {
				return
			}
			if other := c.certify(rival, rival.Vote.Round.Next(), nil, a, b, w); other != nil {
				require.Equal(t, receipt.Vote.Committed(), other.Vote.Committed())
				require.Equal(t, receipt.Vote.Commit.Block.String(), other.Vote.Commit.Block.String(), "two blocks are committed at height %d", other.Vote.Committed())
			}
		})
	}
}

// The liar keeps a block's certificate to itself and one voter, which signs the vote to commit it and is wiped. Another
// voter signs that vote only after it has answered the wiped one.
func TestABlankVotersOldVoteForksNothing(t *testing.T) {
	const a, b, w, term = 0, 1, 2, 4
	c := newLiveCohort(t)
	saved := c.certify(nil, wire.Round{Step: 1}, nil, a, w)
	probe := wire.Probe{Cohort: c.ID, Asker: c.Signers[w].Key(), Nonce: wire.ID{2}}
	lie := &wire.Standing{Probe: probe, Voter: c.Signers[liarSeat].Key()}
	lie.Signature = c.Sign(liarSeat, "standing", lie)
	answers := []*wire.Standing{c.voters[a].Answer(probe), c.voters[b].Answer(probe), lie}
	require.NotNil(t, c.certify(saved, wire.Round{Step: 2}, nil, a, w), "the write is saved")

	c.start(w, wire.Safety{Blank: true}, 2)
	for _, standing := range answers {
		_, err := c.voters[w].Hear(standing)
		require.NoError(t, err)
	}
	require.True(t, c.voters[w].Recover())
	require.Nil(t, c.certify(nil, wire.Round{Term: term}, c.Timeouts(term, wire.Round{}), b, w), "a rival of the saved block")
	require.Nil(t, c.timeOut(w, c.End(term)))
}

func TestNoTermOpensBelowACertificateThatAVoteOrAReadRestedOn(t *testing.T) {
	w := fresh(t)
	certs := w.Certs(2 * safety.Window)
	require.True(t, w.follows(certs[2*safety.Window]))
	require.False(t, w.opens(certs[2*safety.Window-1], 1))
	require.True(t, w.opens(certs[2*safety.Window], 1))

	w, blocks := signedAndCertified(t, 1)
	require.True(t, w.signs(above(blocks, unapplied(blocks[0], true)), 9))
	require.False(t, w.opens(certs[8], 1))
}
