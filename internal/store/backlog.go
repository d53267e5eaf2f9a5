package store

import (
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// While a store takes room back, no write may reach its disk, or writes could outrun the compactions.
// They wait in memory, where reads see them, and so do the syncs that follow them. The disk is thus asked
// for the same things in the same order as if the owner had waited. A voter signs no block before its
// sync, so few more come; if too many do, the owner waits after all.

// backlogShare is how many times larger the store's memory and working room are than the writes that may wait.
const backlogShare = 2

type backlog struct {
	// view has every write since the backlog began, or is nil. Laid over the database it gives the
	// same answers however many of them have been committed. It is the owner's alone.
	view *pebble.Batch

	mu sync.Mutex
	// steps are done in order by one worker, which takes each out only when it is done.
	steps  []func()
	worker sync.WaitGroup
	// began is when the first step did, or zero if there is none.
	began time.Time
}

func (b *backlog) stepBegan() time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.began
}

func (b *backlog) add(step func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.steps = append(b.steps, step); len(b.steps) == 1 {
		b.began = time.Now()
		b.worker.Go(func() {
			for ; step != nil; step = b.next() {
				step()
			}
		})
	}
}

func (b *backlog) next() func() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.steps[0] = nil
	if b.steps = b.steps[1:]; len(b.steps) == 0 {
		b.began = time.Time{}
		return nil
	}
	b.began = time.Now()
	return b.steps[0]
}

// backlogged reports whether anything still waits. If not, reads go straight to the database again.
func (s *Store) backlogged() bool {
	b := &s.backlog
	if b.view == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.steps) == 0 {
		b.view, s.from = nil, s.db // it is not closed, since a scan may be reading it
	}
	return b.view != nil
}

// postpone lets reads see a batch, which step commits in its turn.
func (s *Store) postpone(batch *pebble.Batch, step func()) {
	b := &s.backlog
	if b.view == nil {
		b.view = s.db.NewIndexedBatch()
		s.from = b.view
	}
	s.check(b.view.Apply(batch, nil))
	b.add(step)
	if uint64(b.view.Len()) > min(s.config.MemoryBytes, minWorkingBytes)/backlogShare {
		s.awaitBacklog()
	}
}

// awaitBacklog returns once the database has every write.
func (s *Store) awaitBacklog() {
	s.backlog.worker.Wait()
	if s.backlogged() { // Fatal has ended the worker
		s.check(errors.New("an earlier write has failed"))
	}
}
