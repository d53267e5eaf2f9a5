package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/atlas"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/ring"
)

const markup = `<img src=x onerror="document.title='run'">`

// largeRing makes up 40,000 peers in 4,096 arcs. A stretch of it is cut off, and its edges are thin.
type largeRing struct {
	store
	peers []ring.Position
	asked atomic.Int64
}

func newLargeRing() *largeRing {
	l := new(largeRing)
	for i := range 40000 {
		l.peers = append(l.peers, ring.PositionOf(fmt.Append(nil, i)))
	}
	slices.Sort(l.peers)
	return l
}

func (l *largeRing) Locate(_ context.Context, key string) (ringcohort.Location, error) {
	return ringcohort.Location{Position: ring.PositionOf([]byte(key)).String()}, nil
}

func (l *largeRing) Inspect(_ context.Context, position uint64) (ringcohort.Inspection, error) {
	l.asked.Add(1)
	arc := ring.ArcAt(ring.Position(position), 12)
	n := int(arc.Start >> 52)
	found := ringcohort.Inspection{Arc: arc.String(), Need: 13, Current: true, Bytes: 1e9}
	centre, _ := slices.BinarySearch(l.peers, arc.Centre())
	for seat := range 26 {
		i := (centre + len(l.peers) + seat - 13) % len(l.peers)
		holder := ringcohort.Holder{ID: l.peers[i].String(), Position: l.peers[i].String(), Public: true, Addr: markup, Down: i/400 == 30 && i%3 == 0}
		if seat < 19 {
			found.Voters = append(found.Voters, holder)
		} else {
			found.Standbys = append(found.Standbys, holder)
		}
	}
	found.Load = ringcohort.Load{WritesPerS: float64(20 + n%7), ReadsPerS: 100, WaitP50Ms: 230, WaitP99Ms: float64(400 + n%50), QueueMs: 30, RoundsMs: 200, SyncMs: 5}
	switch n {
	case 1000:
		found.Load.WritesPerS = 390
	case 2000:
		found.Load.WaitP99Ms, found.Load.SyncMs = 1500, 250
	}
	if n%20 == 0 {
		found.Copying = []string{"a newcomer"}
	}
	if n/10 != 300 {
		found.Reporter, found.Coordinator = found.Voters[0].ID, found.Voters[0].ID
	}
	return found, nil
}

func (c caller) overview() (view atlas.Overview) {
	body, _ := c.expect(200, "GET", "/v1/ring", "")
	require.NoError(c.t, json.Unmarshal([]byte(body), &view))
	return view
}

func serveLarge(t *testing.T) caller {
	g := newGateway(newLargeRing(), "secret")
	g.atlas.Gap = time.Microsecond
	server := httptest.NewServer(g)
	t.Cleanup(server.Close)
	return caller{t, server}
}

func TestACrawlAsksEachArcOnce(t *testing.T) {
	large := newLargeRing()
	a := atlas.New(large)
	a.Gap = time.Microsecond
	a.Round(t.Context())
	for range 3 {
		view := a.Last()
		require.Len(t, view.Arcs, 4096)
		require.InDelta(t, 39950, view.Peers, 50, "only the silent stretch's peers are unseen")
		encoded, err := json.Marshal(view)
		require.NoError(t, err)
		require.Less(t, len(encoded), 600<<10)
	}
	require.EqualValues(t, 4096, large.asked.Load())
}

func TestThePageAloneNeedsNoToken(t *testing.T) {
	c := serve(t, nil)
	for _, path := range []string{"/v1/ring", "/v1/arcs/0000000000000000", "/v1/locate/k", "/page/status.js", "/status/"} {
		c.expect(401, "GET", path, "", "Authorization", "")
	}
	c.expect(200, "GET", "/status", "", "Authorization", "")
	c.expect(400, "GET", "/v1/arcs/12", "")
}

func TestTheOverviewFollowsARealRingDown(t *testing.T) {
	t.Parallel()
	running := peertest.Start(t, peertest.Config{})
	client, err := ringcohort.Open(running.AppFile)
	require.NoError(t, err)
	defer client.Close()
	c := serve(t, client)
	await := func(state string, down int) {
		require.Eventually(t, func() bool {
			view := c.overview()
			return len(view.Arcs) == 2 && view.Arcs[0].State == state && view.Arcs[1].State == state && view.PeersDown == down
		}, time.Minute, 100*time.Millisecond, state)
	}
	await("healthy", 0)
	require.Equal(t, 4, c.overview().Peers)
	require.NoError(t, running.Stop(0))
	await("at_risk", 1)
	require.NoError(t, running.Stop(1))
	await("out", 2)
	require.NoError(t, running.Stop(2))
	require.NoError(t, running.Stop(3))
	await("silent", 0)
}

// Set RINGCOHORT_SCREENSHOTS to a directory to see the page.
func TestALargeRingInABrowser(t *testing.T) {
	t.Parallel()
	c, ctx := serveLarge(t), browser(t)
	require.NoError(t, chromedp.Do(ctx,
		chromedp.Navigate(c.server.URL+"/status#token=wrong"), shows("problem", "token"),
		chromedp.SendKeys("#token", "secret\r"),
		shows("summary", "4,096 arcs"), shows("risks", "no holder answers"), shows("risks", "voters up, 13 needed"),
		shows("copies", "1 GB to 1 peer"), shows("copies", "and 105 more"),
		shows("busiest", "390 writes and 100 reads a second; load"), shows("slowest", "or 1,500 at p99; slow disk"),
		chromedp.Click("#slowest button"), shows("load", "and 250 for a sync"),
		chromedp.Click("#copies button"), shows("title", "Arc 000000000000*"), shows("members", "joining"),
		chromedp.SendKeys("#key", "<b>a/b?</b>\r"), shows("title", "<b>a/b?</b>"),
		shows("title", ring.ArcAt(ring.PositionOf([]byte("<b>a/b?</b>")), 12).String()),
		shows("members", "coordinator"), shows("members", markup),
	))
	facts, err := chromedp.Run(ctx, chromedp.Evaluate[[]any]("[location.href, document.title, document.images.length]"))
	require.NoError(t, err)
	require.Equal(t, []any{c.server.URL + "/status", "Ringcohort status", 0.0}, facts)
	// RINGCOHORT_SCREENSHOTS saves pictures of the page; the gain was not measured. It is off because a test should leave no
	// files. Turn it on to renew the manual's pictures. No journal entry covers it.
	if dir := os.Getenv("RINGCOHORT_SCREENSHOTS"); dir != "" {
		picture, err := chromedp.Run(ctx, chromedp.CaptureScreenshot())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, "large-ring.png"), picture, 0o600))
	}
}
