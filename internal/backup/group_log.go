package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort"
)

// groupLog follows one group's changes. An arc counts deletions for the whole app, but the log names the group's own.
type groupLog struct {
	ring          *ringcohort.Client
	group, cursor string
}

// openGroupLog gives nil unless one group is exported.
func (x *exporter) openGroupLog(ctx context.Context) (*groupLog, error) {
	one, _ := x.Client.(oneGroup)
	ring, ok := one.Client.(*ringcohort.Client)
	if !ok {
		return nil, nil
	}
	log := &groupLog{ring: ring, group: x.Group}
	_, err := log.changedOnly(ctx, nil)
	return log, err
}

// ownKey is the one that is named as the group is. It leaves no trace in the log if it comes and goes.
func (l *groupLog) ownKey() string {
	if len(l.group) > len("{}") && strings.HasPrefix(l.group, "{") && strings.HasSuffix(l.group, "}") {
		return l.group[1 : len(l.group)-1]
	}
	return l.group
}

// changedOnly reports whether no other keys have been written or deleted since the last call.
func (l *groupLog) changedOnly(ctx context.Context, keys []string) (only bool, err error) {
	other := func(key string) bool { return !slices.Contains(keys, key) }
	only = true
	for page := (ringcohort.Changes{More: true}); page.More; l.cursor = page.Cursor {
		if page, err = l.ring.Changes(ctx, l.group, l.cursor, 0); err != nil {
			return false, err
		}
		only = only && !page.Reset && len(page.Unreadable) == 0 && !slices.ContainsFunc(page.Deleted, other) &&
			!slices.ContainsFunc(page.Entries, func(e ringcohort.Entry) bool { return other(e.Key) })
	}
	return only, nil
}
