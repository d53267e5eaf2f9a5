package link

import (
	"slices"
	"time"
)

// A client cannot tell a peer's full downlink from its own uplink that another program fills: both queue and lose its
// packets. The peer can, since its downlink loses those of many clients at once, and of other peers too.

const (
	// leastCrowd clients are a crowd if a peer loses packets too. sureCrowd need none, since they can drive peers off UDP.
	leastCrowd = 4
	sureCrowd  = 16
	crowdTime  = time.Second
)

// crowd is who has lately lost more than lineLoss on the way here.
type crowd struct {
	// clients are the last few that did so in a large request, the latest first.
	clients   [sureCrowd]crowdClient
	peerUntil time.Duration
}

type crowdClient struct {
	session uint64
	until   time.Duration
}

func (c *crowd) hear(s *session, p *Packet, now time.Duration) {
	switch {
	case s.arrivals.loss() <= lineLoss || s.relayed():
	case s.peer.IsPeer():
		c.peerUntil = now + crowdTime
	case len(p.Shards) > 0 && p.Shards[0].Bytes > urgentReplyBytes:
		i := slices.IndexFunc(c.clients[:], func(other crowdClient) bool { return other.session == s.id })
		if i < 0 {
			i = sureCrowd - 1
		}
		copy(c.clients[1:], c.clients[:i])
		c.clients[0] = crowdClient{s.id, now + crowdTime}
	}
}

func (c *crowd) overflows(now time.Duration) bool {
	return now < min(c.clients[leastCrowd-1].until, c.peerUntil) || now < c.clients[sureCrowd-1].until
}
