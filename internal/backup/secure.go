package backup

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Before an import replaces or deletes anything, it writes the keys that the app lacks, and then holds room for all the rest.

// secured is how an import goes on from there.
type secured struct {
	// crowded is whether keys must be deleted first, since the quota or a group cannot hold the room too.
	crowded bool
	// grown has each arc's keys that must be melted, since the file has them smaller and their room is needed.
	grown []holdings
	// spare has the versions of keys whose room is not needed, and which may be what has filled the holders.
	spare map[string]uint64
}

// tradingFrom gives an import whose writes may draw on a reserve.
func (m Import) tradingFrom(r *reserve) Import {
	m.Client, m.impatient = trading{m.Client, r}, trading{m.impatient, r}
	if m.owner != nil {
		m.owner = new(*m.owner)
		m.owner.Do = m.Client.Do
	}
	return m
}

// addMissing writes the keys that the app lacks, as far as holders let it. Those of members' groups must wait for their secrets.
func (m Import) addMissing(ctx context.Context, file io.ReadSeeker, size *footprint, fates map[string]fate, total int) error {
	mine, progress := maps.Clone(fates), m.Progress
	for key, saved := range size.keys {
		if _, exists := size.live[key]; exists || saved.authored || m.hasMembers && (client.IsReserved(key) || m.live.groups[saved.group]) {
			mine[key] = kept
		}
	}
	passedOver := len(mine) - len(fates)
	m.Overwrite, m.Replace, m.Progress = false, false, func(done, _ int) { progress(done-passedOver, total) }
	err := m.writeAll(ctx, file, total, mine, false)
	for key, fate := range mine {
		if fate == written {
			fates[key] = fate
		}
	}
	if holdersRefused(err) {
		return nil
	}
	return err
}

// weigh finds what each arc may need for the keys that have no fate, and which keys it could give for that.
func (m Import) weigh(ctx context.Context, r *reserve, fates map[string]fate) (others, grown []holdings, err error) {
	size, needs := r.size, map[string]int64{}
	others, grown = make([]holdings, len(r.arcs)), make([]holdings, len(r.arcs))
	for key, saved := range size.keys {
		have := size.live[key]
		if _, done := fates[key]; done || have.digest == saved.digest || !m.Replace && m.live.all[key].Found {
			continue
		} else if needs[key] = saved.written - have.resumed; !saved.inSteps {
			needs[key] -= min(have.bytes, saved.written)
		}
	}
	// Any record but a history may be written again, and counters more than once.
	for _, of := range []*records{m.saved, m.live} {
		for key, contents := range of.all {
			if record, _ := client.ParseRecord(key); record.Kind != txn.RecordHistory && (m.Replace || !m.live.all[key].Found) {
				_, bytes := client.Footprint(size.app.File, key, contents)
				needs[key] = max(needs[key], 2*bytes)
			}
		}
	}
	for i := range r.arcs {
		r.arcs[i].need = 0
	}
	err = r.place(ctx, slices.Collect(maps.Keys(needs)), func(key string, arc int) { r.arcs[arc].need += needs[key] })
	for i := range r.arcs {
		if a := &r.arcs[i]; a.need > 0 {
			a.need += r.emptyPad + a.need>>10 // a pad cannot stand for all of the largest key
		}
	}
	return others, grown, cmp.Or(err, r.place(ctx, slices.Collect(maps.Keys(size.live)), func(key string, arc int) {
		have := size.live[key]
		saved, listed := size.keys[key]
		switch record, isRecord := client.ParseRecord(key); {
		case isRecord && m.hasMembers && (!listed || record.Kind != txn.RecordHistory):
		case !listed:
			others[arc] = append(others[arc], have.holding)
		case !m.Replace && m.live.all[key].Found, have.resumed > 0:
		case have.digest != saved.digest && (saved.inSteps || have.bytes > saved.written):
			grown[arc] = append(grown[arc], have.holding)
		}
	}))
}

