package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A position is a short hash, so this lets a sender put any group at the arc's start.
func TestNoTwoKindsOfStoredKeyMeetWhateverIDsASenderPicks(t *testing.T) {
	ids := []wire.ID{{}, {1}, {2}, {2, 1}, {'b'}, {'i'}, {'k'}, {'p'}}
	for member := range wire.ShortID(2) {
		ids = append(ids, RecordName(wire.ID{}, RecordGrant, member).Key)
	}
	b, arc, kinds := &block{}, ring.Arc{}, map[string]string{}
	for n := range len(ids) * len(ids) * len(ids) {
		app, name := ids[n%len(ids)], wire.Name{Group: ids[n/len(ids)%len(ids)], Key: ids[n/len(ids)/len(ids)]}
		head, loan := headKey(0, app, name), spaceLoan.key(0, app, name.Group, name.Key)
		for kind, key := range map[string][]byte{
			"head": head, "loan": loan, "item": itemKey(head, 0), "expiry": expiryKey(head), "garbage": garbageKey(head),
			"size": b.groupSizeKey(head), "spending": spendingKey(head, wire.ShortID(n%2)), "log": changeLogKey(head), "buried": buriedKey(head),
			"change": spaceChange.logged(head, 0), "tombstone": spaceTombstone.logged(head, 0), "index": indexKey(arc, app, head),
			"usage": usageKey(arc, app), "lent": b.lentKey(app), "owed": b.owedKey(loan), "debtor": b.debtorKey(loan), "rested": b.restedKey(app),
			"overhead": overheadKey(arc, app), "tombstones": tombstoneCountKey(arc, app), "erasures": erasuresKey(arc, app), "deletions": deletionsKey(arc, app),
			"due": dueKey(head, 0), "due build": dueBuildKey(arc), "memo": spaceMemo.key(0, app, name.Key), "mark": sharedMarkKey(0, app, wire.ShortID(n%2)),
			"used": usedIDKey(spaceMemo.key(0, app, name.Key)), "upkeep": upkeepKey(arc), "timeline": timelineKey(arc), "recount": recountKey(arc), "closed": closedSpanKey(arc, n%2),
			"sweep": tombstoneSweepKey(arc), "build": indexBuildKey(arc), "pins": pinsKey(arc, app), "kept": append(keptPrefix(arc, &wire.Pin{}), head...),
		} {
			require.Contains(t, []string{"", kind}, kinds[string(key)], "%s: %x", kind, key)
			kinds[string(key)] = kind
		}
	}
}
