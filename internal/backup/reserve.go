package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/whole"
)

// No client can read how much room holders have, and what it frees may go to another app. But a full arc still serves
// a transaction that frees as much there as it writes. So an import holds room as keys that it means to delete: the
// app's own, and padding. A write that is refused is sent again, and deletes enough of those. New padding takes the change.

const (
	// paddingPrefix begins the names of padding.
	paddingPrefix = "ringcohort-import-padding/"
	// A pad has padBytes at first. One that takes the room of other keys has up to maxPadBytes.
	padBytes    = batchWeight
	maxPadBytes = ringcohort.MaxValueBytes
	// tradeKeys is how many keys a trade within an arc needs: two to delete, and one for the change.
	tradeKeys = 3
)

// holding is a key whose room may be traded.
type holding struct {
	key     string
	bytes   int64
	version uint64
	list    bool
}

// long reports whether it must be traded a page at a time.
func (h holding) long() bool { return h.list && h.bytes > maxPadBytes }

// holdings are spent from the end.
type holdings []holding

func (all holdings) bytes() (bytes int64) {
	for _, h := range all {
		bytes += h.bytes
	}
	return bytes
}

// last gives as few as have some bytes, or else as many as it may.
func (all holdings) last(bytes int64, most int) holdings {
	from := len(all)
	for from > 0 && bytes > 0 && len(all)-from < most && !all[from-1].long() {
		from--
		bytes -= all[from].bytes
	}
	return all[from:]
}

// arcReserve is what an import may need in one arc, and what it holds there.
type arcReserve struct {
	need int64
	held holdings
	// refused is whether the holders have refused a write.
	refused bool
	// names are free for padding.
	names []string
}

// reserve is the room that one try of an import holds.
type reserve struct {
	size *footprint
	// prefix is drawn, so that imports that overlap share no padding. emptyPad is what a pad takes beside its value.
	prefix   string
	emptyPad int64

	// mu makes trades take turns, since each may need the last one's change.
	mu    sync.Mutex
	arcs  []arcReserve
	drawn int
	// pads are those that may exist.
	pads map[string]bool
}

func newReserve(size *footprint) *reserve {
	r := &reserve{size: size, prefix: size.padding + rand.Text()[:8], arcs: make([]arcReserve, len(size.loads)), pads: map[string]bool{}}
	_, r.emptyPad = client.Footprint(size.app.File, r.padName(0), ringcohort.Result{Kind: ringcohort.KindValue})
	return r
}

func (r *reserve) padName(number int) string { return fmt.Sprintf("%s%010d", r.prefix, number) }

func (r *reserve) place(ctx context.Context, keys []string, visit func(key string, arc int)) error {
	return snapshot.Place(ctx, r.size.ring, r.size.loads, keys, visit)
}

// newPad gives the put of a pad in an arc, which takes so many bytes or as near as it can.
func (r *reserve) newPad(ctx context.Context, arc int, bytes int64) (ringcohort.Op, error) {
	a := &r.arcs[arc]
	for len(a.names) == 0 {
		names := make([]string, len(r.arcs))
		for i := range names {
			r.drawn++
			names[i] = r.padName(r.drawn)
		}
		if err := r.place(ctx, names, func(name string, in int) { r.arcs[in].names = append(r.arcs[in].names, name) }); err != nil {
			return ringcohort.Op{}, err
		}
	}
	put := ringcohort.Op{Kind: ringcohort.OpPut, Key: a.names[0], Value: make([]byte, min(max(bytes-r.emptyPad, 0), maxPadBytes))}
	a.names, r.pads[put.Key] = a.names[1:], true
	return put, nil
}

func (r *reserve) hold(arc int, pad ringcohort.Op, written ringcohort.Result) {
	r.arcs[arc].held = append(r.arcs[arc].held, holding{key: pad.Key, bytes: r.emptyPad + int64(len(pad.Value)), version: written.Version})
}

