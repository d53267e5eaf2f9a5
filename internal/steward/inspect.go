package steward

import (
	"context"
	"time"

	"github.com/lanternfield/ringcohort/internal/atlas"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Watch is a steward's view of the whole ring. It changes nothing in her directory.
type Watch struct {
	*atlas.Atlas
	visit *visit
}

type inspector struct {
	*visit
	machine *client.Inspector
}

// Watch connects to the ring. With apps, its inspections also say what each app stores.
func (s *Steward) Watch(access Access, apps bool) (*Watch, error) {
	v, err := s.visit(access)
	if err != nil {
		return nil, err
	}
	v.takeBridges()
	source := inspector{visit: v}
	v.loop.Call(func() {
		source.machine = client.NewInspector(v.loop, v.trust, v.Courier)
		source.machine.Apps, v.also = apps, source.machine
	})
	w := &Watch{atlas.New(source), v}
	w.Prove = func(ctx context.Context, arc ring.Arc) bool { return v.commits(ctx, access.patience(), arc) }
	// Stewards are few and wait for the answer, where every gateway may have a viewer.
	w.Gap, w.Timeout = w.Gap/10, access.patience()
	return w, nil
}

// Inspect implements atlas.Source. Silence until the deadline is a finding.
func (i inspector) Inspect(ctx context.Context, position uint64) (client.Inspection, error) {
	deadline, _ := ctx.Deadline() // a crawl gives one
	found := make(chan client.Inspection, 1)
	i.loop.Post(func() {
		i.machine.Inspect(ring.Position(position), time.Until(deadline), func(f client.Inspection, _ error) { found <- f })
	})
	select {
	case f := <-found:
		return f, nil
	case <-ctx.Done():
		if time.Now().Before(deadline) {
			return client.Inspection{}, ctx.Err()
		}
		return <-found, nil
	}
}

// Survey asks every arc once. Its error is ErrNoRing if no peer has ever answered.
func (w *Watch) Survey(ctx context.Context) (*atlas.Overview, error) {
	if w.Round(ctx); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if !w.visit.heard.Load() {
		return w.Last(), w.visit.unanswered()
	}
	return w.Last(), nil
}

// Charter is the newest checkpoint that the ring has shown.
func (w *Watch) Charter() *wire.Charter { return w.visit.trust.Charter() }

// QuotaOf is as in identity.Trust, by that checkpoint.
func (w *Watch) QuotaOf(app wire.ID) uint64 { return w.visit.trust.QuotaOf(app) }

// Close ends the visit. No survey may be under way.
func (w *Watch) Close() { w.visit.loop.Close() }
