package transport

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"

	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A peer leaves storeFiles to its store, which keeps up to 500 tables open, and to its local endpoints.
	storeFiles = 640
	// runtimeBytes is what threads, the store and the runtime map beside the heap.
	runtimeBytes = 200 << 20
	// idleLinkBytes is about what a connection keeps while it carries nothing.
	idleLinkBytes = 64 << 10
	// Messages get one part in memoryParts of the memory on UDP, and as much on TCP, but at least leastHeldBytes.
	memoryParts    = 16
	leastHeldBytes = 2 * wire.MaxMessageBytes
)

// Machine is what the process may use.
type Machine struct{ Files, MemoryBytes int64 }

// ThisMachine takes the least of the limits that the system shows. GOMEMLIMIT counts as half of one.
var ThisMachine = sync.OnceValue(func() Machine {
	m := processLimits()
	m.MemoryBytes = min(m.MemoryBytes, installedBytes(), cgroupBytes(), 2*min(debug.SetMemoryLimit(-1), math.MaxInt64/2))
	return m
})

// HeapBytes is what the collector should keep a peer's heap under. The rest is for gaps in the heap, and for the system.
func (m Machine) HeapBytes() int64 { return max((m.MemoryBytes-runtimeBytes)/2, m.MemoryBytes/4) }

// HeldBytes is what messages may take on UDP, and as much on TCP. Requests that a peer has taken in get as much again.
func (m Machine) HeldBytes() int {
	return int(min(max(m.MemoryBytes/memoryParts, leastHeldBytes), link.MaxHeldBytes))
}

// budget is a loop's part of its machine.
type budget struct {
	// sockets bounds all connections. Half may be links, and spareSockets each may be dialling,
	// showing a card, being turned away, or closing.
	sockets, spareSockets, links int
	heldBytes                    int
}

func (m Machine) budget(isPeer bool) budget {
	files := int(min(m.Files, 1<<20))
	b := budget{sockets: files / 2, heldBytes: m.HeldBytes()}
	if isPeer {
		b.sockets = max(files-storeFiles, files/4)
	}
	b.sockets = max(min(b.sockets, 2*b.heldBytes/idleLinkBytes), 8)
	b.spareSockets, b.links = b.sockets/8, b.sockets/2
	return b
}

// installedBytes, like cgroupBytes, knows of no limit but on Linux.
func installedBytes() int64 { return cmp.Or(procBytes("/proc/meminfo", "MemTotal"), math.MaxInt64) }

// procBytes reads one figure from a file of Linux's /proc, or gives 0.
func procBytes(file, name string) int64 {
	text, _ := os.ReadFile(file)
	_, rest, _ := strings.Cut(string(text), name+":")
	var kilobytes int64
	_, _ = fmt.Sscan(rest, &kilobytes)
	return kilobytes << 10
}

// cgroupBytes is the least limit of the process's control group and those above it.
func cgroupBytes() int64 {
	least := int64(math.MaxInt64)
	groups, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, named, _ := strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(named, ":")
		file := map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"}[controller]
		for below := ""; file != "" && group != below; below, group = group, path.Dir(group) {
			text, _ := os.ReadFile(path.Join("/sys/fs/cgroup", controller, group, file))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				least = min(least, limit)
			}
		}
	}
	return least
}

// countedConn gives its place among a loop's sockets back when it closes.
type countedConn struct {
	net.Conn
	release func()
}

func (c countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// openCounted waits for a place among the sockets before it opens one.
func (l *Loop) openCounted(ctx context.Context, open func() (net.Conn, error)) (net.Conn, error) {
	if err := l.sockets.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { l.sockets.Release(1) })
	raw, err := open()
	if err != nil {
		release()
		return nil, err
	}
	return countedConn{raw, release}, nil
}
