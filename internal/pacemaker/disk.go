package pacemaker

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/safety"
)

// A vote may wait for a sync that is under way, and then for its own. Where the voters' disks are slow that
// outlasts a timeout, under any coordinator. A voter tells by its own disk, as it does for a busy machine.

const (
	// quickSync is what the least timeout allows for.
	quickSync = 100 * time.Millisecond
	// maxSync keeps one hitch from passing for a slow disk.
	maxSync = time.Second
)

// TimeSyncs returns the store that a voter should use, so that its pacemakers know how long that takes.
func (m *Machine) TimeSyncs(h host.Host, store safety.Store) safety.Store {
	return timedStore{Store: store, host: h, mean: &m.syncTime}
}

type timedStore struct {
	safety.Store
	host host.Host
	mean *time.Duration
}

func (s timedStore) AfterSync(done func()) {
	asked := s.host.Elapsed()
	s.Store.AfterSync(func() {
		*s.mean += (min(s.host.Elapsed()-asked, maxSync) - *s.mean) / 4
		done()
	})
}

// diskLag is the extra time that a coordinator gets on that account.
func (m *Machine) diskLag() time.Duration { return max(m.syncTime-quickSync, 0) }