// fill pads each arc until it has been given the bytes that are wanted there, or has refused some.
func (r *reserve) fill(ctx context.Context, c Client, wanted []int64) error {
	group, ctx := newFlight(ctx)
	for arc := range wanted {
		for {
			r.mu.Lock()
			bytes := min(wanted[arc], padBytes)
			if wanted[arc] -= bytes; bytes <= 0 {
				r.mu.Unlock()
				break
			}
			pad, err := r.newPad(ctx, arc, bytes)
			r.mu.Unlock()
			if err = cmp.Or(err, interrupted(ctx)); err != nil {
				return cmp.Or(group.Wait(), err)
			}
			group.start(ctx, bytes, func() error {
				reply, err := c.Do(ctx, ringcohort.Txn{Ops: []ringcohort.Op{pad}})
				r.mu.Lock()
				defer r.mu.Unlock()
				if err == nil {
					r.hold(arc, pad, reply.Results[0])
				} else if errors.Is(err, ringcohort.ErrFull) {
					wanted[arc], r.arcs[arc].refused = 0, r.arcs[arc].refused || holdersRefused(err)
					delete(r.pads, pad.Key)
					return nil
				}
				return err
			})
		}
	}
	return group.Wait()
}

// end releases the padding, unless an import that has failed needs it: it may stand for what has been removed.
func (r *reserve) end(ctx context.Context, c Client, failure error, needed bool) error {
	if failure != nil && needed && len(r.pads) > 0 {
		return fmt.Errorf("%w; keys that begin with %q hold room until an import of this file finishes", failure, paddingPrefix)
	}
	err := r.release(ctx, c)
	if failure != nil && err != nil {
		return fmt.Errorf("%w; keys that begin with %q may stay until an import of this file finishes", failure, paddingPrefix)
	}
	return cmp.Or(failure, err)
}

func paddingFor(file checksum) string { return fmt.Sprintf("%s%08x/", paddingPrefix, uint32(file)) }

// isLeftover reports whether a key is an earlier import's padding or note, which this one may use up.
// One that is named for another file may stand for what that file's import has removed, so only Replace takes it.
func (f *footprint) isLeftover(key string) bool {
	_, listed := f.keys[key]
	name, isPadding := strings.CutPrefix(key, paddingPrefix)
	forAnother := strings.Contains(name, "/") && !strings.HasPrefix(key, f.padding)
	return isPadding && !listed && (!forAnother || !f.keepsOthers)
}

// leftovers has the versions of those that check found.
func (f *footprint) leftovers() map[string]uint64 {
	versions := map[string]uint64{}
	for key, have := range f.live {
		if f.isLeftover(key) {
			versions[key] = have.version
		}
	}
	return versions
}

// release deletes all of this try's padding, even if it was interrupted.
func (r *reserve) release(ctx context.Context, c Client) error {
	err := forEach(context.WithoutCancel(ctx), r.pads, func(ctx context.Context, key string) error {
		_, err := c.Do(ctx, ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpDelete, Key: key}}})
		return err
	})
	if err != nil {
		return fmt.Errorf("could not delete its own keys that begin with %q: %w", r.prefix, err)
	}
	clear(r.pads)
	return nil
}

func holdersRefused(err error) bool {
	return errors.Is(err, ringcohort.ErrFull) && txn.FullHolders(err.Error())
}

// trading is a Client whose writes take their room from a reserve if they get no other.
type trading struct {
	Client
	*reserve
}

func (c trading) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	reply, refusal := c.Client.Do(ctx, t)
	if !errors.Is(refusal, ringcohort.ErrFull) || txn.FullOfRequests(refusal.Error()) {
		return reply, refusal
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	growth, err := c.growthOf(ctx, t.Ops)
	if err != nil {
		return reply, err
	}
	maps.DeleteFunc(growth, func(arc int, bytes int64) bool {
		a := &c.arcs[arc]
		a.refused = a.refused || holdersRefused(refusal)
		return a.held.bytes() < bytes+c.emptyPad
	})
	if len(growth) == 0 {
		return reply, refusal
	}
	named := map[string]bool{}
	for _, check := range t.Checks {
		named[check.Key] = true
	}
	for _, op := range t.Ops {
		named[op.Key] = true
	}
	keys := min(ringcohort.MaxTxnKeys-len(named), ringcohort.MaxTxnSteps-len(t.Ops))
	if keys < len(growth) {
		return reply, refusal
	}
	if reply, err = c.trade(ctx, t, growth, keys); errors.Is(err, errNothingToTrade) {
		err = refusal
	}
	return reply, err
}

