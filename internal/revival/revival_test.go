package revival_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type arc struct {
	*lineage.Cohort
	trust   *identity.Trust
	signers map[wire.Key]identity.Signer
}

func newArc(t *testing.T) *arc {
	a, steward := &arc{signers: map[wire.Key]identity.Signer{}}, genesis.New(identity.Ed25519, 1)
	var founders []wire.Founder
	for i := range byte(26) {
		founders = append(founders, wire.Founder{Card: steward.Admit(identity.Seed{i}), Addr: "peer:1"})
		a.signers[founders[i].Card.Key] = identity.Ed25519.Signer(identity.Seed{i})
	}
	require.NoError(t, steward.Found(wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 32}, founders, 0, time.Unix(1, 0)))
	var err error
	a.trust, err = identity.NewTrust(identity.Ed25519, steward.Founding.Charter)
	require.NoError(t, err)
	a.Cohort, err = lineage.NewCohort(steward.Founding.Cohorts[0])
	require.NoError(t, err)
	return a
}

// say has members state that the block at a height is their tip.
func (a *arc) say(members []wire.Member, height uint64, change ...func(*wire.Final)) (statements []wire.Final) {
	vote := wire.Vote{Cohort: a.ID, Round: wire.Round{Step: height}, Height: height, Block: wire.Hash{byte(height)}}
	high := &wire.Cert{Vote: vote, Quorum: wire.Quorum{Signers: 1<<13 - 1}}
	for _, voter := range a.Voters[:13] {
		high.Quorum.Signatures = append(high.Quorum.Signatures, a.signers[voter.ID].Sign(a.trust.Digest(lineage.PurposeVote, &vote)))
	}
	for _, member := range members {
		final := wire.Final{Member: member.ID, High: new(*high), Tip: wire.Tip{Base: wire.Base{Cohort: a.ID, Round: vote.Round, Height: height, Block: vote.Block}}}
		for _, change := range change {
			change(&final)
		}
		revival.Sign(a.trust, a.signers[member.ID], &final)
		statements = append(statements, final)
	}
	return statements
}

func TestPlans(t *testing.T) {
	a := newArc(t)
	v := a.Voters
	handsOver := func(f *wire.Final) { f.Tip.Next = []wire.Cohort{{Voters: slices.Concat(v[7:], a.Standbys)}} }
	unproved := func(f *wire.Final) { f.High, f.Blank = nil, true }
	for name, c := range map[string]struct {
		statements    []wire.Final
		height        uint64
		bears, voters int
	}{
		"twelve survive":             {a.say(v[:12], 5), 5, 5, 12},
		"standbys sit, uncounted":    {slices.Concat(a.say(v[:6], 5), a.say(a.Standbys, 5)), 5, -1, 13},
		"a withheld block":           {slices.Concat(a.say(v[:1], 6), a.say(v[1:12], 5)), 5, 4, 11},
		"liars hide the last block":  {slices.Concat(a.say(v[:5], 4), a.say(v[5:12], 5)), 5, 0, 7},
		"the higher of two enough":   {slices.Concat(a.say(v[:12], 4), a.say(v[12:], 5)), 5, 0, 7},
		"the higher of two too few":  {slices.Concat(a.say(v[:4], 4), a.say(v[4:6], 5)), 5, -5, 2},
		"liars misstate the size":    {slices.Concat(a.say(v[:5], 5, func(f *wire.Final) { f.Tip.Base.Tally.Bytes = 9 }), a.say(v[5:12], 5)), 5, 0, 7},
		"only an unproved tip":       {a.say(a.Standbys, 5, unproved), 5, -7, 7},
		"a proved tip comes first":   {slices.Concat(a.say(v[:1], 4), a.say(v[1:3], 9, unproved)), 4, -6, 1},
		"one proof serves for all":   {slices.Concat(a.say(v[:1], 4), a.say(v[1:2], 5), a.say(v[2:4], 5, unproved)), 5, -6, 3},
		"the next cohort may be far": {a.say(v[:12], 5, handsOver), 5, -2, 12},

		"a laggard counts, unseated":      {slices.Concat(a.say(v[:1], 2), a.say(v[1:7], 90)), 90, 0, 6},
		"f laggards":                      {slices.Concat(a.say(v[:3], 2), a.say(v[3:6], 40), a.say(v[6:10], 90)), 90, 3, 4},
		"more than f laggards":            {slices.Concat(a.say(v[:3], 2), a.say(v[3:7], 40), a.say(v[7:10], 90)), 90, -4, 3},
		"a laggard that is not needed":    {slices.Concat(a.say(v[:1], 2), a.say(v[1:8], 90)), 90, 0, 7},
		"a blank laggard":                 {slices.Concat(a.say(v[:1], 2, unproved), a.say(v[1:7], 90)), 90, -1, 6},
		"a standby that lags":             {slices.Concat(a.say(a.Standbys, 2), a.say(v[1:7], 90)), 90, -1, 6},
		"laggards and standbys alone":     {slices.Concat(a.say(v[:6], 2), a.say(a.Standbys, 90)), 90, -7, 7},
		"a hidden block makes no laggard": {slices.Concat(a.say(v[:6], 89), a.say(v[6:7], 90)), 90, -6, 1},
		"laggards and a withheld block":   {slices.Concat(a.say(v[:6], 2), a.say(v[6:9], 89), a.say(v[9:10], 90)), 89, 2, 3},
		"laggards and a handoff":          {slices.Concat(a.say(v[:3], 2), a.say(v[7:12], 90, handsOver)), 90, -2, 5},
	} {
		plan, err := revival.NewPlan(a.trust, a.Cohort, c.statements)
		require.NoError(t, err, name)
		require.Equal(t, c.height, plan.Tip.Base.Height, name)
		require.Equal(t, wire.Start{Height: plan.Revived.Start.Height}, plan.Revived.Start, name)
		require.EqualValues(t, 1, (plan.Revived.Start.Height-c.height)>>32, name)
		require.False(t, revival.LeavesOut(&plan.Revived.Cohort, &a.Cohort.Cohort, &wire.Base{Height: c.height}), name)
		require.True(t, revival.LeavesOut(&plan.Revived.Cohort, &a.Cohort.Cohort, &wire.Base{Height: c.height + 1}), name)
		require.Equal(t, c.bears, plan.Bears, name)
		require.Len(t, plan.Revived.Voters, c.voters, name)
		again, err := revival.NewPlan(a.trust, a.Cohort, plan.Statements)
		require.NoError(t, err)
		require.Equal(t, plan.Revived.ID, again.Revived.ID, "another steward arrives at the same cohort")
		require.Equal(t, plan.Bears, again.Bears, name)
	}
}

