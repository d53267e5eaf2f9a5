package steward

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A card stays good when its app gets another, so only a checkpoint can lower a quota.

// amountClauses are those that set the quotas and rooms, in no order.
func (c Changes) amountClauses(serial uint64) (clauses []wire.Clause) {
	for kind, amounts := range c.amounts() {
		for id, amount := range *amounts {
			clauses = append(clauses, wire.Clause{Kind: kind, IDs: []wire.ID{id}, Number: amount, Serial: serial})
		}
	}
	return clauses
}

func (c *Changes) amounts() map[string]*map[wire.ID]uint64 {
	return map[string]*map[wire.ID]uint64{wire.ClauseQuota: &c.Quotas, wire.ClauseRoom: &c.Rooms}
}

// newAmounts are those of a kind that next sets, or nil.
func newAmounts(kind string, old, next *wire.Charter) (amounts map[wire.ID]uint64) {
	before := identity.Amounts(kind, old.Clauses)
	for id, clause := range identity.Amounts(kind, next.Clauses) {
		if sameClause(clause, before[id]) {
			continue
		}
		if amounts == nil {
			amounts = map[wire.ID]uint64{}
		}
		amounts[id] = clause.Number
	}
	return amounts
}

// checkAmounts refuses a quota or a room that signers would not be shown, or that is numbered so as to outlast later ones.
func checkAmounts(old, next *wire.Charter, shown Changes) error {
	want := identity.MergeAmounts(shown.amountClauses(next.Serial), old.Clauses)
	got := slices.DeleteFunc(slices.Clone(next.Clauses), func(c wire.Clause) bool { return !identity.IsAmount(c) })
	if !slices.EqualFunc(got, want, sameClause) || slices.ContainsFunc(got, func(c wire.Clause) bool { return c.Kind == wire.ClauseQuota && c.Number == 0 }) {
		return errors.New("the checkpoint has a room or a quota that this release would not draft, or leaves one out")
	}
	return nil
}

// councilsQuota is an app's quota if a checkpoint has set it. 0 is none.
func (s *Steward) councilsQuota(app wire.ID) (quotaBytes uint64, set bool) {
	grant := wire.Grant{Quota: s.trust.QuotaOf(app)}
	return grant.Terms().QuotaBytes, grant.Quota != 0
}

// checkQuotaBinds refuses a card whose quota voters would not hold the app to.
func (s *Steward) checkQuotaBinds(request *Request, earlier []wire.Card, quotaBytes uint64) error {
	remedy := fmt.Sprintf("ringcohort quota %s SIZE --steward DIR", request.AppID)
	switch ruled, set := s.councilsQuota(request.AppID); {
	case set && ruled != quotaBytes:
		return fmt.Errorf("a checkpoint has set this app's quota, whatever its card says: change it with `%s`", remedy)
	case !set && quotaBytes != 0 && slices.ContainsFunc(earlier, func(old wire.Card) bool {
		return old.Key == *request.App && !s.trust.Withdrawn(&old) && (old.QuotaBytes == 0 || old.QuotaBytes > quotaBytes)
	}):
		return fmt.Errorf("the app's earlier card allows more, and would stay good: lower its quota with `%s`", remedy)
	}
	return nil
}

// AppCards has the newest card that the steward knows of each app that is not shut out.
func (s *Steward) AppCards() (map[wire.ID]wire.Card, error) {
	trust, err := s.Trust()
	if err != nil {
		return nil, err
	}
	cards, err := s.register()
	newest := map[wire.ID]wire.Card{}
	for _, card := range cards {
		if card.Role == wire.RoleApp && !card.IsVisit() && !trust.Withdrawn(&card) && card.Serial >= newest[card.App].Serial {
			newest[card.App] = card
		}
	}
	return newest, err
}
