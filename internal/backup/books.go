package backup

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app's books can be wrong after a recovery that accepted loss, or while a restore is unfinished. Their export is no whole
// backup, but may be the only one.

// Suspense is the address of the account that takes the difference when such a file is imported. No member has it.
const Suspense = members.Suspense

func (r *records) sum(currency string) *big.Int {
	sum := new(big.Int)
	for account, counters := range r.Ledgers[currency] {
		if r.funded(account, currency) {
			sum.Add(sum, big.NewInt(counters.Funds)).Sub(sum, big.NewInt(counters.Limit))
		}
	}
	return sum
}

// imbalance is empty if every currency sums to 0.
func (r *records) imbalance() string {
	for _, currency := range slices.Sorted(maps.Keys(r.Ledgers)) {
		if sum := r.sum(currency); sum.Sign() != 0 {
			return fmt.Sprintf("the balances in %q sum to %d, and not to 0", currency, sum)
		}
	}
	return ""
}

// eachAccount visits those that the roster lists, by name.
func (r *records) eachAccount(visit func(name string, address wire.ShortID, terms members.Account)) {
	for _, name := range slices.Sorted(maps.Keys(r.Entries)) {
		var member members.Member
		_ = json.Unmarshal(r.Entries[name], &member) // it then has no account
		address, _ := client.ParseAddress(member.Address)
		for _, terms := range member.Accounts {
			visit(name, address, terms)
		}
	}
}

// flaw is empty if there is no imbalance, and every account that the roster lists has its funds.
func (r *records) flaw() (missing string) {
	r.eachAccount(func(name string, address wire.ShortID, terms members.Account) {
		if missing == "" && !r.funded(address, terms.Currency) {
			missing = fmt.Sprintf("the account of %q in %q is missing, as if a restore had not finished", name, terms.Currency)
		}
	})
	return cmp.Or(missing, r.imbalance())
}

func flawOf(lines *sorted) (string, error) {
	found := newRecords()
	err := lines.eachLine(func(line []byte) {
		if bytes.HasPrefix(line, []byte(`{"key":".ringcohort/`)) {
			key, contents, _ := parse(line) // this program wrote it
			found.add(key, contents)
		}
	})
	return found.flaw(), err
}

func (m Import) checkBooks(state condition) error {
	switch imbalance, flaw := m.saved.imbalance(), m.saved.flaw(); {
	case imbalance != "" && state.integrity != intact:
		return txnjson.Invalid("%s, and no checksum shows that the app was exported so", imbalance)
	case flaw != "" && m.Replace && !m.Edited:
		return txnjson.Invalid("in the file, %s. Restore an earlier backup, or to take this one as it is, pass --edited", flaw)
	}
	return nil
}

// suspendDifferences makes each of the file's currencies sum to 0, unless the app has that already with the same difference.
func (m Import) suspendDifferences() {
	flawed := m.saved.flaw() != ""
	m.saved.eachAccount(func(_ string, address wire.ShortID, terms members.Account) { // one limit may carry the missing accounts' sum
		if ledger := m.saved.Ledgers[terms.Currency]; flawed && m.saved.funded(address, terms.Currency) && (m.Replace || m.live.Ledgers[terms.Currency] == nil) {
			ledger[address] = members.Counters{Funds: ledger[address].Funds, Limit: terms.CreditLimit}
		}
	})
	for currency, ledger := range m.saved.Ledgers {
		maps.DeleteFunc(ledger, func(account wire.ShortID, _ members.Counters) bool { return !m.saved.funded(account, currency) })
		sum := m.saved.sum(currency).Int64()
		if len(ledger) == 0 {
			delete(m.saved.Ledgers, currency)
		}
		if sum == 0 || !m.Replace && m.live.sum(currency).Sign() != 0 {
			continue
		}
		for kind, number := range map[txn.RecordKind]int64{txn.RecordFunds: ledger[Suspense].Balance() - sum, txn.RecordLimit: 0} {
			m.saved.add(recordKey(kind, Suspense, currency), ringcohort.Result{Found: true, Kind: ringcohort.KindCounter, Number: number})
		}
	}
}