func TestNoPlanLeavesOutABlockThatIsKnownToBeCommitted(t *testing.T) {
	a := newArc(t)
	commits := func(f *wire.Final) {
		vote := f.High.Vote
		vote.Commit = &wire.Commit{Block: wire.Hash{8}}
		f.High = &wire.Cert{Vote: vote, Quorum: wire.Quorum{Signers: 1<<13 - 1}}
		for _, voter := range a.Voters[:13] {
			f.High.Quorum.Signatures = append(f.High.Quorum.Signatures, a.signers[voter.ID].Sign(a.trust.Digest(lineage.PurposeVote, &vote)))
		}
	}
	for restoredTo, want := range map[uint64]struct {
		height uint64
		bears  int
	}{7: {9, -5}, 8: {8, 6}} {
		plan, err := revival.NewPlan(a.trust, a.Cohort, slices.Concat(a.say(a.Voters[:13], restoredTo), a.say(a.Voters[13:15], 9, commits)))
		require.NoError(t, err)
		require.Equal(t, want.height, plan.Tip.Base.Height)
		require.Equal(t, want.bears, plan.Bears)
	}
}

func TestARevivedCohortGetsAVoterThatCanCoordinate(t *testing.T) {
	a := newArc(t)
	for _, members := range [][]wire.Member{a.Voters, a.Standbys} {
		for i := range members {
			members[i].Public = false
		}
	}
	_, err := revival.NewPlan(a.trust, a.Cohort, a.say(a.Members(), 5))
	require.ErrorContains(t, err, "--advertise")
	plan, err := revival.NewPlan(a.trust, a.Cohort, slices.Concat(a.say(a.Voters, 5), a.say(a.Standbys[:1], 5, func(f *wire.Final) { f.NowPublic = true })))
	require.NoError(t, err)
	require.Equal(t, a.Standbys[0].ID, plan.Revived.Coordinator(0))
}

