package backup

import (
	"context"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
)

// expiredBy tells which of a file's dates have passed, by this machine's clock and by the ring's too, so that one
// wrong clock loses no key. Any other key is written with its date, and the ring never shows it if that has passed.
func expiredBy(ctx context.Context, c Client) func(date time.Time) bool {
	ringTime := sync.OnceValue(func() time.Time {
		ring, ok := c.(interface {
			NewRequestID(context.Context) (string, error)
		})
		if !ok {
			return time.Now()
		}
		id, _ := ring.NewRequestID(ctx) // with no answer, nothing is skipped
		return client.DateOfID(id)
	})
	return func(date time.Time) bool { return !date.IsZero() && date.Before(time.Now()) && date.Before(ringTime()) }
}
