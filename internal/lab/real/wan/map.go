// Package wan makes real sockets behave as a plan's wide-area network would, without root.
//
// A sender runs netmodel in real time, and stamps its bytes with how long they should still take.
// The receiver holds them until then. So what is in flight lies in the kernel's buffers, and outlives
// a killed sender. Every process knows all the cuts beforehand, so nothing announces them.
package wan

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

const forever = netmodel.Never

// Layout says where peers listen. They are dealt to the hosts in turn.
type Layout struct {
	Hosts    []string
	BasePort int
	// Slots is the most peers that a host has. Each change of address takes as many ports again.
	Slots int
}

// NewLayout also gives how many ports a host needs, from BasePort up.
func NewLayout(p *plan.Plan, hosts []string) (layout Layout, ports int) {
	layout = Layout{Hosts: hosts, Slots: (len(p.Members) + len(hosts) - 1) / len(hosts)}
	moves, most := map[int]int{}, 0
	for _, event := range p.Events {
		if event.Action == plan.Move {
			moves[event.Peer]++
			most = max(most, moves[event.Peer])
		}
	}
	return layout, layout.Slots * (1 + most)
}

// HostOf is the index of a peer's host.
func (l *Layout) HostOf(peer int) int { return peer % len(l.Hosts) }

// Addr is a peer's address after it has moved so many times.
func (l *Layout) Addr(peer, moves int) string {
	return net.JoinHostPort(l.Hosts[l.HostOf(peer)], strconv.Itoa(l.BasePort+moves*l.Slots+peer/len(l.Hosts)))
}

func (l *Layout) peerAt(addr string) (peer int, ok bool) {
	name, digits, _ := net.SplitHostPort(addr)
	port, _ := strconv.Atoi(digits)
	host := slices.Index(l.Hosts, name)
	return (port-l.BasePort)%l.Slots*len(l.Hosts) + host, host >= 0 && port >= l.BasePort
}

// Map is the whole network and all that will happen to it. Its nodes are the peers, then the clients.
type Map struct {
	Layout
	// Links has each class's, and last the apps'. Classes indexes it by peer, and Clients by client.
	Links            []scenario.Link
	Classes, Clients []uint16
	Cuts             []Cut
	// Outages are in order of node.
	Outages []Outage
	// FreeWarmUp lifts the links' limits until the load begins. Only a large preload gets it, since a peer
	// that times its uplink meanwhile takes it for a fast one for minutes, and so stays coordinator.
	FreeWarmUp bool

	// IPs are the hosts' addresses, in order.
	IPs []netip.Addr
	// Names has the host of each.
	Names map[netip.Addr]string
}

// Span is a stretch of the scenario's time.
type Span struct{ From, To time.Duration }

// Cut parts Side, which is sorted, from all other nodes. OneWay is as in plan.Event.
type Cut struct {
	Span
	Side   []int32
	OneWay string
}

// Outage is a node without power, which neither answers nor refuses.
type Outage struct {
	Span
	Node int
}

// smallPreloadBytes for each peer fits the usual warm-up on home uplinks.
const smallPreloadBytes = 100e3

func preloadPerPeer(p *plan.Plan) (bytes float64) {
	for _, d := range p.Data {
		if d.Preload {
			bytes += d.KeysPerPeer * float64(d.Bytes[1])
		}
	}
	return bytes
}