func TestFalseStatementsAreRefused(t *testing.T) {
	a := newArc(t)
	one := a.Voters[:1]
	renamed := a.say(one, 5)
	renamed[0].Member = a.Voters[1].ID
	for want, statements := range map[string][]wire.Final{
		"gave a statement":  nil,
		"two statements":    slices.Concat(a.say(one, 5), a.say(one, 5)),
		"its signature":     renamed,
		"the lost cohort":   a.say(one, 5, func(f *wire.Final) { f.Tip.Base.Cohort[0]++ }),
		"for another block": a.say(one, 5, func(f *wire.Final) { f.Tip.Base.Height++ }),
		"its certificate":   a.say(one, 5, func(f *wire.Final) { f.High = nil }),
		"voter's signature": a.say(one, 5, func(f *wire.Final) { f.High.Vote.Block[1]++; f.Tip.Base.Block[1]++ }),
	} {
		_, err := revival.NewPlan(a.trust, a.Cohort, statements)
		require.ErrorContains(t, err, want)
	}
}

func TestNoPlanLeavesAMajorityFree(t *testing.T) {
	a := newArc(t)
	v := a.Voters
	later := []wire.Cohort{{Voters: slices.Concat(v[1:], a.Standbys[:1])}}
	handsOver := func(f *wire.Final) { f.Tip.Next = later }
	wiped := func(f *wire.Final) { f.High, f.Blank = nil, true }
	for name, c := range map[string]struct {
		statements []wire.Final
		rivals     []wire.Cohort
		fenced     bool
	}{
		"nine have halted":            {a.say(v[:9], 5), nil, false},
		"one more has":                {a.say(v[:10], 5), nil, true},
		"standbys fence nothing":      {slices.Concat(a.say(v[:9], 5), a.say(a.Standbys, 5)), nil, false},
		"wiped voters do":             {slices.Concat(a.say(v[:1], 5), a.say(v[1:10], 0, wiped)), nil, true},
		"so do those at other blocks": {slices.Concat(a.say(v[:6], 5), a.say(v[6:10], 4)), nil, true},
		"the next cohort is free":     {a.say(v[:10], 5, handsOver), nil, false},
		"the next cohort is not":      {a.say(v[:11], 5, handsOver), nil, true},
		"a rival is free":             {a.say(v[:10], 5), []wire.Cohort{{Voters: v[7:]}}, false},
	} {
		plan, err := revival.NewPlan(a.trust, a.Cohort, c.statements)
		require.NoError(t, err, name)
		require.Equal(t, c.fenced, plan.Weigh(a.trust, a.testify(c.statements, plan.Revived.ID), c.rivals) == nil, name)
	}

	nine, tenth := a.say(v[10:], 5), a.say(v[9:10], 5)
	plan, err := revival.NewPlan(a.trust, a.Cohort, nine)
	require.NoError(t, err)
	weigh := func(more []wire.Testimony) error {
		return plan.Weigh(a.trust, slices.Concat(a.testify(nine, plan.Revived.ID), more), nil)
	}
	require.ErrorContains(t, weigh(a.testify(nine, plan.Revived.ID)), "write-off '*' KEY --steward", "nobody counts twice")
	require.ErrorContains(t, weigh(a.testify(tenth)), "write-off '*' KEY --steward", "it has not stored the draft")
	require.ErrorContains(t, weigh(a.testify(tenth, plan.Revived.ID, wire.Hash{1})), "a recovery that the draft leaves out")
	forged := a.testify(nine[:1], plan.Revived.ID)
	forged[0].Holder = v[9].ID
	require.ErrorContains(t, weigh(forged), "signature is false")
}

// testify has the members that gave some statements say what they have stored.
func (a *arc) testify(statements []wire.Final, stored ...wire.Hash) (testimony []wire.Testimony) {
	for _, final := range statements {
		word := wire.Testimony{Arc: a.Arc, Holder: final.Member, Stored: stored, Blank: final.Blank}
		revival.SignTestimony(a.trust, a.signers[final.Member], &word)
		testimony = append(testimony, word)
	}
	return testimony
}

// Versions are made of heights.
func TestRivalRecoveriesGiveOutOtherVersions(t *testing.T) {
	a := newArc(t)
	one, err := revival.NewPlan(a.trust, a.Cohort, a.say(a.Voters[:9], 5))
	require.NoError(t, err)
	other, err := revival.NewPlan(a.trust, a.Cohort, a.say(a.Voters[9:], 5))
	require.NoError(t, err)
	require.NotEqual(t, one.Revived.Start.Height, other.Revived.Start.Height)
}
