// Package mobile is a peer and a client in the types that gomobile can bind:
//
//	gomobile bind -target android ./mobile
//
// Calls block, so make them off the main thread. Whatever has structure is JSON.
package mobile

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/steward"
)

// Request makes a peer's key in home, the first time, and returns the public request for a steward.
func Request(home string) (string, error) {
	path := filepath.Join(home, steward.RequestFile)
	if !jsonfile.Exists(path) {
		if _, err := steward.NewPeer(home, identity.NewSeed(), peer.Settings{}); err != nil {
			return "", err
		}
	}
	request, err := os.ReadFile(path)
	return string(request), err
}

// Accept installs the card that the steward sent back.
func Accept(home, card string) error {
	admission, err := jsonfile.Parse[peer.Admission]([]byte(card))
	if err != nil {
		return fmt.Errorf("that is not a card: %w", err)
	}
	return peer.Home(home).Accept(admission)
}

// Peer is a running peer that only dials out.
type Peer struct {
	running *peer.Peer
	stopped atomic.Bool
}

// Start runs the peer in home. A capacity of 0 keeps the last one, which begins as 2 GB.
func Start(home string, capacityBytes int64) (*Peer, error) {
	if capacityBytes < 0 {
		return nil, peer.ErrNoCapacity
	}
	options := peer.Options{Home: home, Capacity: uint64(capacityBytes), Embedded: true}
	if err := options.FitPhone(); err != nil {
		return nil, err
	}
	running, err := peer.Start(options)
	if err != nil {
		return nil, err
	}
	return &Peer{running: running}, nil
}

// Status is what `ringcohort status --json` prints. If the peer's store has failed, the peer has
// stopped, and this gives that error. It can then be started again. After Stop it gives an error too.
func (p *Peer) Status() (string, error) {
	status, err := json.Marshal(p.running.Status())
	if failure := p.running.Failure(); failure != nil {
		return "", failure
	}
	if p.stopped.Load() {
		return "", errors.New("the peer has been stopped: start it again")
	}
	return string(status), err
}

// SetCapacity changes how much the peer stores.
func (p *Peer) SetCapacity(bytes int64) error { return p.running.SetCapacity(uint64(max(bytes, 0))) }

// SetMetered says whether the phone is on a link that is paid for by the byte, and is remembered.
// While it is, the peer hands its arcs over and takes no others.
// It is off at first because the ring then loses the phone's storage and votes. Turn it on for mobile data. The bytes
// saved were not measured. See journal/bugs/S17-metered.md.
func (p *Peer) SetMetered(metered bool) error { return p.running.SetMetered(metered) }

// Leave starts to hand everything over, which is done when Status lists no arcs and is not "seeking".
func (p *Peer) Leave() { p.running.Leave() }

// Stop closes the peer's links, so that its cohorts know at once that it has gone. Call it before
// the app is suspended.
func (p *Peer) Stop() error {
	p.stopped.Store(true)
	return p.running.Close()
}
