package steward

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/lab/variant"
)

// One arc answers, and the next never does. No errand is sent anywhere.
func TestASurveyGivesUpOnASilentArc(t *testing.T) {
	r, err := MakeRing(Plan{Dir: filepath.Join(t.TempDir(), "ring"), Addrs: []string{"127.0.0.1:1", "", "", ""}})
	require.NoError(t, err)
	v, err := r.Steward.visit(Access{})
	require.NoError(t, err)
	defer v.loop.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	s := v.surveyor(surveyPlan{patience: 10 * time.Millisecond})
	for answered := false; !answered && ctx.Err() == nil; { // a busy machine may miss so short a patience
		_, err := s.patiently(ctx, func(done func(courier.Delivery)) *courier.Errand {
			done(courier.Delivery{})
			return &courier.Errand{}
		})
		answered = err == nil
	}
	_, err = s.patiently(ctx, func(func(courier.Delivery)) *courier.Errand { return &courier.Errand{} })
	require.ErrorIs(t, err, context.Canceled, "only the test's own deadline ended the wait")
}

// A test cannot set the clock. So the survey is built with a time.Since whose wall clock has just been set back an hour.
func TestAClockThatIsSetBackLengthensNoSurvey(t *testing.T) {
	t.Parallel()
	const since = `func(then time.Time) time.Duration {
		if hasMonotonic := then != then.Round(0); hasMonotonic {
			return time.Since(then)
		}
		return time.Since(then) - time.Hour
	}(`
	program := variant.BuildTests(t, "../steward", ".", variant.Edit{File: "surveyor.go", Old: "time.Since(", New: since})
	output, err := exec.CommandContext(t.Context(), program, "-test.v", "-test.run=^TestASurveyGivesUpOnASilentArc$").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS")
}
