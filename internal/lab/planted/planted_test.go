package planted

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	// The programs are built from this, so a change to the product must void a cached pass.
	_ "github.com/lanternfield/ringcohort/internal/lab/simrun"
	"github.com/lanternfield/ringcohort/internal/lab/variant"
)

// edit replaces every occurrence of some text in a file under internal/.
type edit struct{ file, old, new string }

const visibleQuorum = "(2*r.Reachable()/3 + 1)"

// seeds are tried in turn, since some bugs show only if the power fails at the right moment.
const seeds = 8

var bugs = []struct {
	name, scenario string
	edits          []edit
	breaks         []string
}{
	{
		"a quorum one too small", "one-short",
		[]edit{{"lineage/cohort.go", "return QuorumOf(len(c.Voters))", "return QuorumOf(len(c.Voters)) - 1"}},
		[]string{"no_minority_answers", "valid_receipts"},
	},
	{
		"signing before the sync", "blackouts",
		[]edit{
			{"safety/safety.go", "v.store.AfterSync(func() {", "v.store.AfterSync(func() {}); func(now func()) { now() }(func() {"},
			{"replica/seen.go", "seen == nil", "true"}, // or the clients would be refused, and never be shown the loss
		},
		[]string{"saved_writes", "linearizable"},
	},
	{
		"a read without the freshness rule", "slow-blackouts",
		[]edit{
			{"safety/read.go", "height uint64) bool {", "height uint64) bool { s.Certified = nil;"},
			{"reads/sign.go", "*blocklog.Block {", "*blocklog.Block { state.Certified = nil;"},
		},
		[]string{"linearizable"},
	},
	{
		"half a transfer", "lost-clients",
		// An intent that pays in is resolved as committed, and its money is not added.
		[]edit{{"txn/vote.go", "p.commitIntent()", `
			if p.cells[0].want.Delta > 0 {
				p.cells[0].head.Number -= p.cells[0].want.Delta
			}
			p.commitIntent()`}},
		[]string{"money_conserved", "whole_transactions"},
	},
	{
		"a request applied twice", "lost-clients",
		[]edit{{"txn/vote.go", "p.repeatOutcome()", "false"}},
		[]string{"applied_once"},
	},
	{
		"an entry that keeps its vote's id", "histories",
		[]edit{{"txn/part.go", "if p.cells[i].arrives {", "if false {"}},
		[]string{"complete_collections"},
	},
	{
		"a read that waits for no insert", "histories",
		[]edit{{"client/collection.go", "found[0].Pending != 0", "false"}},
		[]string{"complete_collections"},
	},
	{
		"a page in the middle that waits for no insert", "histories",
		[]edit{{"client/collection.go", "found[0].Pending != 0", "found[0].Pending != 0 && (c.ops[0].Item == 0 || !found[0].More)"}},
		[]string{"complete_collections"},
	},
	{
		"a trim of all that has arrived", "histories",
		[]edit{{"txn/cell.go", "min(op.Item, stamp-1)", "stamp-1"}},
		[]string{"complete_collections"},
	},
	{
		"a quorum counted from visible peers", "split",
		[]edit{
			{"roster/ballots.go", "r.Cohort.Quorum()", visibleQuorum},
			{"roster/roster.go", "r.Cohort.Quorum()", visibleQuorum},
			{"lineage/quorum.go", "count < need", "count < 1"},
		},
		[]string{"no_minority_answers"},
	},
	{
		"a late change of voters", "newcomers",
		[]edit{{"placement/window.go", "return now-w.churned < windowLasts && !twice", "return now-w.churned < windowLasts && !twice || now-w.churned > 2*windowLasts"}},
		[]string{"settles"},
	},
	{
		"a third change of voters", "newcomers",
		[]edit{{"placement/window.go", "&& !twice", "&& (twice || !twice)"}, {"placement/wait.go", "differs && (still ||", "differs && (true || still ||"}},
		[]string{"cohort_changes"},
	},
	{
		"a ready peer that is passed over", "newcomers",
		[]edit{{"placement/decide.go", "votes || marks&", "votes || member.Position%2 == 0 && marks&"}},
		[]string{"settles"},
	},
	{
		"a watch that tells only of its first state", "sessions",
		[]edit{{"client/watch.go", "one.waiting = true;", "one.waiting = false;"}},
		[]string{"watches_keep_up"},
	},
	{
		"keys that never expire", "sessions",
		[]edit{{"txn/expiry.go", "b.Clocks.Fast + op.TTL", "b.Clocks.Fast + 100*op.TTL"}},
		[]string{"keys_expire"},
	},
	{
		"voters with room that say they have none", "sessions",
		[]edit{{"placement/shortage.go", "full := a.offer.full ||", "full := true ||"}},
		[]string{"full_is_true"},
	},
	{
		"a busy account that misses some credits", "hot-account",
		[]edit{{"txn/vote.go", "p.commitIntent()", `
			if c := &p.cells[0]; c.want.Delta > 0 && len(c.head.Locks) > 8 {
				c.head.Number -= c.want.Delta
			}
			p.commitIntent()`}},
		[]string{"linearizable"},
	},
}

// build compiles the simulator with edits.
func build(t *testing.T, edits []edit) (program string) {
	var all []variant.Edit
	for _, e := range edits {
		all = append(all, variant.Edit{File: e.file, Old: e.old, New: e.new})
	}
	return variant.Build(t, "./testdata/simulate", "../..", all...)
}

// simulate requires a report, so that a crash is not taken for a catch.
func simulate(t *testing.T, program, scenario string, seed int) (promises map[string]check.Promise, exit error) {
	dir := t.TempDir()
	output, exit := exec.CommandContext(t.Context(), program, filepath.Join("testdata", scenario+".json"), dir, strconv.Itoa(seed)).CombinedOutput()
	t.Logf("%s", output)
	data, err := os.ReadFile(filepath.Join(dir, "report.json"))
	require.NoError(t, err)
	var report struct{ Promises map[string]check.Promise }
	require.NoError(t, json.Unmarshal(data, &report))
	return report.Promises, exit
}

func TestTheCheckerCatchesPlantedBugs(t *testing.T) {
	unchanged := build(t, nil)
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			program := build(t, bug.edits)
			for seed := 1; seed <= seeds; seed++ {
				promises, exit := simulate(t, program, bug.scenario, seed)
				if !slices.ContainsFunc(bug.breaks, func(name string) bool { return promises[name].Status != check.Broken }) {
					require.Error(t, exit)
					promises, exit = simulate(t, unchanged, bug.scenario, seed)
					require.NoError(t, exit, "seed %d fails without the bug", seed)
					for _, name := range bug.breaks {
						require.Equal(t, check.Held, promises[name].Status, name)
					}
					return
				}
			}
			t.Fatalf("no seed broke %v", bug.breaks)
		})
	}
}
