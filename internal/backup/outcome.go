package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// tracked is a Client that knows whether an import may have changed anything.
type tracked struct {
	Client
	changed *atomic.Bool
}

func (c tracked) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	reply, err := c.Client.Do(ctx, t)
	if t.Writes() && (err == nil || errors.Is(err, ringcohort.ErrOutcomeUnknown)) {
		c.changed.Store(true)
	}
	if failure, ok := errors.AsType[*ringcohort.Error](err); ok && failure.RequestID != "" {
		anonymous := *failure
		anonymous.RequestID = "" // an import is resumed, and takes no id
		err = &anonymous
	}
	return reply, err
}

// outcome makes one request's error the whole import's, for which unavailable would say that nothing changed.
func (c tracked) outcome(err error) error {
	switch changed := c.changed.Load(); {
	case err != nil && !changed:
		return fmt.Errorf("nothing was imported: %w", err)
	case errors.Is(err, ringcohort.ErrUnavailable):
		return txnjson.Errorf("outcome_unknown", "the import is partly done: %v", err)
	case err != nil:
		return fmt.Errorf("the import is partly done: %w", err)
	}
	return nil
}
