package backup

import (
	"context"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/whole"
)

// scanNaming scans the app. A key that matched the file and is not listed has its name under a lost secret,
// which only a write replaces. So it gets one that changes nothing else.
func (m Import) scanNaming(ctx context.Context, lines map[string]int, fates map[string]fate) (survey, error) {
	found, err := takeSurvey(ctx, m.Client, lines)
	if err != nil || len(found.unreadable) == 0 {
		return found, err
	}
	touched := false
	group, touching := newFlight(ctx)
	for key, fate := range fates {
		if fate == unchanged && !found.listed[lines[key]] {
			touched = true
			group.start(touching, 0, func() error { return untilStill(key, func() error { return m.touch(touching, key) }) })
		}
	}
	if err := group.Wait(); err != nil || !touched {
		return found, err
	}
	return takeSurvey(ctx, m.Client, lines)
}

func (m Import) touch(ctx context.Context, key string) error {
	have, err := whole.One(ctx, m.Client, ringcohort.Op{Kind: ringcohort.OpGet, Key: key, Limit: 1})
	if err != nil || !have.Found {
		return err
	}
	op := ringcohort.Op{Kind: ringcohort.OpAdd, Key: key}
	switch have.Kind {
	case ringcohort.KindValue:
		op.Kind, op.Value, op.KeepTTL = ringcohort.OpPut, have.Value, true
	case ringcohort.KindList, ringcohort.KindCollection:
		op.Kind, op.Item = ringcohort.OpTrim, 1 // below every item's id
	}
	_, err = m.Client.Do(ctx, ringcohort.Txn{Checks: []ringcohort.Check{client.AtVersion(op, have.Version)}, Ops: []ringcohort.Op{op}})
	return err
}
