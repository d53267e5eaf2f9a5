package steward_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/steward"
)

func TestAnInterruptedRecoveryCanBeFinishedOnceTheArcServesAgain(t *testing.T) {
	t.Parallel()
	r := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	s, ctx, access := r.Steward, t.Context(), steward.Access{Patience: 3 * time.Second}
	db, err := ringcohort.Open(filepath.Join(r.Dir, "app.json"), ringcohort.Timeout(30*time.Second))
	require.NoError(t, err)
	defer db.Close()
	order := func() *steward.Order {
		order, err := s.DraftOrder(ctx, access, ring.Arc{})
		require.NoError(t, err)
		_, err = s.SignOrder(order)
		require.NoError(t, err)
		return order
	}
	halted := func() bool { return strings.Contains(fmt.Sprint(r.Running[0].Status().Warnings), "halted") }
	_, err = db.Put(ctx, "k", []byte("v"))
	require.NoError(t, errors.Join(err, r.Stop(1), r.Stop(2), r.Stop(3)))
	require.NoError(t, s.HaltWhoeverAnswers(ctx, access, order()))
	require.True(t, halted())

	require.NoError(t, errors.Join(r.Restart(1), r.Restart(2), r.Restart(3)))
	_, err = db.Put(ctx, "k", []byte("w"))
	require.NoError(t, err)
	draft, err := s.DraftRevival(ctx, access, order(), false)
	require.NoError(t, err)
	plan, err := s.Weigh(draft, draft.Revival)
	require.NoError(t, err)
	require.Equal(t, 4, plan.Survivors)
	_, err = s.SignCheckpoint(draft)
	require.NoError(t, err)
	_, err = s.Publish(ctx, access)
	require.NoError(t, err)
	got, err := db.Get(ctx, "k")
	require.NoError(t, err)
	require.Equal(t, "w", string(got.Value))
	require.Eventually(t, func() bool { return !halted() }, time.Minute, 50*time.Millisecond)
}
