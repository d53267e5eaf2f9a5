package store

import (
	"github.com/cockroachdb/pebble/v2"
)

// AfterSync implements kv.Disk.
func (s *Store) AfterSync(done func()) {
	s.mu.Lock()
	s.waiting = append(s.waiting, done)
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *Store) syncAll() {
	var synced uint64
	for range s.wake {
		s.mu.Lock()
		waiting, written := s.waiting, s.written
		s.waiting = nil
		s.mu.Unlock()
		if waiting != nil && written > synced {
			s.commit(func() error { return s.db.LogData(nil, pebble.Sync) })
			s.check(s.mark.set(written))
			synced = written
		}
		if waiting != nil {
			s.config.Post(func() {
				for _, done := range waiting {
					done()
				}
			})
		}
	}
}
