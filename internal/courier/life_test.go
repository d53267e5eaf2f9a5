package courier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (w *world) blockAt(at ring.Position) wire.Cert {
	return w.At(at).Receipt(&wire.Submit{Entries: []wire.Entry{w.entry()}}).Cert
}

func TestOnlyARecentCertifiedBlockEndsAProbeEarly(t *testing.T) {
	for name, spoil := range map[string]func(w *world, cert *wire.Cert, since *wire.Time){
		"sound":       nil,
		"too old":     func(_ *world, cert *wire.Cert, since *wire.Time) { *since = cert.Vote.Commit.Time },
		"redated":     func(_ *world, cert *wire.Cert, _ *wire.Time) { cert.Vote.Commit.Time++ },
		"not asked":   func(_ *world, _ *wire.Cert, since *wire.Time) { *since = 0 },
		"another arc": func(w *world, cert *wire.Cert, _ *wire.Time) { *cert = w.blockAt(high) },
	} {
		t.Run(name, func(t *testing.T) {
			w := warmWorld(t)
			cert, lead := w.blockAt(low), w.At(low).Lead()
			since := cert.Vote.Commit.Time.Add(-time.Second)
			if spoil != nil {
				spoil(w, &cert, &since)
			}
			lead.Script = func(m wire.Message) bool {
				submit, is := m.(*wire.Submit)
				if is {
					require.Equal(t, since, submit.Since)
					lead.Say(&wire.Life{Cert: cert})
					lead.Script = nil
				}
				return is
			}
			probe := w.submit(low)
			probe.SettleFor(since)
			w.Run(5 * time.Second)
			require.Equal(t, 1, probe.calls)
			require.Equal(t, spoil == nil, probe.Shown)
			if spoil == nil {
				require.Equal(t, roundTrip, probe.took)
			} else {
				require.Len(t, probe.Receipt.Results, 1, "its retry was run")
			}
		})
	}
}
