package peer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/nap"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/ring"
)

const (
	monthFile      = "month.json"
	monthClockFile = "month-clock.json"
	// headerParts makes a twentieth stand for the kernel's headers, which the owner pays for too.
	headerParts = 20
	// leap is more than a clock is corrected by, in a machine that has been off for a while.
	leap = 14 * 24 * time.Hour
)

// meter keeps a running peer within its monthly traffic.
type meter struct {
	limit    uint64
	firstDay int

	mu    sync.Mutex
	month month
	// counted and copied are the peer's own totals at the last look.
	counted, copied uint64
	lookedAt        time.Time
	uptime          time.Duration
}

// openMeter gives nil if there is no limit.
func (h Home) openMeter(s *Settings) (*meter, error) {
	if s.MonthlyTraffic == nil {
		return nil, nil
	}
	saved, err := jsonfile.ReadOptional[month](h.path(monthFile))
	if err != nil {
		return nil, fmt.Errorf("%w; delete it to count this month's traffic from 0", err)
	}
	if apart, err := jsonfile.Read[month](h.path(monthClockFile)); err == nil && saved.Counted.IsZero() { // as version 0.5 kept them
		saved.Counted, saved.Last = apart.Counted, apart.Last
	}
	m := &meter{limit: *s.MonthlyTraffic, firstDay: cmp.Or(s.MonthStarts, 1), month: *saved, lookedAt: time.Now()}
	m.look(&node.Status{})
	return m, nil
}

func billed(status *node.Status) uint64 {
	bytes := status.SentBytes + status.ReceivedBytes
	return bytes + bytes/headerParts
}

func (m *meter) look(status *node.Status) month {
	m.mu.Lock()
	defer m.mu.Unlock()
	counted, copied := max(billed(status), m.counted), max(status.HandoffBytesIn+status.HandoffBytesOut, m.copied)
	s := stretch{length: time.Since(m.lookedAt), bytes: counted - m.counted, copies: copied - m.copied}
	for _, held := range status.Arcs {
		arc, _ := ring.ParseArc(held.Arc) // the node wrote it
		s.share, s.arcShare = s.share+arc.Share(), max(s.arcShare, arc.Share())
	}
	m.counted, m.copied, m.lookedAt = counted, copied, time.Now()
	if now := uptime(); m.uptime != 0 && m.lookedAt.Round(0).Sub(m.month.Counted) > now-m.uptime+leap {
		m.month.Counted = m.lookedAt // so that the count goes on
	}
	m.uptime = uptime()
	m.month.add(s, m.lookedAt, m.limit, m.firstDay)
	return m.month
}

// ceiling is nil for a nil meter.
func (m *meter) ceiling() *float64 {
	if m == nil {
		return nil
	}
	return new(m.month.Ceiling)
}

func (m *meter) report(status *node.Status) {
	m.mu.Lock()
	defer m.mu.Unlock()
	status.MonthBytes, status.MonthLimitBytes = m.month.Bytes+max(billed(status), m.counted)-m.counted, m.limit
	if m.month.Ceiling == 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("this peer offers nothing, since one arc would take it past %s a month: raise --monthly-traffic, or wait for a month that can afford one", humanize.Bytes(m.limit)))
	}
}

// startMeter counts until the peer closes. A crash loses at most one interval's bytes.
func (p *Peer) startMeter(log *slog.Logger) {
	ctx, stop := context.WithCancel(context.Background())
	var counting sync.WaitGroup
	counting.Go(func() {
		for ctx.Err() == nil {
			nap.Pause(ctx, link.KeepAlive)
			counted := p.meter.look(new(p.Status()))
			_ = p.call(func() { p.node.LimitReach(counted.Ceiling) }) // a peer that has failed offers nothing
			if err := jsonfile.Write(p.home.path(monthFile), counted, jsonfile.Public); err != nil {
				log.Warn("this month's traffic could not be saved", "why", err)
			}
		}
	})
	p.onClose(func() error {
		stop()
		counting.Wait()
		return nil
	})
}
