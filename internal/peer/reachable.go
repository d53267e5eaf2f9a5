package peer

import (
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/overlay"
)

// badPorts are those that the Fetch standard has browsers refuse.
var badPorts = []int{
	1, 7, 9, 11, 13, 15, 17, 19, 20, 21, 22, 23, 25, 37, 42, 43, 53, 69, 77, 79, 87, 95, 101, 102, 103, 104, 109, 110, 111, 113, 115, 117, 119, 123, 135, 137, 139, 143,
	161, 179, 389, 427, 465, 512, 513, 514, 515, 526, 530, 531, 532, 540, 548, 554, 556, 563, 587, 601, 636, 989, 990, 993, 995, 1719, 1720, 1723, 2049, 3659, 4045,
	4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080,
}

func isShutToBrowsers(addr string) bool {
	_, port, _ := net.SplitHostPort(addr)
	number, _ := strconv.Atoi(port)
	return slices.Contains(badPorts, number)
}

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
	case isShutToBrowsers(r.Claimed):
		status.Advice = fmt.Sprintf("Browsers refuse the port of %s, so web pages cannot reach this peer. Give it another", r.Claimed)
	default:
		return status
	}
	if status.Advice += "."; mapping.err != nil {
		status.Advice += fmt.Sprintf(" No port is mapped: %v.", mapping.err)
	}
	return status
}
