package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// firstLockingRead reads two arcs' keys, which another client changes together all the time, until a read turns to locks.
// It gives that one's age when it did, and its whole wait.
func firstLockingRead(t *testing.T) (age, took time.Duration) {
	t.Helper()
	w, a, b := twoArcs(t)
	writer, locked := w.NewApp("shop"), false
	var write func()
	write = func() {
		writer.Go(addToBoth(a, b))
		w.After(230*time.Millisecond, write)
	}
	write()
	w.pass = func(from, _ *sim.Host, m wire.Message) bool {
		// A slow look may go as a transaction too, but within one arc that locks nothing.
		if submit, ok := m.(*wire.Submit); ok && from == w.app.Host && submit.Entries[0].Step == wire.StepVote && !locked &&
			len(txn.Positions(&submit.Entries[0].Signed.Txns[0])) > 1 {
			locked, age = true, time.Duration(wire.TimeOf(from.Process().Now())-submit.Entries[0].Signed.Txns[0].Birth())*time.Millisecond
		}
		return true
	}
	for i := 0; i < 30 && !locked; i++ {
		began := w.Elapsed()
		_, _ = w.app.Do(client.Op{Kind: client.OpGet, Key: a}, client.Op{Kind: client.OpGet, Key: b}) // a failure takes all of its time
		took = w.Elapsed() - began
	}
	require.True(t, locked, "set-up")
	return age, took
}

// HE1.
func TestAReadThatTurnsToLocksIsAsOldAsItsCall(t *testing.T) {
	t.Parallel()
	age, _ := firstLockingRead(t)
	require.Greater(t, age, time.Second)
}

func TestAFirstReadOfTwoBusyArcsLeavesMostOfItsTime(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "HE2", "the read's wait") {
		return
	}
	_, took := firstLockingRead(t)
	require.Less(t, took, 2*time.Second, "the read's wait")
}
