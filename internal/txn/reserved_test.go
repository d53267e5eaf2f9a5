package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// reservedGroup is the id under which rules 6 would store a group's size over a member's spending.
func reservedGroup(member wire.ShortID) wire.ID {
	return txn.RecordName(wire.ID{}, txn.RecordGrant, member).Key
}

var collidingPut = put(wire.Name{Group: reservedGroup(1), Key: wire.ID{1}}, string(txn.Byline{Author: 1}.Append(nil)))

func (testArc) screen(sender *wire.Grant, entry wire.Entry) error { return txn.Screen(sender, &entry) }

func TestAGroupNamedLikeAMembersSpendingIsAGroupLikeAnyOther(t *testing.T) {
	a := newArc(t, ring.Arc{})
	require.NoError(t, a.screen(nil, a.Vote(a.request(collidingPut))))
	a.do(collidingPut)
	a.do(put(txn.RecordName(reservedGroup(1), txn.RecordGrant, 1), ""))
	require.EqualValues(t, 2*96+txn.BylineBytes, a.read(wire.Op{Kind: wire.OpList, Name: collidingPut.Name, Amount: wire.WantUsage}).Number)
}

func TestAnIntentThatRules6CannotResolveEndsAfterTheUpgrade(t *testing.T) {
	a, b, _, _ := twoArcs(t)
	if !a.Context.Arc.Contains(collidingPut.Name.Position(a.Grant.Card.App)) {
		a, b = b, a
	}
	a.Rules = 6
	a.do(put(wire.Name{Group: reservedGroup(1), Key: wire.ID{2}}, "this leaves a size where the spending belongs"))
	request := a.request(collidingPut, put(b.NameIn(b.Context.Arc, 0), "v"))
	a.expect(wire.VerdictYes, request)
	resolution := txn.Unsigned(wire.StepResolve, request, txn.Evidence(new(b.expect(wire.VerdictYes, request))))

	a.Upgrade()
	require.NoError(t, a.screen(nil, resolution))
	a.Commit(resolution)
	require.Equal(t, collidingPut.Value, a.read(get(collidingPut.Name)).Value)
	a.requireTrueTally()
}

// A captured cohort can vouch for any record, so no reader of one may end the whole peer.
func TestJunkInAnyRecordIsOnlyItsArcsFault(t *testing.T) {
	a, b, x, y := twoArcs(t)
	gone := wire.Name{Group: x.Group, Key: wire.ID{1}}
	a.do(put(x, "v"), put(gone, "v"))
	a.do(remove(gone))
	request, arc := a.request(put(x, "longer"), put(y, "v")), a.Context.Arc
	a.expect(wire.VerdictYes, request)
	resolution := txn.Unsigned(wire.StepResolve, request, txn.Evidence(new(b.expect(wire.VerdictYes, request))))
	for name, read := range map[string]func(kv.Reader){
		"a get past an intent": func(state kv.Reader) {
			view := a.View(resolution)
			view.State = state
			view.Answer(a.query(get(x)))
		},
		"usages":     func(state kv.Reader) { txn.Usages(state, arc) },
		"tombstones": func(state kv.Reader) { txn.HasOldTombstones(state, arc, a.Time) },
		"a block":    func(state kv.Reader) { txn.Execute(kv.NewLayer(state), a.At(), []wire.Entry{resolution}) },
	} {
		faults := 0
		a.State.Scan(kv.Prefixed([]byte("d")), func(key, _ []byte) (more bool) {
			defer func() {
				if cause := recover(); cause != nil {
					require.IsType(t, &txn.Fault{}, cause, name)
					faults, more = faults+1, true
				}
			}()
			spoilt := kv.NewLayer(a.State)
			spoilt.Set(key, []byte("junk"))
			read(spoilt)
			return true
		})
		require.Positive(t, faults, name)
	}
}
