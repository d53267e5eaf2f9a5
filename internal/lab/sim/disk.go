package sim

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
)

// writeBack is when an unsynced write has reached the disk anyway.
const writeBack = 30 * time.Second

// SlowDisk is what a disk adds to the time of a sync.
type SlowDisk = netmodel.SlowDisk

// Disk implements kv.Disk. Writes made while its host is stopped are durable at once.
type Disk struct {
	*kv.Memory
	host *Host
	// unsynced can undo each write that a crash might lose, oldest first.
	unsynced []undo
	written  uint64
	// dirtyBytes have been written since the last sync began.
	dirtyBytes int
	syncing    bool
	waiting    []func()
}

type undo struct {
	serial uint64
	at     time.Duration
	before []kv.Change
}

// Write implements kv.Disk.
func (d *Disk) Write(changes []kv.Change, cleared ...kv.Range) {
	before := d.WriteWith(d.host.world.values.copyOf, changes, cleared...)
	if now := d.host.shard.now; d.host.Up() {
		for _, change := range changes {
			d.dirtyBytes += len(change.Key) + len(change.Value)
		}
		d.settle(func(u undo) bool { return u.at < now-writeBack })
		d.written++
		d.unsynced = append(d.unsynced, undo{serial: d.written, at: now, before: before})
	}
}

func (d *Disk) settle(durable func(undo) bool) {
	n := 0
	for n < len(d.unsynced) && durable(d.unsynced[n]) {
		n++
	}
	clear(d.unsynced[:n])
	d.unsynced = d.unsynced[n:]
}

// AfterSync implements kv.Disk. A sync covers only what was written before it began.
func (d *Disk) AfterSync(done func()) {
	d.waiting = append(d.waiting, d.host.shard.resumeAfterSync(done))
	if p := d.host.main; !d.syncing && d == d.host.disk {
		d.syncing = true
		p.After(0, func() { d.sync(p) })
	}
}

// Purge implements kv.Disk. A simulated disk keeps nothing that was deleted.
func (d *Disk) Purge(done func()) { d.AfterSync(done) }

func (d *Disk) sync(p *Process) {
	waiting, upTo := d.waiting, d.written
	if d.syncing, d.waiting = len(waiting) > 0, nil; !d.syncing {
		return
	}
	takes := d.host.config.Sync + d.host.config.SlowDisk.Extra(d.dirtyBytes, &d.host.rand)
	d.dirtyBytes = 0
	d.host.traffic.Syncs++
	d.host.shard.delay = Sync
	defer func() { d.host.shard.delay = "" }()
	p.After(takes, func() {
		d.settle(func(u undo) bool { return u.serial <= upTo })
		for _, done := range waiting {
			if !p.dead {
				done()
			}
		}
		d.sync(p)
	})
}

// crash gives what survives as a new Disk, so that code which was killed in mid-event can finish
// without leaving a trace.
func (d *Disk) crash() *Disk {
	survivor := &Disk{host: d.host, Memory: d.Clone()}
	kept := d.host.rand.IntN(len(d.unsynced) + 1)
	for _, u := range slices.Backward(d.unsynced[kept:]) {
		survivor.Memory.Write(u.before)
	}
	return survivor
}

// Usage implements kv.Disk.
func (d *Disk) Usage() (used, free uint64) {
	used = d.Bytes()
	return used, max(d.host.config.DiskBytes, used) - used
}

// Resize sets the size of the file system. A full disk reports no free bytes, but takes writes.
func (d *Disk) Resize(bytes uint64) { d.host.config.DiskBytes = bytes }

// SetSync changes how long a sync takes.
func (d *Disk) SetSync(takes time.Duration) { d.host.config.Sync = takes }

// Backup copies the disk as it is now.
func (d *Disk) Backup() *kv.Memory { return d.Clone() }

// Restore replaces the contents of a stopped host's disk. Unless the power is off, the witness goes back too, as in a snapshot of the machine's memory.
func (d *Disk) Restore(backup *kv.Memory) { d.Memory, d.unsynced = backup.Clone(), nil }

// Wipe empties a stopped host's disk.
func (d *Disk) Wipe() { d.Restore(kv.NewMemory()) }

// Damage flips a bit in the given share of a range's values, and says how many that was.
func (d *Disk) Damage(within kv.Range, share float64) int {
	var changes []kv.Change
	d.Scan(within, func(key, value []byte) bool {
		if d.host.chance(share) {
			value = slices.Clone(value)
			value[d.host.rand.IntN(len(value))] ^= 1 << d.host.rand.IntN(8)
			changes = append(changes, kv.Change{Key: key, Value: value})
		}
		return true
	})
	d.Memory.Write(changes)
	return len(changes)
}
