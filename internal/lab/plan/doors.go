package plan

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Doors picks the few of so many peers that a newcomer is told of beside the founders, who may all
// have gone. Open says whether a peer runs and accepts connections at the time.
func Doors(at time.Duration, peers int, open func(peer int) bool) (doors []int) {
	const wanted, draws = 4, 256
	random := rand.New(rand.NewPCG(uint64(at), uint64(peers)))
	for i := 0; i < draws && len(doors) < wanted; i++ {
		if peer := random.IntN(peers); open(peer) && !slices.Contains(doors, peer) {
			doors = append(doors, peer)
		}
	}
	return doors
}

// DoorsAt is Doors for a runner that cannot see other hosts' peers. It goes by the events before
// the time, and leaves out peers that have changed their address.
func (p *Plan) DoorsAt(at time.Duration) []int {
	running, moved := make([]bool, len(p.Members)), make([]bool, len(p.Members))
	for i := range p.Peers {
		running[i] = true
	}
	for _, e := range p.Events {
		switch {
		case e.At >= at:
		case e.Action == Join || e.Action == Start:
			running[e.Peer] = true
		case e.Action == Leave || e.Action == Stop || e.Action == Kill || e.Action == PowerLoss:
			running[e.Peer] = false
		case e.Action == Move:
			moved[e.Peer] = true
		}
	}
	return Doors(at, len(p.Members), func(peer int) bool { return running[peer] && !moved[peer] && !p.Members[peer].Class.NAT })
}
