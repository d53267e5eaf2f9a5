package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/safety/safetytest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// world is one voter under test, in seat 0 of 4. The test holds every key.
type world struct {
	*safetytest.Cohort
	*safety.Voter
	t    *testing.T
	disk *safetytest.Store
}

func restarted(t *testing.T, promises wire.Safety) *world {
	w := &world{Cohort: safetytest.NewCohort(4), t: t, disk: &safetytest.Store{Synced: promises}}
	w.restart()
	return w
}

// fresh has recovered in an epoch in which nothing has happened.
func fresh(t *testing.T) *world {
	w := restarted(t, wire.Safety{})
	w.recover(nil)
	return w
}

func (w *world) config(cohort *lineage.Cohort) safety.Config {
	return safety.Config{Trust: w.Trust, Signer: w.Signers[0], Cohort: cohort, Store: w.disk, Promises: w.disk.Synced, Nonce: wire.ID{7}}
}

// restart is a power cut.
func (w *world) restart() {
	w.disk = &safetytest.Store{Synced: w.disk.Synced}
	w.Voter = safety.Open(w.config(w.Cohort.Cohort))
}

func (w *world) standing(seat int, high *wire.Cert, edit func(*wire.Standing)) *wire.Standing {
	standing := &wire.Standing{Probe: w.Probe(), Voter: w.Signers[seat].Key(), High: high}
	if edit != nil {
		edit(standing)
	}
	standing.Signature = w.Sign(seat, "standing", standing)
	return standing
}

func (w *world) hear(seat int, high *wire.Cert) {
	_, err := w.Hear(w.standing(seat, high, nil))
	require.NoError(w.t, err)
}

func (w *world) raise(cert *wire.Cert) {
	checked, err := w.Check(cert)
	require.NoError(w.t, err)
	w.Raise(checked)
}

func (w *world) recover(high *wire.Cert) {
	w.hear(1, high)
	w.hear(2, high)
	w.raise(high)
	require.True(w.t, w.Recover())
}

// begin justifies a block and asks for the vote. The ballot comes with the next sync.
func (w *world) begin(parent *wire.Cert, b safety.Block, timeouts *wire.TermProof, ballot **wire.Ballot) error {
	justified, err := w.Justify(parent, []safety.Block{b}, timeouts)
	if err != nil {
		return err
	}
	return w.Vote(justified, wire.Commit{}, func(signed *wire.Ballot) { *ballot = signed })
}

// votes reports whether the voter signs a block.
func (w *world) votes(parent *wire.Cert, b safety.Block, timeouts *wire.TermProof) bool {
	var ballot *wire.Ballot
	err := w.begin(parent, b, timeouts, &ballot)
	w.disk.Sync()
	require.Equal(w.t, err == nil, ballot != nil, "%v", err)
	return ballot != nil
}

// opens reports whether it signs a block that opens a term, with timeouts that report nothing.
func (w *world) opens(parent *wire.Cert, term uint64) bool {
	return w.votes(parent, w.Child(parent, wire.Round{Term: term}), w.Timeouts(term, wire.Round{}))
}

func (w *world) follows(parent *wire.Cert) bool {
	return w.votes(parent, w.Child(parent, safety.RoundOf(parent).Next()), nil)
}

func (w *world) timeOut() (timeout *wire.Timeout) {
	w.TimeOut(func(signed *wire.Timeout) { timeout = signed })
	w.disk.Sync()
	return timeout
}

func (w *world) signed(digest wire.Hash, signature wire.Signature) bool {
	return w.Trust.Verify(identity.Claim{Key: w.Signers[0].Key(), Digest: digest, Signature: signature})
}

func edited(b safety.Block, edit func(*wire.Block)) safety.Block {
	record := *b.Record()
	edit(&record)
	return safety.HashBlock(&record)
}

// short is a certificate with one signature too few.
func short(cert *wire.Cert) *wire.Cert {
	return &wire.Cert{Vote: cert.Vote, Quorum: fewer(cert.Quorum)}
}

func fewer(quorum wire.Quorum) wire.Quorum {
	return wire.Quorum{Signers: quorum.Signers & (quorum.Signers - 1), Signatures: quorum.Signatures[1:]}
}
