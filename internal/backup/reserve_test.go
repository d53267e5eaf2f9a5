package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/snapshot"
)

// crowdedHolders have some room left, and refuse a write that grows any arc past it. Other apps take all that is
// freed, and all that is left once the app has lost a key.
type crowdedHolders struct {
	*ringcohort.Client
	mu    sync.Mutex
	room  int64
	loads []snapshot.Load
}

func withRoom(t *testing.T, db *ringcohort.Client, room int64) *crowdedHolders {
	loads, err := snapshot.Loads(t.Context(), db, nil, nil)
	require.NoError(t, err)
	return &crowdedHolders{Client: db, room: room, loads: loads}
}

func (h *crowdedHolders) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if !t.Writes() {
		return h.Client.Do(ctx, t)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	growth, err := h.growthOf(ctx, t.Ops)
	if err != nil {
		return ringcohort.Reply{}, err
	}
	byArc, room := map[int]int64{}, h.room
	if err := snapshot.Place(ctx, h.Client, h.loads, slices.Collect(maps.Keys(growth)), func(key string, arc int) { byArc[arc] += growth[key] }); err != nil {
		return ringcohort.Reply{}, err
	}
	for _, bytes := range byArc {
		if room -= max(bytes, 0); room < 0 {
			return ringcohort.Reply{}, errHoldersFull
		}
	}
	reply, err := h.Client.Do(ctx, t)
	if err == nil {
		h.room = room
		if slices.ContainsFunc(t.Ops, func(op ringcohort.Op) bool { return growth[op.Key] < 0 && !strings.HasPrefix(op.Key, paddingPrefix) }) {
			h.room = 0
		}
	}
	return reply, err
}

// growthOf plays ops on what their keys have.
func (h *crowdedHolders) growthOf(ctx context.Context, ops []ringcohort.Op) (map[string]int64, error) {
	var read ringcohort.Txn
	for _, op := range ops {
		read.Ops = append(read.Ops, ringcohort.Op{Kind: ringcohort.OpGet, Key: op.Key, Limit: 1})
	}
	reply, err := h.Client.Do(ctx, read)
	if err != nil {
		return nil, err
	}
	bytesOf := func(key string, r ringcohort.Result) (bytes int64) {
		if r.Found {
			_, bytes = client.Footprint(members.Behind(h.Client).File, key, r)
		}
		return bytes
	}
	now, growth := map[string]ringcohort.Result{}, map[string]int64{}
	for i, op := range ops {
		r, seen := now[op.Key]
		if !seen {
			if r = reply.Results[i]; r.More {
				if r, err = (present{h.Client}).Get(ctx, op.Key); err != nil {
					return nil, err
				}
			}
		}
		before := bytesOf(op.Key, r)
		switch op.Kind {
		case ringcohort.OpDelete:
			r = ringcohort.Result{}
		case ringcohort.OpPut:
			r = ringcohort.Result{Found: true, Kind: ringcohort.KindValue, Value: op.Value}
		case ringcohort.OpAdd:
			r.Found = true
		case ringcohort.OpAppend, ringcohort.OpInsert:
			r.Found, r.Items = true, append(r.Items, ringcohort.Item{Value: op.Value, ID: op.Item - 1})
		case ringcohort.OpTrim:
			r.Items = slices.DeleteFunc(r.Items, func(item ringcohort.Item) bool { return item.ID <= op.Item })
		}
		now[op.Key], growth[op.Key] = r, growth[op.Key]+bytesOf(op.Key, r)-before
	}
	return growth, nil
}

func valueLines(prefix string, count, bytes int) (lines string) {
	for i := range count {
		lines += valueLine(fmt.Sprintf("%s%04d", prefix, i), bytes)
	}
	return lines
}

func appHolding(t *testing.T, ring *peertest.Ring, quota uint64, file string) *ringcohort.Client {
	app, err := ring.Steward.InviteApp(rand.Reader, "app", quota)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	_, err = Import{Client: db, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
	require.NoError(t, err)
	return db
}

func TestARestoreAmongFullHoldersFinishesOrRemovesNothing(t *testing.T) {
	t.Parallel()
	one, two := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), peertest.Start(t, peertest.Config{Depth: new(uint8(1))})
	for name, c := range map[string]struct {
		ring          *peertest.Ring
		quota         uint64
		present, file string
		room          int64
		finishes      bool
	}{
		"a large key for small ones":       {two, 1e8, valueLines("junk", 30, 5000), valueLines("new", 200, 10), 0, true},
		"small keys for a large one":       {one, 1e8, valueLines("junk", 300, 10), valueLine("new", 30_000), 0, true},
		"a list that has run away":         {one, 1e8, listLine("log", 15, 100_000), listLine("log", 1, 10) + valueLines("new", 2, 600_000), 0, true},
		"values that have grown":           {one, 1e8, valueLines("z", 3, 9000), valueLine("a", 20_000) + valueLines("z", 3, 10), 0, true},
		"a quota that cannot hold both":    {one, 1e5, valueLine("junk", 90_000), valueLines("new", 4, 20_000), 0, true},
		"a long list, with room for it":    {one, 1e8, listLine("list", 2, 10), listLine("list", 250, 100), 60_000, true},
		"a long list, with room for half":  {one, 1e8, listLine("list", 2, 10), listLine("list", 250, 100), 25_000, false},
		"a file that outgrows the holders": {one, 1e8, valueLine("junk", 20_000) + valueLine("key", 10), valueLine("key", 50_000), 10_000, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := appHolding(t, c.ring, c.quota, c.present)
			_, err := Import{Client: withRoom(t, db, c.room), Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(c.file))
			want := c.file
			if c.finishes {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ringcohort.ErrFull)
				require.ErrorContains(t, err, "nothing was imported")
				want = c.present
			}
			require.True(t, want == exportRing(t, db), "the app has other keys")
		})
	}
}

