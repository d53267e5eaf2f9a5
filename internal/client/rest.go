package client

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A watch always has a read open, and a read is retried every few seconds. Behind a dead line that would never let a phone's radio
// sleep. So once a whole read has gone by with no message from anyone, the watches rest, and the client only knocks at one peer
// now and then. Any message wakes them.

// The gap between knocks is a quarter of the silence so far, up to longestRest.
const longestRest = 14 * time.Second

// rest is the state of that.
type rest struct {
	heardAt time.Duration
	// alarm is nil unless the watches rest, and knocks counts since they began to.
	alarm  *host.Alarm
	knocks int
	// asleep have a read to make on waking.
	asleep []*keyWatch
}

func (r *rest) resting() bool { return r.alarm != nil }

// restIfSilent follows a watch's failed read.
func (c *Client) restIfSilent(since time.Duration) {
	if r := &c.rest; r.heardAt < since && !r.resting() {
		r.alarm, r.knocks = host.NewAlarm(c.host, c.knock), 0
		r.alarm.Within(0)
	}
}

// knock tries the peers that served last, and the seeds, in turn.
func (c *Client) knock() {
	r := &c.rest
	if len(c.watching.keys) == 0 {
		c.wake()
		return
	}
	working, untried, _ := c.courier.Known()
	peers := c.seedsToward(0)
	if known := append(working, untried...); r.knocks%2 == 0 && len(known) > 0 || len(peers) == 0 {
		peers = known
	}
	if len(peers) > 0 {
		peer := peers[r.knocks/2%len(peers)]
		c.host.Send(host.Addr{ID: peer.ID, Dial: peer.Addr}, &wire.CheckpointSwap{Have: c.trust.Digests()})
	}
	r.knocks++
	r.alarm.Within(min((c.host.Elapsed()-r.heardAt)/4, longestRest))
}

// wake follows every message.
func (c *Client) wake() {
	r := &c.rest
	if r.heardAt = c.host.Elapsed(); !r.resting() {
		return
	}
	r.alarm.Close()
	asleep := r.asleep
	r.alarm, r.asleep = nil, nil
	for _, w := range asleep {
		w.asleep = false
		w.alarm.Within(0)
	}
	for _, l := range c.watching.leases {
		l.dismissed = nil
		l.resend()
	}
}
