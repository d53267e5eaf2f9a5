package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	maxPeers  = 1_000_000
	maxApps   = 1 << 20
	maxKeys   = 100_000_000
	maxAge    = 2 * 365 * 24 * time.Hour
	maxSpread = 3
	maxBurst  = 100_000
	// maxDeclared is far more than peers that each hold 32 times as much have room for.
	maxDeclared = 100_000_000_000
	// MinValueBytes leaves room for the token that makes each value unique.
	MinValueBytes = 8
)

// worksOn is the kind of key that each operation needs, or "" for any.
var worksOn = map[Op]Kind{
	Get: "", Audit: "", Put: Value, CAS: Value, Delete: Value, Swap: Value, Add: Counter, Transfer: Counter,
	Append: List, Remove: List, Replace: List, Trim: List, Insert: Collection,
}

var faultKinds = []FaultKind{
	Join, Leave, Stop, Kill, PowerLoss, Freeze, Move, FullDisk, Partition, Isolate, ClockStep, Capacity, Lie,
}

// problems gathers what is wrong, each under the JSON pointer of the object that has it.
type problems struct {
	at   string
	errs []error
	seen map[string]bool
}

func (p *problems) need(ok bool, field, format string, args ...any) {
	if !ok {
		p.errs = append(p.errs, fmt.Errorf("%s/%s %s", p.at, field, fmt.Sprintf(format, args...)))
	}
}

func (p *problems) share(x float64, field string) {
	p.need(x >= 0 && x <= 1, field, "must be from 0 to 1")
}

func (p *problems) durations(fields map[string]Duration) {
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		p.need(fields[field].Duration >= 0, field, "must not be negative")
	}
}

func (p *problems) named(name string) {
	p.need(name != "" && !p.seen[name], "name", "must be given, and differ from the others")
	p.seen[name] = true
}

func each[T any](p *problems, field string, list []T, check func(*T)) {
	p.seen = map[string]bool{}
	for i := range list {
		p.at = fmt.Sprintf("/%s/%d", field, i)
		check(&list[i])
	}
	p.at = ""
}

func (s *Scenario) validate() error {
	p := &problems{}
	p.need(s.Peers >= 1 && s.Peers <= maxPeers, "peers", "must be from 1 to %d", maxPeers)
	p.need(s.Duration.Duration > 0 && s.Duration.Duration%time.Second == 0, "duration", `must be whole seconds, such as "2m"`)
	p.need(s.Warmup.Duration >= time.Second, "warmup", "must be at least 1s")
	p.durations(map[string]Duration{"drain": s.Drain, "churn_until": s.ChurnUntil, "record/status_every": s.Record.StatusEvery})
	p.need(s.DeclaredPerPeer <= maxDeclared, "declared_per_peer", "must be at most 100GB")
	p.need(s.RecoverAt.Duration >= 0 && s.RecoverAt.Duration <= s.Duration.Duration, "recover_at", "must be within the duration")
	p.need(s.Record.MaxOps > 0, "record/max_ops", "must be positive")
	p.need(s.Ring.Voters >= 1 && s.Ring.Voters <= 64, "ring/voters", "must be from 1 to 64")
	p.need(s.Ring.Standbys <= 64, "ring/standbys", "must be at most 64")
	p.need(s.Apps.Min >= 1 && s.Apps.Per1000Peers >= 0 && s.AppCount() <= maxApps, "apps", "must come to between 1 and %d apps", maxApps)
	p.need(s.Apps.Zipf >= 0, "apps/zipf", "must not be negative")
	p.need(s.Apps.MaxLinks >= 1, "apps/max_links", "must be positive")
	p.need(len(s.Data) <= math.MaxUint8, "data", "has too many families of keys")
	p.share(s.NoUDP, "no_udp")
	p.need(s.DailyWave >= 0 && s.DailyWave < 1, "daily_wave", "must be at least 0 and below 1")
	p.need(s.Age == Age{} || s.Age.Cohorts.Duration >= 0 && s.Age.Cohorts.Duration < s.Age.Checkpoint.Duration && s.Age.Checkpoint.Duration <= maxAge,
		"age", "must have a checkpoint that is older than the cohorts, and at most %v old", maxAge)
	p.devices(s)
	p.link(&s.Link)

	var shares, public float64
	each(p, "classes", s.Classes, func(c *Class) {
		p.class(c)
		if c.Link != &s.Link {
			p.link(c.Link)
		}
		if shares += c.Share; !c.NAT {
			public += c.Share
		}
	})
	p.need(math.Abs(shares-1) < 1e-6, "classes", "have shares that add up to %g, not 1", shares)
	p.need(public > 0, "classes", "need one that is not behind NAT")
	each(p, "data", s.Data, func(d *Data) { p.data(s, d) })
	each(p, "streams", s.Streams, func(t *Stream) { p.stream(s, t) })
	each(p, "faults", s.Faults, func(f *Fault) { p.fault(s, f) })
	each(p, "windows", s.Windows, func(w *Window) {
		p.named(w.Name)
		from, to := w.From.Duration, w.To.Duration
		p.need(from >= 0 && from < to && to <= s.Duration.Duration, "to", "must be after from, and within the duration")
		p.need(from%time.Second == 0 && to%time.Second == 0, "from", "and to must be whole seconds")
	})
	return errors.Join(p.errs...)
}

