package store

import (
	"sync"
)

// Fence parts a failed store from its directory, so that the same process can open that again. Such a
// store cannot be closed, since Pebble's goroutines may be stuck, or still at work. The zero Fence is open.
type Fence struct {
	// passing is held to read by each change to the directory.
	passing sync.RWMutex
	closed  bool
	held    []func()
}

// Close waits for the changes under way, parks all later ones for good, and lets go of the store's lock and ballast.
func (f *Fence) Close() {
	f.passing.Lock()
	defer f.passing.Unlock()
	for _, release := range f.held {
		release()
	}
	f.closed, f.held = true, nil
}

func (f *Fence) holds(release func()) {
	f.passing.Lock()
	defer f.passing.Unlock()
	f.held = append(f.held, release)
}

func (f *Fence) pass(change func() error) error {
	f.passing.RLock()
	if f.closed {
		f.passing.RUnlock()
		select {}
	}
	defer f.passing.RUnlock()
	return change()
}