// NewMap draws a plan's network. With realPaths, delay and loss are left to the real one.
func NewMap(p *plan.Plan, layout Layout, realPaths bool) *Map {
	m := &Map{Layout: layout, FreeWarmUp: preloadPerPeer(p) > smallPreloadBytes}
	for _, class := range p.Classes {
		m.Links = append(m.Links, *class.Link)
	}
	m.Links = append(m.Links, p.Link)
	for i := 0; realPaths && i < len(m.Links); i++ {
		m.Links[i] = scenario.Link{UpMbit: m.Links[i].UpMbit, DownMbit: m.Links[i].DownMbit, Queue: m.Links[i].Queue}
	}
	for _, member := range p.Members {
		m.Classes = append(m.Classes, uint16(p.ClassIndex(member.Class.Name)))
	}
	m.Clients = slices.Repeat([]uint16{uint16(len(p.Classes))}, len(p.Clients))
	for client := len(p.Clients); client < p.ClientCount(); client++ {
		m.Clients = append(m.Clients, uint16(p.ClassIndex(p.Device(client).Class.Name)))
	}
	cuts, outages := map[int]int{}, map[int]int{}
	for _, event := range p.Events {
		switch event.Action {
		case plan.Cut:
			cuts[event.Cut] = len(m.Cuts)
			m.Cuts = append(m.Cuts, Cut{Span{event.At, forever}, m.sideOf(&event), event.OneWay})
		case plan.Heal:
			m.Cuts[cuts[event.Cut]].To = event.At
		case plan.PowerLoss:
			outages[event.Peer] = len(m.Outages)
			m.Outages = append(m.Outages, Outage{Span{event.At, forever}, event.Peer})
		case plan.Start:
			if i, off := outages[event.Peer]; off {
				m.Outages[i].To = event.At
				delete(outages, event.Peer)
			}
		}
	}
	slices.SortStableFunc(m.Outages, func(a, b Outage) int { return a.Node - b.Node })
	return m
}

// Resolve fills in IPs, once for all of a host's processes.
func (m *Map) Resolve() error {
	m.Names = map[netip.Addr]string{}
	for _, name := range m.Hosts {
		found, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip", name)
		if err != nil {
			return err
		}
		for _, ip := range found {
			m.IPs, m.Names[ip.Unmap()] = append(m.IPs, ip.Unmap()), name
			if ip.IsLoopback() {
				m.IPs = append(m.IPs, netip.AddrFrom4([4]byte{127, 0, 0, 1})) // where packets to any of them come from
			}
		}
	}
	slices.SortFunc(m.IPs, netip.Addr.Compare)
	m.IPs = slices.Compact(m.IPs)
	return nil
}

// named writes an address as the layout does, though a dial-back gives it in digits.
func (m *Map) named(addr string) string {
	if digits, _ := netip.ParseAddrPort(addr); m.Names[digits.Addr()] != "" && !slices.Contains(m.Hosts, digits.Addr().String()) {
		return net.JoinHostPort(m.Names[digits.Addr()], strconv.Itoa(int(digits.Port())))
	}
	return addr
}

// ClientNode is a client's number among the nodes.
func (m *Map) ClientNode(client int) int { return len(m.Classes) + client }

func (m *Map) sideOf(cut *plan.Event) (side []int32) {
	for _, peer := range cut.Side {
		side = append(side, int32(peer))
	}
	for _, client := range cut.Apps {
		side = append(side, int32(m.ClientNode(client)))
	}
	slices.Sort(side)
	return side
}

func (m *Map) link(node int) *scenario.Link {
	if node < len(m.Classes) {
		return &m.Links[m.Classes[node]]
	}
	if client := node - len(m.Classes); client < len(m.Clients) {
		return &m.Links[m.Clients[client]]
	}
	return &m.Links[len(m.Links)-1]
}

// path is one direction between two nodes.
func (m *Map) path(from, to int) *path {
	access := func(node int) *netmodel.Access {
		return &netmodel.Access{Link: m.link(node).Model(), Seed: uint64(node)}
	}
	p := &path{Path: netmodel.Path{From: access(from), To: access(to)}}
	for _, cut := range m.Cuts {
		_, fromSide := slices.BinarySearch(cut.Side, int32(from))
		_, toSide := slices.BinarySearch(cut.Side, int32(to))
		if (&plan.Event{OneWay: cut.OneWay}).Blocks(fromSide, toSide) {
			p.blocked = append(p.blocked, cut.Span)
		}
	}
	for _, node := range []int{from, to} {
		i, _ := slices.BinarySearchFunc(m.Outages, node, func(o Outage, node int) int { return o.Node - node })
		for ; i < len(m.Outages) && m.Outages[i].Node == node; i++ {
			p.blocked = append(p.blocked, m.Outages[i].Span)
		}
	}
	slices.SortFunc(p.blocked, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	return p
}