// AppCount is how many apps the scenario has at its number of peers.
func (s *Scenario) AppCount() int {
	return max(s.Apps.Min, int(min(s.Apps.Per1000Peers*float64(s.Peers)/1000, maxApps+1)))
}

func (p *problems) link(l *Link) {
	p.durations(map[string]Duration{"link/rtt": l.RTT, "link/jitter": l.Jitter, "link/queue": l.Queue})
	p.need(l.Loss >= 0 && l.Loss < 1, "link/loss", "must be at least 0 and below 1")
	p.need(l.UpMbit >= 0, "link/up_mbit", "must not be negative")
	p.need(l.DownMbit >= 0, "link/down_mbit", "must not be negative")
}

func (p *problems) devices(s *Scenario) {
	d := &s.Devices
	p.share(d.Share, "devices/share")
	p.share(d.Pages, "devices/pages")
	p.durations(map[string]Duration{"devices/idle": d.Idle})
	p.need(d.PerPeer >= 0 && d.PerPeer*float64(s.Peers) <= maxApps, "devices/per_peer", "must come to at most %d devices", maxApps)
	unknown := func(name string) bool { return s.ClassIndex(name) < 0 }
	p.need((d.Share == 0 || len(d.Classes) > 0) && !slices.ContainsFunc(d.Classes, unknown), "devices/classes", "must name entries of /classes")
}

func (p *problems) class(c *Class) {
	p.named(c.Name)
	p.share(c.Share, "share")
	p.need(c.NAT || !c.Mapping, "mapping", "goes with nat")
	p.need(c.FairShares == 0 || c.FairShares > 0 && c.Capacity == 0, "fair_shares", "must be positive, and not given with capacity")
	p.durations(map[string]Duration{
		"sync": c.Sync, "disk_stall": c.DiskStall, "clock_offset": c.ClockOffset, "session": c.Session, "absence": c.Absence,
	})
	p.need(c.Paused == 0 || c.Paused > 0 && c.Paused < 1 && c.Pause.Milliseconds() > 0, "paused", "must be from 0 to under 1, with a pause of 1ms or more")
	p.need(c.Spread >= 0 && c.Spread <= maxSpread, "spread", "must be from 0 to %d", maxSpread)
}

func (p *problems) data(s *Scenario, d *Data) {
	p.named(d.Name)
	p.need(slices.Contains([]Kind{Value, Counter, List, Collection}, d.Kind), "kind", "must be value, counter, list or collection")
	p.need(d.KeysPerPeer >= 0 && d.KeysPerPeer*float64(s.Peers) <= maxKeys, "keys_per_peer", "must come to at most %d keys", maxKeys)
	p.need(d.MinKeys >= 1 && d.MinKeys <= maxKeys, "min_keys", "must be from 1 to %d", maxKeys)
	p.need(d.LargestKeys >= 0 && d.LargestKeys <= maxKeys, "largest_keys", "must be from 0 to %d", maxKeys)
	p.need(d.Stretch == 0 || d.Stretch >= 0.001 && d.Stretch <= 1, "stretch", "must be from 0.001 to 1")
	first := s.DataIndex(d.Beside)
	p.need(d.Beside == "" || first >= 0 && first < s.DataIndex(d.Name) && s.Data[first].Beside == "", "beside", "must name an earlier entry of /data that is beside no other")
	p.need(d.GroupSize >= 1, "group_size", "must be positive")
	p.need(d.Bytes[0] >= MinValueBytes && d.Bytes[0] <= d.Bytes[1] && d.Bytes[1] <= 1<<20, "bytes", "must be a least and a greatest size, from 8B to 1MiB")
	p.need(d.Balance == 0 || d.Balance > 0 && d.Kind == Counter && d.Preload, "balance", "must be positive, and is for preloaded counters")
}

