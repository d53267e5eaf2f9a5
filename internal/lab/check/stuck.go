package check

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// checkStuck requires the final read-back to get every key, which it cannot while an intent is in
// the way. A key is excused if its cohort, or that of a transaction's other key, is still broken.
func (w *world) checkStuck(h *history, p *Promise) {
	for _, k := range h.keys {
		first := slices.IndexFunc(k.facets, func(f *facet) bool { return f.Phase == record.Final })
		if k.readBack() {
			p.pass()
			continue
		}
		if first < 0 {
			if k.Spared {
				p.skip()
			} else {
				p.fail("%v was never read back", k)
			}
			continue
		}
		read := k.facets[len(k.facets)-1]
		broken := func(f *facet) bool { return w.broken(f.key, span{k.facets[first].Start, read.End}) }
		waits := func(f *facet) bool { return f.writes() && slices.ContainsFunc(f.facets, broken) }
		if !broken(read) && !slices.ContainsFunc(k.facets, waits) {
			p.fail("%v could not be read at the end: %s: %s", k, read.Outcome, read.Message)
		} else {
			p.skip()
		}
	}
}

func (w *world) broken(k *keyHistory, during span) bool {
	s := w.atlas.of(k.Position)
	return s != nil && !s.at(during.to).hasQuorum(func(peer int) bool {
		return w.timeline.absent(peer, int(k.App), during) || w.timeline.suspect[peer].touch(during)
	})
}
