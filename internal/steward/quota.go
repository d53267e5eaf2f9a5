package steward

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A card stays good when its app gets another, so only a checkpoint can lower a quota.

func quotaClauses(quotas map[wire.ID]uint64, serial uint64) (clauses []wire.Clause) {
	for app, quota := range quotas {
		clauses = append(clauses, wire.Clause{Kind: wire.ClauseQuota, IDs: []wire.ID{app}, Number: quota, Serial: serial})
	}
	return clauses
}

// newQuotas are those that next sets, or nil.
func newQuotas(old, next *wire.Charter) (quotas map[wire.ID]uint64) {
	before := identity.Quotas(old.Clauses)
	for app, clause := range identity.Quotas(next.Clauses) {
		if sameClause(clause, before[app]) {
			continue
		}
		if quotas == nil {
			quotas = map[wire.ID]uint64{}
		}
		quotas[app] = clause.Number
	}
	return quotas
}

// checkQuotas refuses a quota that signers would not be shown, or that is numbered so as to outlast later ones.
func checkQuotas(old, next *wire.Charter) error {
	want := identity.MergeQuotas(quotaClauses(newQuotas(old, next), next.Serial), old.Clauses)
	got := slices.DeleteFunc(slices.Clone(next.Clauses), func(c wire.Clause) bool { return c.Kind != wire.ClauseQuota })
	if !slices.EqualFunc(got, want, sameClause) || slices.ContainsFunc(got, func(c wire.Clause) bool { return c.Number == 0 }) {
		return errors.New("the checkpoint has a quota that this release would not draft, or leaves one out")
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