// secure changes no key that the app has. pads is a Client whose writes do not count as the import's.
func (m Import) secure(ctx context.Context, r *reserve, pads Client, found survey, crowded bool, fates map[string]fate, addMissing func() error) (s secured, err error) {
	size := r.size
	others, grown, err := m.weigh(ctx, r, fates)
	if err != nil {
		return s, err
	}
	var need, short int64
	for i := range r.arcs {
		need, short = need+r.arcs[i].need, short+max(r.arcs[i].need-others[i].bytes(), 0)
	}
	free := size.free
	if !size.refused && need <= free {
		if err = addMissing(); err == nil {
			others, grown, err = m.weigh(ctx, r, fates)
		}
		if err != nil {
			return s, err
		}
		short = 0
		for i := range r.arcs {
			short, free = short+max(r.arcs[i].need-others[i].bytes(), 0), free+r.arcs[i].need
		}
		free -= need
	}
	roomy := !size.refused && need+short <= size.free
	wanted := make([]int64, len(r.arcs))
	for i := range r.arcs {
		if a := &r.arcs[i]; a.need > 0 && !a.refused {
			if wanted[i] = a.need - others[i].bytes(); !roomy { // it can only try the room, as far as the quota lets it
				wanted[i] = max(int64(float64(wanted[i])*min(float64(max(free, 0))/float64(short+1), 1)), 1)
			}
		}
	}
	if err := r.fill(ctx, pads, wanted); err != nil {
		return s, err
	}
	var full bool
	for i := range r.arcs {
		a := &r.arcs[i]
		full, roomy = full || a.refused, roomy && others[i].bytes()+a.held.bytes() >= a.need
	}
	if !roomy && !full {
		for i := range r.arcs {
			r.arcs[i].held = nil
		}
		return secured{crowded: crowded}, r.release(ctx, pads)
	}
	s = secured{grown: make([]holdings, len(r.arcs)), spare: map[string]uint64{}}
	for i := range r.arcs {
		a := &r.arcs[i]
		// Imports that overlap must agree on which keys are spare.
		slices.SortFunc(others[i], func(x, y holding) int { return cmp.Or(cmp.Compare(x.bytes, y.bytes), cmp.Compare(x.key, y.key)) })
		if a.held = append(others[i], a.held...); a.held.bytes() < a.need && full {
			s.grown[i] = grown[i]
			for _, h := range grown[i] {
				if saved := size.keys[h.key]; !saved.inSteps {
					a.need += saved.written
				}
			}
		}
		if lacks := a.need - a.held.bytes() - s.grown[i].bytes(); full && (lacks > 0 || size.refused) {
			return s, txnjson.Errorf("full", "the holders of arc %v have no room for all that the file needs: "+
				"add capacity, or first delete keys that the app can do without", size.loads[i].Arc)
		}
		held := a.held.bytes()
		for _, h := range others[i] {
			if found.others[h.key] != h.version { // another import may have traded it since it was measured
				held -= h.bytes
			}
		}
		for ; full && len(a.held) > 0 && held-a.held[0].bytes >= a.need; a.held = a.held[1:] {
			held, s.spare[a.held[0].key] = held-a.held[0].bytes, a.held[0].version
		}
	}
	return s, nil
}

// meltGrown turns keys into padding before the import's own writes can free their room for anyone.
func (m Import) meltGrown(ctx context.Context, r *reserve, grown []holdings) error {
	c := trading{m.Client, r}
	for arc, left := range grown {
		a := &r.arcs[arc]
		for len(left) > 0 && a.held.bytes() < a.need {
			held := a.held
			a.held = left
			err := c.melt(ctx, arc)
			if left = a.held; len(left) > 0 && r.pads[left[len(left)-1].key] {
				held, left = append(held, left[len(left)-1]), left[:len(left)-1]
			}
			if a.held = held; err != nil {
				return err
			}
		}
	}
	return nil
}

// written is the most that some ops add to each key, if it was absent.
func (f *footprint) written(ops []ringcohort.Op) map[string]int64 {
	contents := map[string]ringcohort.Result{}
	for _, op := range ops {
		switch r := contents[op.Key]; op.Kind {
		case ringcohort.OpPut:
			contents[op.Key] = ringcohort.Result{Kind: ringcohort.KindValue, Value: op.Value}
		case ringcohort.OpAdd:
			contents[op.Key] = r
		case ringcohort.OpAppend, ringcohort.OpInsert:
			contents[op.Key] = ringcohort.Result{Items: append(r.Items, ringcohort.Item{Value: op.Value})}
		}
	}
	bytes := map[string]int64{}
	for key, r := range contents {
		_, bytes[key] = client.Footprint(f.app.File, key, r)
	}
	return bytes
}

// shrunk notes what a trade has left of a key.
func (f *footprint) shrunk(key string, bytes int64) {
	if have, ok := f.live[key]; ok {
		have.bytes = bytes
		f.live[key] = have
	}
}