// trade sends a write together with what frees its growth, for which it may name so many more keys.
func (c trading) trade(ctx context.Context, write ringcohort.Txn, growth map[int]int64, keys int) (reply ringcohort.Reply, err error) {
	for range stillTries {
		spent := map[int]holdings{}
		for arc, bytes := range growth {
			if len(growth) == 1 {
				spent[arc], err = c.gather(ctx, arc, bytes+c.emptyPad, keys-1)
			} else {
				spent[arc], err = c.exactly(ctx, arc, bytes)
			}
			if err != nil {
				return reply, err
			}
		}
		if reply, err = c.exchange(ctx, write, growth, spent); !errors.Is(err, errHoldingsChanged) {
			break
		}
	}
	return reply, err
}

// exactly makes a pad that leaves no change, since a write across arcs would carry each one's to them all.
func (c trading) exactly(ctx context.Context, arc int, bytes int64) (holdings, error) {
	pad, err := c.newPad(ctx, arc, bytes)
	if err != nil {
		return nil, err
	}
	reply, err := c.trade(ctx, ringcohort.Txn{Ops: []ringcohort.Op{pad}}, map[int]int64{arc: max(bytes, c.emptyPad)}, ringcohort.MaxTxnKeys-1)
	if err != nil {
		return nil, err
	}
	c.hold(arc, pad, reply.Results[0])
	return c.arcs[arc].held.last(1, 1), nil
}

// growthOf is the most that some ops add to each arc.
func (r *reserve) growthOf(ctx context.Context, ops []ringcohort.Op) (map[int]int64, error) {
	byKey, byArc := r.size.written(ops), map[int]int64{}
	for _, op := range ops {
		if op.Kind == ringcohort.OpDelete {
			byKey[op.Key] -= r.size.live[op.Key].bytes
		}
	}
	maps.DeleteFunc(byKey, func(_ string, bytes int64) bool { return bytes <= 0 })
	return byArc, r.place(ctx, slices.Collect(maps.Keys(byKey)), func(key string, arc int) { byArc[arc] += byKey[key] })
}

// gather gives an arc's last holdings, once so few of them have some bytes.
func (c trading) gather(ctx context.Context, arc int, bytes int64, most int) (holdings, error) {
	a := &c.arcs[arc]
	for a.held.bytes() >= bytes {
		if last := a.held.last(bytes, most); last.bytes() >= bytes {
			return last, nil
		}
		// Pads that are as large as they can be wait, while the holdings before them are melted.
		end := len(a.held)
		for end > 0 && !a.held[end-1].long() && len(meltable(a.held[:end])) < 2 {
			end--
		}
		if end == 0 {
			break
		}
		waiting := slices.Clone(a.held[end:])
		a.held = a.held[:end]
		err := c.melt(ctx, arc)
		if a.held = append(a.held, waiting...); err != nil {
			return nil, err
		}
	}
	return nil, errNothingToTrade
}

// meltable is as many of the last holdings as one pad can stand for, and at least one, unless that is long.
func meltable(all holdings) holdings {
	last := all.last(maxPadBytes, ringcohort.MaxTxnKeys-1)
	if len(last) > 1 && last.bytes() > maxPadBytes {
		return last[1:]
	}
	return last
}

