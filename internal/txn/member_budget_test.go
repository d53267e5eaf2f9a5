package txn_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (m *member) mayWrite(group wire.ID, budget int64) wire.Op {
	rights := txn.Rights{Right: txn.RightWrite, Pass: m.Acting().Pass, Budget: budget}
	return put(txn.RecordName(group, txn.RecordGrant, m.Device.Member), string(rights.Encode()))
}

func (m *member) page(group wire.ID, n, bytes int) wire.Op {
	byline := txn.Byline{Author: m.Device.Member}
	return wire.Op{
		Kind: wire.OpPut, Name: wire.Name{Group: group, Key: txntest.ID(1000 + n)},
		Label: byline.Append(nil), Value: append(byline.Append(nil), make([]byte, bytes)...),
	}
}

func (a testArc) requestBy(m *member, ops ...wire.Op) wire.Txn {
	t := a.request(ops...)
	t.ID, t.Acting = txn.OwnID(&m.Grant, t.ID), m.Acting()
	return t
}

func (a testArc) verdictFor(m *member, t wire.Txn) wire.Verdict {
	return resultOf(a.Commit(a.signedBy(m, t))[0]).Verdict
}

func (a testArc) expectBy(want wire.Verdict, m *member, ops ...wire.Op) {
	require.Equal(a.T, want, a.verdictFor(m, a.requestBy(m, ops...)))
}

func TestOnlyASignedStepBillsAMember(t *testing.T) {
	for _, step := range []wire.Step{wire.StepResolve, wire.StepProbe} {
		a, liar, x, y := twoArcs(t)
		ada := a.member(1)
		a.do(ada.mayWrite(x.Group, 20_000))
		a.Time = a.Time.Add(time.Hour) // a leap, after which a late probe leaves a mark
		for range 200 {
			invented := a.requestBy(ada, remove(x), remove(y))
			invented.Deadline = a.Time - 1
			a.Commit(txn.Unsigned(step, invented, liar.Forge(voteOn(invented, wire.VerdictRetry))))
		}
		require.Greater(t, a.stored(), 20_000, "the marks are stored")
		a.expectBy(wire.VerdictCommitted, ada, ada.page(x.Group, 0, 10_000))
	}
}

func TestNoMemberOrOtherAppFollowsUpAMembersRequest(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	ada, bo := a.member(1), a.member(2)
	probe := txn.Unsigned(wire.StepProbe, a.requestBy(ada, remove(x)))
	for _, sender := range []*wire.Grant{&ada.Grant, &a.Grant, {Card: wire.Card{Role: wire.RolePeer}}} {
		require.NoError(t, a.screen(sender, probe))
	}
	for _, sender := range []*wire.Grant{&bo.Grant, &a.member(0).Grant, {Card: wire.Card{Role: wire.RoleApp}}} {
		requireReason(t, wire.ReasonDenied, a.screen(sender, probe))
	}
}

func TestPastItsBudgetAMemberIsToldFullAndItsRefusalsTakeNoRoom(t *testing.T) {
	a, group := newArc(t, ring.Arc{}), wire.ID{1}
	ada := a.member(1)
	a.do(ada.mayWrite(group, 1<<20))
	for range 3000 {
		a.expectBy(wire.VerdictCommitted, ada, ada.page(group, 0, 20))
	}
	a.do(ada.mayWrite(group, 2000))
	before := a.stored()
	var refused wire.Txn
	for i := range 100 {
		refused = a.requestBy(ada, ada.page(group, 1, 20))
		refused.Deadline -= wire.Time(i % 3)
		require.Equal(t, wire.VerdictFull, a.verdictFor(ada, refused))
		a.Time++
	}
	require.Less(t, a.stored(), before+300)
	a.expectBy(wire.VerdictCommitted, ada, remove(ada.page(group, 0, 0).Name))

	a.do(ada.mayWrite(group, 1<<20))
	require.Equal(t, wire.VerdictRetry, a.verdictFor(ada, refused), "a no is final")
	a.expectBy(wire.VerdictCommitted, ada, refused.Ops...)
}

