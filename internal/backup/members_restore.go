package backup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// isManaged reports whether a key is a record that only package members may delete.
func (m Import) isManaged(key string) bool {
	record, _ := client.ParseRecord(key)
	return m.owner != nil && slices.Contains([]txn.RecordKind{txn.RecordMember, txn.RecordPasses, txn.RecordFunds, txn.RecordLimit}, record.Kind)
}

// isUnlisted reports whether a key is a record that the app should have, though the file has no line for it.
func (m Import) isUnlisted(key string) bool {
	record, _ := client.ParseRecord(key)
	stays := m.Replace && record.Kind == txn.RecordMember && m.live.all[key].Found || m.hasMembers && record.Kind == txn.RecordPasses // on the roster
	return m.saved.all[key].Found || stays
}

// defund takes all of the app's accounts away, and counts their counters that the file lacks.
func (m Import) defund(ctx context.Context) (others int, err error) {
	for key := range m.live.all {
		if record, _ := client.ParseRecord(key); m.isManaged(key) && record.Kind != txn.RecordMember && record.Kind != txn.RecordPasses && !m.saved.all[key].Found {
			others++
		}
	}
	return others, forEach(ctx, m.live.Ledgers, func(ctx context.Context, currency string) error {
		var funded, unfunded []wire.ShortID
		for _, account := range slices.Sorted(maps.Keys(m.live.Ledgers[currency])) {
			if m.live.funded(account, currency) {
				funded = append(funded, account)
			} else {
				unfunded = append(unfunded, account)
			}
		}
		return m.owner.Defund(ctx, currency, append(funded, unfunded...), func() (bool, error) {
			now, err := scanRecords(ctx, m.Client)
			return len(now.Ledgers[currency]) > 1, err
		})
	})
}

// roll is what has become of the members so far.
type roll struct {
	Import
	mu     sync.Mutex
	fates  map[string]fate
	names  map[wire.ShortID]string
	report *Imported
}

// withRecords runs an import's writing. Members and grants come before that, and accounts after it.
func (m Import) withRecords(ctx context.Context, fates map[string]fate, report *Imported, write func() error) (err error) {
	prepare := m.owner.Begin
	if m.Replace { // so that a grant which comes back lets nothing apply that was denied
		prepare = m.owner.Rotate
	}
	if err := forEach(ctx, m.saved.groups, prepare); err != nil {
		return err
	}
	r := &roll{Import: m, fates: fates, report: report, names: map[wire.ShortID]string{}}
	maps.Copy(m.live.Entries, m.saved.Entries)
	if err := forEach(ctx, m.live.Entries, r.restoreMember); err != nil {
		return err
	}
	r.reserveTheRest()
	if err := write(); err != nil {
		return err
	}
	err = forEach(ctx, m.saved.Ledgers, func(ctx context.Context, currency string) error {
		return m.owner.Fund(ctx, currency, m.saved.Ledgers[currency], r.names, func(account wire.ShortID) bool {
			return fates[recordKey(txn.RecordFunds, account, currency)] != absent
		})
	})
	if err != nil {
		return err
	}
	for key := range m.saved.all {
		if fates[key] == absent {
			fates[key] = written
		}
	}
	if m.Replace {
		err = forEach(ctx, m.live.groups, m.owner.Rotate)
	}
	return err
}

func (r *roll) restoreMember(ctx context.Context, name string) error {
	done, err := r.owner.Restore(ctx, name, &r.saved.Backup, r.Replace)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names[done.Address] = name; done.Moved {
		r.report.ToReset = append(r.report.ToReset, name)
	}
	for key, value := range done.Values {
		if record, _ := client.ParseRecord(key); record.Kind == txn.RecordGrant {
			r.live.groups[record.Of] = true // it may have been granted since the scan
		}
		want := r.saved.all[key]
		switch {
		case !want.Found:
			continue
		case value == nil:
			r.fates[key] = withheld
		case done.Written[key]:
			r.fates[key] = written
		default:
			r.fates[key] = unchanged
		}
		if !members.SameRecord(key, value, want.Value) {
			r.report.Withheld++
		}
	}
	for currency := range r.saved.Ledgers {
		if !slices.ContainsFunc(done.Accounts, func(open members.Account) bool { return open.Currency == currency }) {
			r.settleAccount(done.Address, currency, withheld)
		}
	}
	return nil
}

func (r *roll) settleAccount(account wire.ShortID, currency string, as fate) {
	for _, kind := range []txn.RecordKind{txn.RecordFunds, txn.RecordLimit, txn.RecordHistory} {
		if key := recordKey(kind, account, currency); r.saved.all[key].Found {
			r.fates[key] = as
		}
	}
}

// reserveTheRest leaves only histories to be written as other keys are, and only those of accounts that nobody can use yet.
func (r *roll) reserveTheRest() {
	for key := range r.saved.all {
		record, _ := client.ParseRecord(key)
		account, currency, _ := client.ParseAccount(record.Of)
		switch _, settled := r.fates[key]; {
		case settled:
		case record.Kind == txn.RecordGrant || record.Kind == txn.RecordPasses: // the roster has nobody at its address
			r.fates[key] = withheld
			r.report.Withheld++
		case !r.Replace && r.live.funded(account, currency):
			r.settleAccount(account, currency, unchanged)
		case record.Kind != txn.RecordHistory:
			r.fates[key] = absent
		}
	}
}
