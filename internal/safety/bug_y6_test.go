package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/safety/safetytest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// y6Cohort is three real voters, and a lying coordinator in seat 3 whose key alone the test uses.
type y6Cohort struct {
	*safetytest.Cohort
	t      *testing.T
	voters [3]*safety.Voter
	disks  [3]*safetytest.Store
}

const y6Liar = 3

func (c *y6Cohort) start(seat int, promises wire.Safety, nonce byte) {
	c.disks[seat] = &safetytest.Store{Synced: promises}
	c.voters[seat] = safety.Open(safety.Config{
		Trust: c.Trust, Signer: c.Signers[seat], Cohort: c.Cohort.Cohort, Store: c.disks[seat], Promises: promises, Nonce: wire.ID{nonce},
	})
}

// recover hears every other voter.
func (c *y6Cohort) recover(seat int) {
	v := c.voters[seat]
	lie := &wire.Standing{Probe: v.Probe(), Voter: c.Signers[y6Liar].Key()}
	lie.Signature = c.Sign(y6Liar, "standing", lie)
	for _, standing := range []*wire.Standing{c.voters[(seat+1)%3].Answer(v.Probe()), c.voters[(seat+2)%3].Answer(v.Probe()), lie} {
		high, err := v.Hear(standing)
		require.NoError(c.t, err)
		v.Raise(high)
	}
	require.True(c.t, v.Recover())
	c.disks[seat].Sync()
}

// certify gives nil unless two of the seats sign the parent's child.
func (c *y6Cohort) certify(parent *wire.Cert, round wire.Round, proof *wire.TermProof, seats ...int) *wire.Cert {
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
	cert.Quorum.Signers, cert.Quorum.Signatures = cert.Quorum.Signers|1<<y6Liar, append(cert.Quorum.Signatures, c.Sign(y6Liar, lineage.PurposeVote, &cert.Vote))
	if c.CheckCert(c.Trust, cert) != nil {
		return nil
	}
	return cert
}

func (c *y6Cohort) timeOut(seat int, end *wire.TermEnd) (timeout *wire.Timeout) {
	require.NoError(c.t, c.voters[seat].Leave(end))
	c.voters[seat].TimeOut(func(signed *wire.Timeout) { timeout = signed })
	c.disks[seat].Sync()
	return timeout
}

func TestBugY6ABlankVotersOldTimeoutForksNothing(t *testing.T) {
	if openbug.Fails(t, "Y6") {
		return
	}
	for name, wiped := range map[string]bool{"control that keeps its disk": false, "wiped, and knows it": true} {
		t.Run(name, func(t *testing.T) {
			const a, b, w, term = 0, 1, 2, 4
			c := &y6Cohort{Cohort: safetytest.NewCohort(4), t: t}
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

			// The liar asks for its own next term, and shows the end to w alone.
			complaint := &wire.TermVote{Cohort: c.ID, Term: term}
			end := &wire.TermEnd{Cohort: c.ID, Term: term, Complaints: wire.Quorum{
				Signers: 1<<w | 1<<y6Liar, Signatures: []wire.Signature{c.voters[w].Complain(term).Signature, c.Sign(y6Liar, "complaint", complaint)},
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
				Signers: 1<<b | 1<<w | 1<<y6Liar, Signatures: []wire.Signature{late.Signature, old.Signature, c.Sign(y6Liar, "timeout", complaint)},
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