func TestTakingOverAnothersKeyCountsAgainstTheBudget(t *testing.T) {
	for _, first := range []wire.OpKind{wire.OpPut, wire.OpAppend} {
		a, group := newArc(t, ring.Arc{}), wire.ID{1}
		ada, bo := a.member(1), a.member(2)
		a.do(ada.mayWrite(group, 120_000), bo.mayWrite(group, 120_000))
		for n, want := range []wire.Verdict{wire.VerdictCommitted, wire.VerdictCommitted, wire.VerdictFull} {
			write, edit := ada.page(group, n, 50_000), bo.page(group, n, 50_000)
			write.Kind = first
			if a.expectBy(wire.VerdictCommitted, ada, write); first == wire.OpAppend {
				edit.Kind, edit.Item = wire.OpReplace, a.read(get(write.Name)).Items[0].ID
			}
			a.expectBy(want, bo, edit)
		}
	}
}

func TestANewGrantRemembersWhatItsMemberHasStored(t *testing.T) {
	a, group := newArc(t, ring.Arc{}), wire.ID{1}
	ada := a.member(1)
	grant := ada.mayWrite(group, 100_000)
	a.do(ada.page(group, 0, 60_000)) // as a restore may, before the grant
	for range 2 {
		a.do(grant)
		a.expectBy(wire.VerdictFull, ada, ada.page(group, 1, 60_000))
		a.do(remove(grant.Name))
	}
	a.do(remove(ada.page(group, 0, 0).Name))
	require.Empty(t, a.spendings())
}

// memberAt is a member of an app, at a group's position.
type memberAt struct {
	place  string
	member wire.ShortID
}

const placeEnds = 10 + len(wire.ID{})

// spendings has the running counts of what members have stored.
func (a testArc) spendings() map[memberAt]int64 {
	counts := map[memberAt]int64{}
	a.State.Scan(kv.Prefixed([]byte("dg")), func(key, value []byte) bool {
		if kind, member := txn.RecordOf(wire.Name{Key: wire.ID(key[placeEnds:])}); kind == txn.RecordGrant {
			var spent wire.Spent
			require.NoError(a.T, wire.Parse(value, &spent))
			counts[memberAt{string(key[2:placeEnds]), member}] = spent.Stored
		}
		return true
	})
	return counts
}

func TestMembersCountsAreWhatTheRecordsComeToThroughSplitsAndGrants(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		w := newTraffic(t, seed, lineage.Rules, func(a testArc, entries []wire.Entry) []wire.Receipt { return a.Commit(entries...) })
		for w.run(400); len(w.open) > 0; {
			w.finishOldest()
		}
		a, want := w.arcs[0], map[memberAt]int64{}
		a.State.Scan(kv.Range{Start: []byte("di"), End: []byte("dl")}, func(key, value []byte) bool {
			blob, bytes := value[1:], 72+len(value)
			if head := new(wire.Head); key[1] == 'k' {
				require.NoError(t, wire.Parse(value, head))
				if blob, bytes = head.Label, 96+len(head.Label)+max(len(head.Value), int(head.Apart)); head.Kind == wire.KindValue {
					blob = head.Value
				}
			}
			if author := txn.BylineOf(blob).Author; author != 0 {
				want[memberAt{string(key[2:placeEnds]), author}] += int64(bytes)
			}
			return true
		})
		got := a.spendings()
		maps.DeleteFunc(got, func(_ memberAt, bytes int64) bool { return bytes == 0 })
		require.NotEmpty(t, want)
		require.Equal(t, want, got)
	})
}

func TestASplitUnderAnIntentLeaksNoneOfItsMembersBudget(t *testing.T) {
	a, b, _, y := twoArcs(t)
	ada, ops := a.member(1), []wire.Op{}
	for _, half := range a.Context.Arc.Halves() {
		group := a.NameIn(half, 0).Group
		a.do(ada.mayWrite(group, 1<<20))
		ops = append(ops, ada.page(group, 0, 50_000))
	}
	request := a.requestBy(ada, append(ops, remove(y))...)
	require.Equal(t, wire.VerdictYes, a.verdictFor(ada, request))
	for _, half := range a.Split() {
		half.Commit(txn.Unsigned(wire.StepResolve, request, b.Forge(voteOn(request, wire.VerdictRetry))))
	}
	require.Len(t, a.spendings(), 2)
	for _, bytes := range a.spendings() {
		require.Zero(t, bytes)
	}
}

func TestOneGroupsBudgetDoesNotRefuseAnothersValue(t *testing.T) {
	if openbug.Fails(t, "PC13", "expected: 0xb") {
		return
	}
	a, _, index, photos := twoArcs(t)
	ada := a.member(1)
	a.do(ada.mayWrite(index.Group, 200_000))
	a.expectBy(wire.VerdictYes, ada, ada.page(index.Group, 0, 1), ada.page(photos.Group, 0, 600_000))
}
