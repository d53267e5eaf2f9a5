package peer

import (
	"fmt"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/overlay"
)

// reachable tells a peer's owner how it is reached. given is whether its address is the owner's word, and not the router's.
func reachable(r overlay.Reachability, mapping *mappingState, given bool) node.Reachable {
	status := node.Reachable{Public: r.Public, Confirmed: r.Last.Outcome == host.Reached, Address: r.Claimed, Mapping: mapping.Protocol}
	const byHand = "forward a port to this machine for TCP and UDP, and give --advertise HOST:PORT"
	switch outcome := r.Last.Outcome; {
	case r.Claimed == "" && mapping.err != nil:
		status.Advice = "It still stores and votes, and others reach it through relays. To be reached directly, let it use your router's UPnP or NAT-PMP, or " + byHand
	case outcome == host.Blocked && mapping.Protocol != "":
		status.Advice = fmt.Sprintf("The router says that it forwards %s, but other peers cannot connect there. Let ringcohort through this machine's firewall, for TCP and UDP", r.Claimed)
	case outcome == host.Blocked:
		status.Advice = fmt.Sprintf("Other peers cannot connect to %s. Open that port for TCP and UDP, in your router and in this machine's firewall", r.Claimed)
	case outcome == host.Elsewhere && given:
		status.Advice = fmt.Sprintf("Other peers see this machine at %s, which %s does not lead to. Correct --advertise", r.Last.Seen, r.Claimed)
	case outcome == host.Elsewhere:
		status.Advice = fmt.Sprintf("The router has opened %s, but other peers see this machine at %s, so a second router is in the way. Bridge it, or ask your provider for a public address", r.Claimed, r.Last.Seen)
	case outcome == host.Untestable:
		status.Advice = fmt.Sprintf("Other peers cannot test %s, since this machine's connections come from %s. Check it yourself, from another network", r.Claimed, r.Last.Seen)
	default:
		return status
	}
	if status.Advice += "."; mapping.err != nil {
		status.Advice += fmt.Sprintf(" No port is mapped: %v.", mapping.err)
	}
	return status
}