// melt turns an arc's last holdings into one pad, or the first page of a long one.
func (c trading) melt(ctx context.Context, arc int) error {
	a := &c.arcs[arc]
	if last := meltable(a.held); len(last) > 0 {
		if _, err := c.exchange(ctx, ringcohort.Txn{}, nil, map[int]holdings{arc: last}); !errors.Is(err, errHoldingsChanged) {
			return err
		}
		return nil
	}
	list := &a.held[len(a.held)-1]
	return untilStill(list.key, func() error {
		page, err := whole.One(ctx, c.Client, whole.Page(list.key, 0))
		// A list whose items are all newer may be what another import has restored.
		if err != nil || len(page.Items) == 0 || page.Items[0].ID > list.version {
			a.held = a.held[:len(a.held)-1]
			return err
		}
		trim := ringcohort.Op{Kind: ringcohort.OpTrim, Key: list.key}
		_, empty := client.Footprint(c.size.app.File, list.key, ringcohort.Result{})
		var freed int64
		for i, item := range page.Items {
			_, bytes := client.Footprint(c.size.app.File, list.key, ringcohort.Result{Items: page.Items[i : i+1]})
			if freed >= c.emptyPad && freed+bytes-empty > maxPadBytes {
				break
			}
			freed, trim.Item = freed+bytes-empty, item.ID
		}
		pad, err := c.newPad(ctx, arc, freed)
		if err != nil {
			return err
		}
		reply, err := c.Client.Do(ctx, ringcohort.Txn{Checks: []ringcohort.Check{asRead(list.key, page)}, Ops: []ringcohort.Op{trim, pad}})
		if err == nil {
			list.bytes, list.version = list.bytes-freed, reply.Results[0].Version
			c.size.shrunk(list.key, list.bytes)
			c.hold(arc, pad, reply.Results[1])
		}
		return err
	})
}

var (
	errHoldingsChanged = fmt.Errorf("%w: the keys that the import was deleting kept changing", ringcohort.ErrCheckFailed)
	errNothingToTrade  = errors.New("the import holds too little room")
)

// exchange sends a write together with the deletion of each arc's last holdings, and pads what its growth leaves of them.
func (c trading) exchange(ctx context.Context, write ringcohort.Txn, growth map[int]int64, spent map[int]holdings) (ringcohort.Reply, error) {
	t, change := write, map[int]int{}
	t.Checks, t.Ops = slices.Clone(t.Checks), slices.Clone(t.Ops)
	for arc, all := range spent {
		for _, h := range all {
			op := ringcohort.Op{Kind: ringcohort.OpDelete, Key: h.key}
			t.Checks, t.Ops = append(t.Checks, client.AtVersion(op, h.version)), append(t.Ops, op)
		}
		if left := min(all.bytes()-growth[arc], c.arcs[arc].need); left >= c.emptyPad {
			pad, err := c.newPad(ctx, arc, left)
			if err != nil {
				return ringcohort.Reply{}, err
			}
			change[arc], t.Ops = len(t.Ops), append(t.Ops, pad)
		}
	}
	reply, err := c.Client.Do(ctx, t)
	if errors.Is(err, ringcohort.ErrCheckFailed) {
		return reply, cmp.Or(c.dropChanged(ctx, spent), err)
	} else if err != nil {
		return reply, err
	}
	for arc, all := range spent {
		for _, h := range all {
			c.size.shrunk(h.key, 0)
			delete(c.pads, h.key)
		}
		c.arcs[arc].held = c.arcs[arc].held[:len(c.arcs[arc].held)-len(all)]
		if i, padded := change[arc]; padded {
			c.hold(arc, t.Ops[i], reply.Results[i])
		}
	}
	reply.Results = reply.Results[:len(write.Ops)]
	return reply, nil
}

// dropChanged gives up those of some holdings that others have written, since their sizes are no longer known.
func (c trading) dropChanged(ctx context.Context, spent map[int]holdings) (err error) {
	for arc, all := range spent {
		for _, h := range slices.Clone(all) {
			version, failed := Import{Client: c.Client}.versionOf(ctx, ringcohort.Op{Key: h.key})
			if failed != nil {
				return failed
			} else if version != h.version {
				c.arcs[arc].held, err = slices.DeleteFunc(c.arcs[arc].held, func(other holding) bool { return other == h }), errHoldingsChanged
			}
		}
	}
	return err
}
