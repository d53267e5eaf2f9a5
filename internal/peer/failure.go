package peer

import "sync"

// A store reports a fault on any goroutine, perhaps holding its own locks, and that goroutine may never go
// on. So in a process that must live, the peer is abandoned rather than closed: whatever is stuck stays
// parked, the store is fenced off from its files, and nobody waits for either.

// failure is the fault that has ended an embedded peer.
type failure struct {
	once   sync.Once
	err    error
	struck chan struct{}
}

// abandon ends the peer, and does not return.
func (p *Peer) abandon(err error) {
	p.failure.once.Do(func() {
		p.failure.err = err
		close(p.failure.struck)
		go p.Close() //nolint:errcheck // Failure gives the fault
	})
	select {}
}

// Failure is the fault of the store that has stopped an embedded peer, or nil.
func (p *Peer) Failure() error {
	select {
	case <-p.failure.struck:
		return p.failure.err
	default:
		return nil
	}
}

// unlessFailed waits for an act only until the peer fails, and then gives that fault.
func (p *Peer) unlessFailed(act func() error) error {
	done := make(chan error, 1)
	go func() { done <- act() }()
	select {
	case err := <-done:
		return err
	case <-p.failure.struck:
		return p.failure.err
	}
}

// whileAlive is unlessFailed for an act that must not begin once the peer has failed.
func (p *Peer) whileAlive(act func()) error {
	if err := p.Failure(); err != nil {
		return err
	}
	return p.unlessFailed(func() error {
		act()
		return nil
	})
}

// call runs an event on the loop, and waits for it unless the peer has failed or closed.
func (p *Peer) call(event func()) error { return p.whileAlive(func() { p.loop.Call(event) }) }