func (p *problems) stream(s *Scenario, t *Stream) {
	kind, known := worksOn[t.Op]
	p.need(known, "op", "must be one of %v", slices.Sorted(maps.Keys(worksOn)))
	data := s.DataIndex(t.Data)
	p.need(data >= 0, "data", "must name an entry of /data")
	if data >= 0 {
		d := &s.Data[data]
		p.need(kind == "" || kind == d.Kind || t.Op == Trim && d.Kind == Collection, "op", "%s needs keys of kind %s", t.Op, kind)
		p.need(t.Op != Transfer || d.Preload, "op", "transfer needs accounts that exist: set preload")
		p.need(t.Keys >= 1 && t.Keys <= 128 && (t.Keys-1)*d.GroupSize < d.MinKeys, "keys", "must be from 1 to 128, and no more than the groups in the data's min_keys")
	}
	p.need(t.Op == Audit || t.Op == Swap || t.Keys == 1 && t.Op != Transfer || t.Keys >= 2 && t.Op == Transfer, "keys", "is for audit, swap and a transfer of 2 or more")
	history := s.DataIndex(t.History)
	suits := func(kind Kind) bool {
		return t.Op == Transfer && kind == List || (t.Op == Transfer || t.Op == Audit) && kind == Collection
	}
	p.need(t.History == "" || history >= 0 && suits(s.Data[history].Kind) && s.Data[history].Beside == t.Data,
		"history", "is for a transfer, and must name lists or collections that are beside its accounts; an audit may name collections")
	p.need(t.TTL.Duration == 0 || t.TTL.Milliseconds() >= 1 && slices.Contains([]Op{Put, CAS, Swap}, t.Op), "ttl", "is for put, cas and swap, and at least 1ms")
	p.need(t.Watch.Duration == 0 || t.Watch.Duration > 0 && t.Op == Get && data >= 0 && slices.Contains([]Kind{Value, Counter}, s.Data[data].Kind),
		"watch", "must be positive, and is for a get of a value or a counter")
	p.need(t.Burst >= 1 && t.Burst <= maxBurst, "burst", "must be from 1 to %d", maxBurst)
	p.need(t.PerPeer > 0 && t.PerSecond == 0, "per_peer", "must be positive, or else per_second, and not both")
	p.need(t.Zipf >= 0, "zipf", "must not be negative")
	p.durations(map[string]Duration{"move_every": t.MoveEvery, "timeout": t.Timeout})
	p.share(t.Hot, "hot")
	p.share(t.Cold, "cold")
	p.share(t.Resend, "resend")
	p.share(t.Abandon, "abandon")
	for i, step := range t.Rate {
		p.need(step.Times >= 0 && (i == 0 || step.At.Duration > t.Rate[i-1].At.Duration), "rate", "must be in order of time, with no negative factor")
	}
}

func (p *problems) fault(s *Scenario, f *Fault) {
	is := func(kinds ...FaultKind) bool { return slices.Contains(kinds, f.Kind) }
	p.need(is(faultKinds...), "kind", "must be one of %v", faultKinds)
	p.durations(map[string]Duration{"at": f.At, "over": f.Over, "for": f.For, "every": f.Every})
	p.need(f.Count > 0 && f.Count <= maxPeers && f.Share == 0 || f.Count == 0 && f.Share > 0, "count", "or share must be given, and not both")
	p.share(f.Share, "share")
	p.need(f.Class == "" || s.ClassIndex(f.Class) >= 0, "class", "must name an entry of /classes")
	p.need(f.Times == 1 || f.Times > 1 && f.For.Duration > 0 && f.Every.Duration > f.For.Duration, "times", "needs for, and every longer than that")
	p.need(f.End() <= s.Duration.Duration, "at", "and what follows from it must be within the duration, but end at %v", f.End())
	p.need(f.For.Duration == 0 || !is(Join, Leave), "for", "does not go with %s", f.Kind)
	p.need(f.For.Duration > 0 || !is(Move), "for", "must say how long the peer is away")
	p.need(f.Over.Duration == 0 || !is(Partition), "over", "does not go with partition")
	p.need(f.Disk == "" || slices.Contains([]string{"empty", "old", "damaged"}, f.Disk) && is(Stop, Kill, PowerLoss) && f.For.Duration > 0,
		"disk", "must be empty, old or damaged, on a stop, kill or power_loss with for")
	p.need(f.OneWay == "" || (f.OneWay == "in" || f.OneWay == "out") && is(Partition, Isolate), "one_way", "must be in or out, on a partition or isolate")
	p.need(!f.Stretch || is(Partition) && f.Class == "", "stretch", "goes with a partition of any class")
	p.need(is(ClockStep) == (f.By.Duration != 0), "by", "goes with clock_step, which needs it")
	p.need(is(Capacity) == (f.Scale != 0) && f.Scale >= 0, "scale", "goes with capacity, which needs it positive")
	p.need(is(Lie) == (f.Behaviour != ""), "behaviour", "goes with lie, which needs it")
}

// End is when the last of a fault's effects begins or is undone.
func (f *Fault) End() time.Duration {
	return f.At.Duration + f.Over.Duration + time.Duration(f.Times-1)*f.Every.Duration + f.For.Duration
}
