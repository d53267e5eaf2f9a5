package liars_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator hears of none of an app's large writes, and serves all else. Their client waits only the usual 5 s.
func TestACensorOfLargeWritesLosesItsRole(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ bytes, othersBytes int }{{100_000, 10}, {1 << 20, 10}, {20_000, 20_000}, {1 << 20, 20_000}} {
		t.Run(fmt.Sprintf("%d bytes beside %d", c.bytes, c.othersBytes), func(t *testing.T) {
			t.Parallel()
			const span = 90 * time.Second
			w := quietWorld(t, 1)
			censor, victim := w.Coordinator(0), w.NewApp("victim")
			require.NoError(t, victim.Put("small", "v"))
			w.Filter(func(_, to *sim.Host, m wire.Message) bool {
				submit, ok := m.(*wire.Submit)
				return !ok || to != censor.Host || !slices.ContainsFunc(submit.Entries, func(e wire.Entry) bool {
					return e.Signed.Grant.Card.App == victim.File.Grant.Card.App && e.Msgsize() > 16<<10
				})
			})
			repeatFor(w, 500*time.Millisecond, span, func() { w.writer.Go(putAll("", strings.Repeat("x", c.othersBytes), "other")) })

			began, saved := w.Elapsed(), false
			for !saved && w.Elapsed()-began < span {
				saved = victim.Put("large", strings.Repeat("x", c.bytes)) == nil
			}
			t.Log("after", w.Elapsed()-began)
			require.True(t, saved)
			require.NotEqual(t, censor, w.Coordinator(0))
		})
	}
}

func TestACoordinatorThatAnswersAnAppOnlyTooLateLosesItsRole(t *testing.T) {
	t.Parallel()
	answerOnlyTooLate(t, 10, sparesNone)
}

func TestACoordinatorThatAnswersLargeWritesOnlyTooLateLosesItsRole(t *testing.T) {
	t.Parallel()
	answerOnlyTooLate(t, 100_000, sparesNone)
}

// The last test's censor is caught by the small withdrawals that follow each write which timed out.
func TestACensorOfLargeWritesThatSparesWithdrawalsFalsifiesNothing(t *testing.T) {
	t.Parallel()
	w, _, victim := lateAnswerer(t, func(submit *wire.Submit) bool { return submit.Msgsize() < 100_000 })
	for i := range 6 {
		putTruthfully(t, w, victim, strings.Repeat("x", 100_000+i))
		require.True(t, putTruthfully(t, w, victim, "small"))
	}
}

// putTruthfully reports whether a write was saved, and checks that the key agrees with what its client was told.
func putTruthfully(t *testing.T, w *world, app *simring.App, value string) bool {
	failure := app.Put("k", value)
	got, err := w.Connect(app.File, sim.HostConfig{}).Get("k")
	require.NoError(t, err)
	if e := (*client.Error)(nil); !errors.As(failure, &e) || e.Code != client.CodeOutcomeUnknown {
		require.Equal(t, failure == nil, string(got.Value) == value, "told: %v", failure)
	}
	return failure == nil
}

func sparesNone(*wire.Submit) bool { return false }

func TestACoordinatorThatAnswersMostOfAnAppsWritesTooLateFalsifiesNothing(t *testing.T) {
	t.Parallel()
	saveOneWriteInFour(t)
}

func TestACoordinatorThatAnswersMostOfAnAppsWritesTooLateLosesItsRole(t *testing.T) {
	t.Parallel()
	require.False(t, saveOneWriteInFour(t), "it saved one write in four, and kept its role")
}

func saveOneWriteInFour(t *testing.T) (keptRole bool) {
	spared := false
	w, censor, victim := lateAnswerer(t, func(*wire.Submit) bool { return spared })
	for i, end := 0, w.Elapsed()+lateSpan-10*time.Second; w.Elapsed() < end && w.Coordinator(0) == censor; i++ {
		spared = i%4 == 0
		if saved := putTruthfully(t, w, victim, strings.Repeat("x", 1+i)); spared {
			require.True(t, saved, "a write that is spared is saved")
		}
	}
	return w.Coordinator(0) == censor
}

func answerOnlyTooLate(t *testing.T, valueBytes int, spares func(*wire.Submit) bool) {
	w, censor, victim := lateAnswerer(t, spares)
	for end := w.Elapsed() + lateSpan - 10*time.Second; victim.Put("k", strings.Repeat("x", valueBytes)) != nil; {
		require.Less(t, w.Elapsed(), end, "no write was saved")
	}
	require.NotEqual(t, censor, w.Coordinator(0))
}

const lateSpan = 2 * time.Minute

// lateAnswerer has a coordinator get each of an app's writes only once its client has given up, and answer that it came too late,
// unless it spares them. Another app keeps the arc busy, so that no write is overdue by then.
func lateAnswerer(t *testing.T, spares func(*wire.Submit) bool) (*world, *simring.Peer, *simring.App) {
	w := quietWorld(t, 1)
	censor, victim := w.Coordinator(0), w.NewApp("victim")
	require.NoError(t, victim.Put("k", "v"))
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		if !ok || to != censor.Host || spares(submit) {
			return true
		}
		left := time.Duration(-1)
		for _, e := range submit.Entries {
			for _, write := range e.Signed.Txns {
				if write.App == victim.File.Grant.Card.App {
					left = max(left, time.Duration(write.Deadline-wire.TimeOf(w.Now()))*time.Millisecond)
				}
			}
		}
		if left >= 0 && submit.Relayed {
			w.After(left+10*time.Millisecond, func() { w.Peer(from.ID()).Process().Send(censor.Addr(), m) })
		}
		return left < 0
	})
	repeatFor(w, 500*time.Millisecond, lateSpan, func() { w.writer.Go(putAll("", strings.Repeat("x", 10_000), "other")) })
	w.Run(2 * time.Second)
	return w, censor, victim
}

// The coordinator tells one app's client that it has no room, and takes only what voters relay.
func TestACoordinatorThatFeignsOverloadStopsNoWrite(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{10, 100_000} {
		w := quietWorld(t, 1)
		liar, victim := w.Coordinator(0), w.NewApp("victim")
		require.NoError(t, victim.Put("k", "v"))
		refuse := func(request wire.Hash) {
			from := host.Sender{Addr: liar.Addr(), Grant: &wire.Grant{Card: liar.Card}}
			victim.Process().After(50*time.Millisecond, func() {
				victim.Client.Receive(from, &wire.Refusal{Requests: []wire.Hash{request}, Reason: wire.ReasonOverloaded})
			})
		}
		victim.Intercept(func(to host.Addr, m wire.Message) wire.Message {
			if to.ID != liar.ID() {
				return m
			}
			switch m := m.(type) {
			case *wire.RequestToSend:
				refuse(m.Request)
			case *wire.Submit:
				refuse(m.Entries[0].Signed.Txns[0].Hash())
			default:
				return m
			}
			return nil
		})
		for i := range 20 {
			require.NoError(t, victim.Put(fmt.Sprint(i), strings.Repeat("x", bytes)), "write %d of %d bytes", i, bytes)
		}
	}
}

func TestACensorOfLargeWritesThatSparesWithdrawalsLosesItsRole(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R147", "no write was saved") {
		return
	}
	answerOnlyTooLate(t, 100_000, func(submit *wire.Submit) bool { return submit.Msgsize() < 100_000 })
}
