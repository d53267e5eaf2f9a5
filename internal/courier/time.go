package courier

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// ShownTime is a time that a cohort has certified, and some peer has shown. A liar may show an old one,
// so it is only a lower bound. It shows no era.
type ShownTime struct {
	// Time is 0 if there is none. At is the host's Elapsed when it came.
	Time wire.Time
	At   time.Duration
}

// ShownTime is that of the newest cohort known at a position.
func (c *Courier) ShownTime(at ring.Position) ShownTime {
	if cohort := c.directory.At(at); cohort != nil {
		r := c.routeTo(cohort)
		r.checkOffered()
		return r.shown
	}
	return ShownTime{}
}

// offered is a certificate that has not been checked, since a client that only reads never needs it.
type offered struct {
	cert *wire.Cert
	at   time.Duration
}

func (r *route) takeTime(m *wire.Located) {
	if r.courier.client && m.Time != nil && m.Time.Vote.RunTime() > r.shown.Time && m.Time.Msgsize() <= maxKeptBytes>>3 {
		r.offered = append(r.offered[max(len(r.offered)+1-paths, 0):], offered{wire.Own(m.Time, m.Msgsize()), r.courier.host.Elapsed()})
	}
}

// checkOffered begins with the latest, so that one check usually does.
func (r *route) checkOffered() {
	slices.SortStableFunc(r.offered, func(a, b offered) int { return cmp.Compare(b.cert.Vote.RunTime(), a.cert.Vote.RunTime()) })
	for _, o := range r.offered {
		r.takeShown(o.cert, o.at)
	}
	r.offered = nil
}

func (r *route) takeShown(cert *wire.Cert, at time.Duration) {
	if cert.Vote.RunTime() > r.shown.Time && r.cohort.CheckCert(r.courier.trust, cert) == nil {
		r.shown.Time, r.shown.At = cert.Vote.RunTime(), at
	}
}