func TestAccountsComeBackThoughOtherAppsTakeTheRoomThatTheyFree(t *testing.T) {
	t.Parallel()
	b := newTimeBank(t, 3)
	b.pay(t, 0, 1, 5)
	saved := b.text(t)
	b.pay(t, 1, 2, 7)
	later := b.text(t)
	_, err := Import{Client: withRoom(t, b.backups, 0), Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(saved))
	require.ErrorIs(t, err, ringcohort.ErrFull)
	require.Equal(t, later, b.text(t))
	_, err = Import{Client: withRoom(t, b.backups, 1e6), Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(saved))
	require.NoError(t, err)
	require.Equal(t, saved, b.text(t))

	_, err = Import{Client: b.backups, Progress: quiet}.Run(t.Context(), strings.NewReader(valueLines("junk", 100, 20_000)))
	require.NoError(t, err)
	b.pay(t, 1, 2, 7)
	_, err = Import{Client: withRoom(t, b.backups, 0), Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(saved))
	require.NoError(t, err, "junk has the room")
	require.Equal(t, saved, b.text(t))
}

func TestARestoreThatItsQuotaMakesDeleteFirstOutlastsHoldersThatFillMeanwhile(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FI2", "the import is partly done") {
		return
	}
	db := appHolding(t, peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), 1e5, valueLine("junk", 90_000))
	_, err := Import{Client: unwaited{withRoom(t, db, 1e6)}, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(valueLines("new", 4, 20_000)))
	require.NoError(t, err)
}

// unwaited does not name the holders in a refusal once they are full, which only spares the import's minute of waiting.
type unwaited struct{ *crowdedHolders }

func (u unwaited) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	reply, err := u.crowdedHolders.Do(ctx, t)
	if holdersRefused(err) {
		err = ringcohort.ErrFull
	}
	return reply, err
}

// stopping is holders at which an import is stopped, just before its second batch of a list.
type stopping struct {
	*crowdedHolders
	batches atomic.Int64
}

var errStopped = errors.New("stopped")

func (s *stopping) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if touches(t, ringcohort.OpAppend, "") && s.batches.Load() > 0 {
		return ringcohort.Reply{}, errStopped
	}
	reply, err := s.crowdedHolders.Do(ctx, t)
	if err == nil && touches(t, ringcohort.OpAppend, "") {
		s.batches.Add(1)
	}
	return reply, err
}

func TestAStoppedImportResumesAndLeavesNoPadding(t *testing.T) {
	t.Parallel()
	one, two := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}), peertest.Start(t, peertest.Config{Depth: new(uint8(1))})
	file := listLine("list", 110, 1000)
	for name, c := range map[string]struct {
		ring    *peertest.Ring
		quota   uint64
		present string
		room    int64
		mode    Import
	}{
		"replacing among full holders":    {one, 1e8, listLine("list", 150, 999), 0, Import{Replace: true}},
		"overwriting among full holders":  {one, 1e8, listLine("list", 150, 999), 0, Import{Overwrite: true}},
		"beside padding near the quota":   {one, 2e5, listLine("list", 2, 1) + valueLine(paddingPrefix+"killed", 150_000), 1e8, Import{Overwrite: true}},
		"into an empty app's whole quota": {two, 133_000, "", 1e8, Import{Replace: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db, m := appHolding(t, c.ring, c.quota, c.present), c.mode
			m.Client, m.Progress = &stopping{crowdedHolders: withRoom(t, db, c.room)}, quiet
			_, err := m.Run(t.Context(), strings.NewReader(file))
			require.ErrorIs(t, err, errStopped)
			m.Client = withRoom(t, db, c.room)
			_, err = m.Run(t.Context(), strings.NewReader(file))
			require.NoError(t, err)
			require.True(t, file == exportRing(t, db), "the app has other keys")
		})
	}
}
