package planted

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/liars/search"
)

var searchSeeds = flag.String("seeds", "10000", "how many seeds the searching liar may play to find a removed rule")

// cut is one of the places that enforce a rule.
type cut struct {
	file, code string
	as         form
}

// The liar is told nothing of the rule, and must go on to do real harm. Where a replica repeats a
// check of package safety's to save work, both go.
func TestTheSearchingLiarFindsRemovedRules(t *testing.T) {
	t.Parallel()
	const vote, replica = "safety/vote.go", "replica/vote.go"
	const agreement, seats = "TestNoLiarHarmsAgreement", "TestNoLiarSteersOrFreezesSeats"
	const club = "TestNoLiarRevivesAPassOrRedatesAPayment"
	const expiry, words = "TestNoLiarHastensOrUndoesAnExpiry", "TestNoLiarGainsByAWord"
	// A voter's lock, and the commits that it knows of, guard against a wiped voter's timeout and so against any false one.
	lock, committed := cut{vote, "v.locked.After(base)", alwaysFalse}, cut{vote, "j.block().record.Height <= v.committed", alwaysFalse}
	rules := []struct {
		name, test string
		harm       search.Harm
		cuts       []cut
	}{
		{"no vote after a timeout", agreement, search.Forked, []cut{
			{vote, "round.Term < v.Promised()", alwaysFalse}, {replica, "round.Term < r.terms.Term()", alwaysFalse}, lock, committed,
		}},
		{"rounds rise", agreement, search.Forked, []cut{
			{vote, "!round.After(v.promises.Voted)", alwaysFalse}, {vote, "!v.continues(j)", alwaysFalse},
			{replica, "!round.After(r.voting.seen) || !round.After(r.voter.Promises().Voted)", alwaysFalse},
			{replica, "ballot != nil", alwaysFalse},
		}},
		{"the parent is certified", agreement, search.Forked, []cut{{vote, "v.Check(certified)", unchecked}}},
		{"a term needs timeouts", agreement, search.Forked, []cut{{vote, "v.opens(timeouts, b.Round.Term, last.Round)", alwaysTrue}, lock, committed}},
		{"a vote on a new certificate is synced", agreement, search.Forked, []cut{{vote, "RoundOf(j.base.record) == v.rested", alwaysTrue}}},
		{"a read is fresh", agreement, search.WrongAnswer, []cut{{"safety/read.go", "b.Touches(query)", alwaysFalse}}},
		{"a closing cohort signs no entries", "TestNoLiarHarmsAClosingCohort", search.WrongAnswer, []cut{
			{vote, "!v.Serves()", alwaysFalse}, {"blocklog/log.go", "l.cohort.Closing() && len(digests.Bodies) > 0", alwaysFalse},
		}},
		{"a bridge needs an honest voter", "TestNoLiarForgesOrPreventsABridge", search.WrongAnswer, []cut{{"lineage/bridge.go", "c.Faults()+1", oneFewer}}},
		{"no ttl counts from the past", expiry, search.WrongAnswer, []cut{{"txn/expiry.go", "clocks.Fast < now.Add(-fastSlack)", alwaysFalse}}},
		{"no key expires by the future", expiry, search.WrongAnswer, []cut{{"txn/expiry.go", "clocks.Slow > now.Add(MaxEarly-fastSlack)", alwaysFalse}}},
		{"another quota needs an honest voter", "TestNoLiarExploitsAnOvertakenQuota", search.WrongQuota, []cut{{"roster/quotas.go", "c.Faults()", oneFewer}}},
		{"a word needs its secret", words, search.Torn, []cut{{"txn/entry.go", "slices.Contains(opened, t.Hashlocks[1+i])", alwaysTrue}}},
		{"a provisional yes proves nothing", words, search.Torn, []cut{{"txn/word.go", "verdict != wire.VerdictYes || !IsProvisional(t)", alwaysTrue}}},
		{"no word for a loan", words, search.Perjured, []cut{{"txn/word.go", "op.Kind == wire.OpLend", alwaysFalse}}},
		{"no word for a payment", words, search.Perjured, []cut{{"txn/word.go", "grant.Acting() == nil", alwaysTrue}, {"txn/word.go", "writesRecord(op)", alwaysFalse}}},
		{"a word excuses no deadline", words, search.Perjured, []cut{{"txn/vote.go", "p.heard.accepted || p.heard.repeated", orVouched}}},
		{"a step of a reservation is remembered", "TestNoLiarHandsAReservationBack", search.WrongAnswer, []cut{{"txn/reservation.go", `p.rememberYes(p.nextStamp(), "", 0)`, skipped}}},
		{"a pass keeps its seniors", club, search.Stopped, []cut{{"txn/member_passes.go", "!slices.Equal(given.Own[:len(seniors)], seniors)", alwaysFalse}}},
		{"a suspension names the issued pass", club, search.WrongAnswer, []cut{{"txn/member_passes.go", "ParseRights(grant.Value).Pass != issued", alwaysFalse}}},
		{"a till has its price", club, search.WrongAnswer, []cut{{"txn/member_till.go", "paid/units != price.Number", alwaysFalse}}},
		{"a vote has the values that it needs", "TestNoLiarStoresAStubForAValue", search.WrongAnswer, []cut{{"txn/withheld.go", "p.txn.Has(wire.Withheld)", alwaysFalse}}},
		{"a voter reports once", seats, search.Captured, []cut{{"placement/statements.go", "c.Key == report.Voter", alwaysFalse}}},
	}
	var removals []removal
	for _, rule := range rules {
		for _, c := range rule.cuts {
			removals = append(removals, removal{rule: rule.name, file: c.file, code: c.code, as: c.as})
		}
	}
	runWithout := buildWithSwitches(t, "lab/liars/search", removals)
	for _, rule := range rules {
		t.Run(rule.name, func(t *testing.T) {
			output := runWithout(rule.name, rule.test, "-seeds", *searchSeeds, "-harm", string(rule.harm))
			t.Log(output)
			require.Contains(t, output, ": "+string(rule.harm)+": ")
		})
	}
}

// unchecked is for the call that checks the certificate in Justify.
const unchecked form = "func() (Cert, error) { if %s { return Cert{certified}, nil }; return %s }()"

// orVouched lets a word stand for a condition.
const orVouched form = "(%s && p.heard.vouched || %s)"
