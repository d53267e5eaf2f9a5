//go:build linux && (amd64 || arm64)

package transport

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"syscall"
)

// replySources remembers which of this machine's addresses each sender wrote to. Left to itself, the kernel answers from the
// first, and the sender's firewall drops that. Two senders may share a slot, which the later one takes.
type replySources struct {
	seed  maphash.Seed
	slots [DefaultMaxLinks]atomic.Pointer[replySource]
}

type replySource struct {
	remote netip.AddrPort
	local  packetInfo
}

// packetInfo is the control message that gives a packet's address on this machine. A socket for both IP versions uses it for both.
type packetInfo struct {
	syscall.Cmsghdr
	syscall.Inet6Pktinfo
}

func (r *replySources) slot(remote netip.AddrPort) *atomic.Pointer[replySource] {
	return &r.slots[maphash.Comparable(r.seed, remote)%uint64(len(r.slots))]
}

func (r *replySources) note(remote netip.AddrPort, local packetInfo) {
	local.Ifindex = 0 // the way back may be another
	slot := r.slot(remote)
	if old := slot.Load(); old == nil || *old != (replySource{remote, local}) {
		slot.Store(&replySource{remote, local})
	}
}

// to gives nil if the kernel must choose.
func (r *replySources) to(remote netip.AddrPort) *packetInfo {
	if r == nil {
		return nil
	}
	if known := r.slot(remote).Load(); known != nil && known.remote == remote {
		return &known.local
	}
	return nil
}
