package lineage

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const epochGap = 14 * time.Minute

// history is one arc's cohorts under churn: 10 of 19 seats go to peers whose sessions last a day
// on average and 9 to peers that stay two hours, and nobody ever comes back.
type history struct {
	testing.TB
	random  *rand.Rand
	root    identity.Signer
	signers map[wire.Key]identity.Signer
	charter wire.SignedCharter
	trust   *identity.Trust
	// past has every cohort, with the path that a holder who saw every handoff would have.
	past []*Proved
}

func newHistory(tb testing.TB) *history { return newHistoryUnder(tb, 0) }

func newHistoryUnder(tb testing.TB, rules uint32) *history {
	h := &history{TB: tb, random: rand.New(rand.NewPCG(1, 2)), signers: map[wire.Key]identity.Signer{}}
	h.root = h.signers[h.newMember().ID]
	first := wire.Cohort{Rules: rules}
	for range 19 {
		first.Voters = append(first.Voters, h.newMember())
	}
	for range 7 {
		first.Standbys = append(first.Standbys, h.newMember())
	}
	h.past = []*Proved{{Cohort: h.cohort(first)}}
	h.charter = h.checkpoint(0, h.past[0])
	h.trust = h.newTrust()
	return h
}

func (h *history) newTrust(checkpoints ...wire.SignedCharter) *identity.Trust {
	trust, err := identity.NewTrust(identity.Ed25519, append([]wire.SignedCharter{h.charter}, checkpoints...)...)
	require.NoError(h, err)
	return trust
}

func (h *history) checkpoint(serial uint64, anchor *Proved) wire.SignedCharter {
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: h.root.Key()}}}
	charter := wire.Charter{
		Ring: identity.RingID(&council), Serial: serial, Council: council,
		Settings: wire.Settings{Voters: 19}, Anchors: []wire.Anchor{anchor.Anchor()},
	}
	return wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(h.root, &charter)}}
}

func (h *history) newMember() wire.Member {
	var seed identity.Seed
	for i := range seed {
		seed[i] = byte(h.random.Uint32())
	}
	signer := identity.Ed25519.Signer(seed)
	h.signers[signer.Key()] = signer
	return wire.Member{ID: signer.Key(), Position: 1 << 63, Public: true}
}

func (h *history) cohort(record wire.Cohort) *Cohort {
	cohort, err := NewCohort(record)
	require.NoError(h, err)
	return cohort
}

func (h *history) now() *Proved { return h.past[len(h.past)-1] }

// certify has a random super-majority sign that a cohort hands over to next.
func (h *history) certify(by *Cohort, next ...wire.Hash) wire.Cert {
	cert := h.unsigned(by, next...)
	h.sign(by, &cert)
	return cert
}

func (h *history) unsigned(by *Cohort, next ...wire.Hash) wire.Cert {
	cert := wire.Cert{Vote: wire.Vote{Cohort: by.ID, Commit: &wire.Commit{Next: next}}}
	for _, seat := range h.random.Perm(len(by.Voters))[:by.Quorum()] {
		cert.Quorum.Signers |= 1 << seat
	}
	return cert
}

func (h *history) sign(by *Cohort, cert *wire.Cert) {
	for _, voter := range by.Signers(&cert.Quorum) {
		cert.Quorum.Signatures = append(cert.Quorum.Signatures, h.signers[voter].Sign(h.trust.Digest(PurposeVote, &cert.Vote)))
	}
}

func (h *history) successor(old *Cohort) *Cohort {
	record := old.Cohort
	record.Epoch, record.Previous, record.Voters = old.Epoch+1, old.ID, slices.Clone(old.Voters)
	record.Start.Time = old.Start.Time.Add(epochGap)
	for seat := range record.Voters {
		session := 24 * time.Hour
		if seat >= 10 {
			session = 2 * time.Hour
		}
		if h.random.Float64() < epochGap.Seconds()/session.Seconds() {
			record.Voters[seat] = h.newMember()
		}
	}
	return h.cohort(record)
}

func (h *history) handOff(times int) {
	for range times {
		old := h.now()
		next := h.successor(old.Cohort)
		link := wire.Link{Cohort: old.Cohort.Cohort, End: h.certify(old.Cohort, next.ID)}
		h.past = append(h.past, &Proved{Cohort: next, Links: Extend(h.trust, old.Links, link)})
	}
}

// learn is a client that has the founding charter alone.
func (h *history) learn(proof *wire.Lineage) (*Proved, error) {
	return NewDirectory(h.newTrust(), 16).Learn(proof)
}
