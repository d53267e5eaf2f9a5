package node

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
)

// syncWatch tells whether the disk has stopped answering.
type syncWatch struct {
	host    host.Host
	waiting int
	// since is when the disk last answered, or was asked after it had answered all.
	since time.Duration
}

func (s *syncWatch) await(done func()) func() {
	if s.waiting++; s.waiting == 1 {
		s.since = s.host.Elapsed()
	}
	return func() {
		s.waiting, s.since = s.waiting-1, s.host.Elapsed()
		done()
	}
}

func (s *syncWatch) hung() bool { return s.waiting > 0 && s.host.Elapsed()-s.since > kv.HungAfter }
