package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter dies, and a relay answers each question for it.
func TestOnlyAPeersOwnFreshAnswerKeepsItsSeat(t *testing.T) {
	for _, lie := range []string{"forged", "replayed"} {
		r := newRing(t, 1, 30, 0)
		a := r.arcs[0]
		dead, relay := r.voter(a, 9), r.byID[a.Standbys[6].ID]
		r.kill(dead)
		for range 50 {
			r.Run(time.Second)
			for _, voter := range a.Voters {
				asker := r.byID[voter.ID]
				if asker == dead || asker.arcOf(a.ID) == nil || asker.arcOf(a.ID).findWatch(dead.ID) == nil {
					continue
				}
				answer := &wire.Readiness{Cohort: a.ID, Voter: voter.ID, Peer: dead.ID, Stance: wire.StanceBehind, Public: true}
				answer.Signature = dead.key.Sign(readinessClaim(r.trust, *answer).Digest)
				if lie == "forged" {
					answer.Nonce = asker.arcOf(a.ID).findWatch(dead.ID).nonce
				}
				relay.send(voter.ID, answer)
			}
		}
		require.Negative(t, r.arcs[0].Seat(dead.ID), lie)
	}
}

func TestACopyNeedsMoreThanFVotersOwnInvitations(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	a := r.arcs[0]
	p := r.nearest(a.Arc.Centre())[50]
	invite := func(name wire.Key, signer *testPeer, bytes uint64) {
		m := &wire.Invite{Cohort: a.ID, Arc: a.Arc, Voter: name, Peer: p.ID, Bytes: bytes, Copy: true}
		m.Signature = signer.key.Sign(inviteClaim(r.trust, *m).Digest)
		signer.send(p.ID, m)
		r.Run(time.Second)
	}
	for seat := range a.Faults() {
		invite(a.Voters[seat].ID, r.voter(a, seat), 0)
	}
	invite(a.Voters[0].ID, r.voter(a, 0), 0)
	invite(a.Voters[18].ID, r.voter(a, 0), 0)
	invite(a.Standbys[0].ID, r.byID[a.Standbys[0].ID], 0)
	require.Empty(t, p.copies)

	invite(a.Voters[18].ID, r.voter(a, 18), 2*DefaultCapacity)
	require.Empty(t, p.copies, "the one honest voter says that it would not fit")
	invite(a.Voters[17].ID, r.voter(a, 17), a.bytes)
	require.Len(t, p.copies, 1)
}

// Each has just come up, and says that it has a copy.
func TestAFarPeerIsNotTakenBack(t *testing.T) {
	r, _ := amongPhones(t, 80)
	r.Run(5 * time.Minute)
	a := r.arcs[0]
	r.Filter(func(_, to *sim.Host, m wire.Message) bool {
		invite, ok := m.(*wire.Invite)
		require.False(t, ok && invite.Copy && !a.Has(to.ID()) && r.byID[to.ID()].Public)
		return true
	})
	for _, p := range r.peers {
		if p.Public && !a.Has(p.ID) {
			p.keeps = true
			r.start(p)
		}
	}
	r.Run(time.Minute)
	require.Equal(t, a, r.arcs[0])
}

// A standby keeps beginning and ceasing to accept connections. The coordinator picks reports that decide only that.
func TestACoordinatorCannotKeepADeadVoterByMakingOnlyTrifles(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	liar, friend, dead := r.voter(r.arcs[0], 0), r.byID[r.arcs[0].Standbys[6].ID], r.voter(r.arcs[0], 9)
	friend.machine.Move("friend:1")
	move := func() {
		c := *friend.contact
		c.Seq, c.Addr = c.Seq+1, map[bool]string{false: "friend:1"}[friend.Public]
		friend.contact, friend.Public = friend.sign(c), !friend.Public
	}
	r.After(25*time.Second, move)
	liar.picks = func(a *testArc, reports []wire.SeatReport) []wire.SeatReport {
		own := wire.SeatReport{Cohort: a.ID, Voter: liar.ID, Time: wire.TimeOf(r.Now()), Sightings: []wire.Sighting{{Member: a.Standbys[6], Marks: wire.MarkMoved}}}
		own.Signature = liar.key.Sign(reportClaim(r.trust, own).Digest)
		reports = append(slices.DeleteFunc(reports, func(m wire.SeatReport) bool { return m.Voter == liar.ID })[:a.Quorum()-1], own)
		if Decide(standard, a.Cohort, reports) != nil {
			r.After(200*time.Millisecond, move)
		}
		return reports
	}
	r.kill(dead)
	r.Run(90 * time.Second)
	require.Greater(t, r.epochs, 2)
	require.Zero(t, r.refused)
	require.Negative(t, r.arcs[0].Seat(dead.ID))
}
