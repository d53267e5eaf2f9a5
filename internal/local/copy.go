// Package local keeps a group on a device, to be read, searched and written with no signal. docs/apps/local.md is its manual.
//
// A copy is a log of sealed events in a Store. Each tab or process replays the log, and adds to it only if it has seen all of it.
// None leads and none holds a lock, so any may be frozen or killed at any step.
//
//   - The table is the group at one instant. Pages are staged until the last of them comes.
//   - A write applies only in a transaction that checks the version of the copy's marker, and changes it. That version is
//     noted before anything is sent, and a write is sent under another only once the marker shows that the first can no longer apply.
//   - So the marker tells a write's outcome however late it is read. If it cannot, the write is reported, and never sent again.
//
// A request id could not serve, since arcs forget its outcome after an hour. See journal/local-copy.md.
package local

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/nap"
)

// Ring is a client, as one group's copy needs it. Its pages have the markers.
type Ring struct {
	Do      func(context.Context, client.Txn) (client.Reply, error)
	Changes func(ctx context.Context, cursor string) (client.Changes, error)
	Watch   func(ctx context.Context, cursor string) iter.Seq2[client.Changes, error]
	// Blind gives the names by which a page reports keys as unreadable.
	Blind func(keys []string) []string
	// Self is the Author of the client's writes.
	Self string
	// Timeout is the client's. The waits between tries follow from it.
	Timeout time.Duration
	// Closed ends the copy too.
	Closed <-chan struct{}
}

// Copy is one tab's or process's hold on a copy. It is safe for concurrent use.
type Copy struct {
	ring              Ring
	place             client.LocalPlace
	sending, fetching job
	life              context.Context
	stop              context.CancelFunc
	ended             chan struct{}
	// untidy rings when the log may need a snapshot, or the table columns.
	untidy nap.Bell

	mu  sync.Mutex
	log log
	// overlay is nil if it must be made anew.
	overlay *overlay
	// newColumns have been searched, and are not in the log yet.
	newColumns []column
	// changed is closed, and replaced, at each change.
	changed chan struct{}
	// mended is the same, for each time that a job works again.
	mended chan struct{}
}

// Status is how a copy stands.
type Status struct {
	// AsOf is by this device's clock. The copy has every write that was saved before then. It is zero until the copy has been filled.
	AsOf time.Time
	// Waiting counts the queued writes that have no outcome yet.
	Waiting int
	// Clashes stay until they are dismissed.
	Clashes []Clash
	// Problem is why this client's last try to send or to fetch failed, or nil.
	Problem error
}

// ErrClosed has a cause, so that nobody takes it for a ring that is out of reach.
var ErrClosed error = &client.Error{Code: client.CodeUnavailable, Message: "the local copy is closed", Cause: errors.New("closed")}

// Open needs no network. It takes the store over, even if it fails.
func Open(ring Ring, place client.LocalPlace, store Store) (*Copy, error) {
	c := &Copy{ring: ring, place: place, ended: make(chan struct{}), untidy: nap.NewBell(), changed: make(chan struct{}), mended: make(chan struct{})}
	c.log = log{store: store, sealer: newSealer(place.Keys), changed: c.onChange}
	c.sending, c.fetching = c.newJob(c.send), c.newJob(c.fetch)
	c.life, c.stop = context.WithCancel(context.Background())
	if err := c.read(func() error { return nil }); err != nil {
		c.stop()
		store.Close()
		return nil, err
	}
	c.sending.wanted.Ring()
	go func() {
		select {
		case <-time.After(headStart):
		case <-c.life.Done():
		}
		var work sync.WaitGroup
		work.Go(c.sending.serve)
		work.Go(c.fetching.serve)
		work.Go(func() { c.persist(c.watch) })
		c.tend()
		work.Wait()
		c.peek(store.Close)
		close(c.ended)
	}()
	return c, nil
}

// Close leaves any waiting writes for the next to open the copy.
func (c *Copy) Close() {
	c.stop()
	<-c.ended
}

// update is the log's.
func (c *Copy) update(decide func() (*event, error)) (uint64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.life.Err() != nil {
		return 0, ErrClosed
	}
	return c.log.update(decide)
}

// read runs a function on the state, once that has all that other tabs have added.
func (c *Copy) read(look func() error) error {
	_, err := c.update(func() (*event, error) { return nil, look() })
	return err
}

func (c *Copy) peek(look func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	look()
}

func (c *Copy) onChange(e *event) {
	if c.untidy.Ring(); e != nil && (e.flight != nil || e.searched != nil || e.page != nil && e.page.more) {
		return
	}
	if e == nil || e.queued == nil {
		c.overlay = nil
	}
	if e != nil && e.landing != nil && e.landing.refusal.Code == "" {
		c.fetching.wanted.Ring()
	}
	announce(&c.changed)
}

func announce(news *chan struct{}) {
	close(*news)
	*news = make(chan struct{})
}

// Sync returns once each write that was queued has its outcome, and the copy is of an instant after that.
func (c *Copy) Sync(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	if err := c.sending.do(ctx); err != nil {
		return err
	}
	return c.fetching.do(ctx)
}

// Status needs no network.
func (c *Copy) Status() (Status, error) {
	s, _, err := c.status()
	return s, err
}

func (c *Copy) status() (s Status, changed <-chan struct{}, err error) {
	err = c.read(func() error {
		s, changed = Status{AsOf: c.log.asOf, Waiting: len(c.log.waiting()), Problem: c.fetching.problem}, c.changed
		if s.Waiting > 0 {
			s.Problem = cmp.Or(c.sending.problem, s.Problem)
		}
		for _, w := range c.log.clashes {
			s.Clashes = append(s.Clashes, Clash{w.id, client.Detach(w.txn), w.queued, &client.Error{Code: w.refusal.Code, Message: w.refusal.Message}})
		}
		return nil
	})
	return s, changed, err
}

// Watch yields the status at once, and again whenever it or a key has changed. It yields an error last, and ends with the context.
func (c *Copy) Watch(ctx context.Context) iter.Seq2[Status, error] {
	return func(yield func(Status, error) bool) {
		for ctx.Err() == nil {
			s, changed, err := c.status()
			if !yield(s, err) || err != nil {
				return
			}
			select {
			case <-changed:
			case <-c.life.Done():
			case <-ctx.Done():
			}
		}
	}
}
