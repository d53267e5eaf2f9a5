package ringcohort_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// One app has 4,000 member records of 16 kB. A read-only device of another app, which has no keys at
// all, asks for the first page of a scan 100 times a second, for 20 s.
func TestBugT6ScansOfAnEmptyAppDoNotStopAnotherApp(t *testing.T) {
	if openbug.MayFail(t, "T6") {
		return
	}
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	club := open(t, ring.AppFile)
	var loaders errgroup.Group
	loaders.SetLimit(16)
	for i := range 4000 {
		loaders.Go(func() error {
			record := make([]byte, 16_000)
			rand.Read(record)
			_, err := club.Put(t.Context(), fmt.Sprint("member/", i), record)
			return err
		})
	}
	require.NoError(t, loaders.Wait())
	time.Sleep(2 * time.Second)

	empty, err := ring.Steward.InviteApp(rand.Reader, "empty", 0)
	require.NoError(t, err)
	empty.Peers = ring.App.Peers
	file, err := empty.Device(identity.Ed25519, nil, true, time.Time{})
	require.NoError(t, err)
	kiosk, err := ringcohort.Connect(&file)
	require.NoError(t, err)
	began := time.Now()
	page, err := kiosk.Scan(t.Context(), "", 1)
	require.NoError(t, err)
	require.Empty(t, page.Entries)
	t.Logf("one empty page took %v", time.Since(began))

	var calls sync.WaitGroup
	var tried, failed atomic.Int64
	tick := time.Tick(10 * time.Millisecond)
	for i := range 2000 {
		<-tick
		calls.Go(func() { _, _ = kiosk.Scan(t.Context(), "", 1) })
		if i%50 == 0 {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), ringcohort.DefaultTimeout)
				defer cancel()
				if _, err := club.Add(ctx, "visits", 1); err != nil {
					failed.Add(1)
				}
				tried.Add(1)
			})
		}
	}
	calls.Wait()
	require.NoError(t, kiosk.Close())
	t.Logf("%d of the other app's %d writes failed", failed.Load(), tried.Load())
	require.Zero(t, failed.Load())
}
