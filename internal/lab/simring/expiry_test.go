package simring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func ringOfFour(t *testing.T, peers int, arcs uint) (*simring.Ring, *simring.App) {
	t.Helper()
	r, err := simring.New(simring.Config{Peers: simring.Servers(peers), Arcs: arcs, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	app := r.NewApp("club")
	app.Timeout = time.Minute
	return r, app
}

func exists(t *testing.T, app *simring.App, key string) bool {
	t.Helper()
	reply, err := app.Do(client.Op{Kind: client.OpGet, Key: key})
	require.NoError(t, err)
	return reply.Results[0].Found
}

func putFor(t *testing.T, app *simring.App, key string, ttl time.Duration) {
	t.Helper()
	_, err := app.Do(client.Op{Kind: client.OpPut, Key: key, Value: make([]byte, 10_000), TTL: ttl})
	require.NoError(t, err)
}

func stepClocks(r *simring.Ring, app *simring.App, by time.Duration) {
	for _, h := range append(simring.Hosts(r.Peers...), app.Host) {
		h.StepClock(by)
	}
}

func TestAnExpiredKeyNeverComesBack(t *testing.T) {
	t.Parallel()
	for name, upset := range map[string]func(*simring.Ring, *simring.App){
		"a restart": func(r *simring.Ring, _ *simring.App) {
			for _, p := range r.Peers {
				p.Restart()
			}
		},
		"a handoff": func(r *simring.Ring, _ *simring.App) {
			for _, leaver := range r.Voters(0) {
				leaver.Leave()
				require.True(t, r.Await(2*time.Minute, func() bool { return !leaver.Up() }))
			}
		},
		"clocks that are put back": func(r *simring.Ring, app *simring.App) { stepClocks(r, app, -3*time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			r, app := ringOfFour(t, 9, 1)
			putFor(t, app, "short", time.Second)
			putFor(t, app, "long", 10*time.Minute)
			r.Run(time.Second)
			require.False(t, exists(t, app, "short"))
			upset(r, app)
			require.False(t, exists(t, app, "short"))
			require.True(t, exists(t, app, "long"))
			r.Run(14 * time.Minute)
			require.Less(t, r.Arc(0).Bytes, uint64(5000), "it goes though nobody asks for it")
			require.False(t, exists(t, app, "long"))
		})
	}
}

func TestALockThatWasTakenInALeapOfTheClocksDoesNotLastAsLong(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	r, app := ringOfFour(t, 4, 1)
	stepClocks(r, app, year)
	putFor(t, app, "lock", time.Minute)
	stepClocks(r, app, -year)
	require.True(t, exists(t, app, "lock"))
	r.Run(time.Minute + time.Second)
	require.False(t, exists(t, app, "lock"))
}

func TestAnIdleArcMakesBlocksOnlyWhenSomethingLapses(t *testing.T) {
	t.Parallel()
	blocksIn := func(ttl time.Duration) uint64 {
		r, app := ringOfFour(t, 4, 1)
		putFor(t, app, "key", ttl)
		r.Run(time.Second)
		before := r.Arc(0).Height
		r.Run(2 * time.Hour)
		return r.Arc(0).Height - before
	}
	idle := blocksIn(0)
	require.Zero(t, idle)
	require.Equal(t, idle, blocksIn(3*time.Hour))
	require.Equal(t, idle+2, blocksIn(90*time.Minute))
}

// The first key expires before the second, in another arc, is made. No instant has both.
func TestAReadAcrossArcsSeesAnExpiryAtOneInstant(t *testing.T) {
	t.Parallel()
	r, app := ringOfFour(t, 12, 2)
	reader := r.NewApp("club")
	var keys [2]string
	for i := 0; keys[0] == "" || keys[1] == ""; i++ {
		keys[app.Position(fmt.Sprint("lease", i))>>63] = fmt.Sprint("lease", i)
	}
	var reads []*simring.Call
	for i := range 300 {
		r.After(time.Duration(i)*37*time.Millisecond, func() {
			reads = append(reads, reader.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: keys[0]}, {Kind: client.OpGet, Key: keys[1]}}}))
		})
	}
	for turn := 0; len(reads) < 300; turn++ {
		putFor(t, app, keys[turn%2], time.Duration(100+turn*40)*time.Millisecond)
		for exists(t, app, keys[turn%2]) {
			r.Run(time.Millisecond)
		}
	}
	seen := map[[2]bool]int{}
	for _, read := range reads {
		reply, err := read.Wait()
		require.NoError(t, err)
		seen[[2]bool{reply.Results[0].Found, reply.Results[1].Found}]++
	}
	require.Zero(t, seen[[2]bool{true, true}])
	require.Len(t, seen, 3)
}

func TestKeysExpireOnTimeThroughSplits(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 4}})
	require.NoError(t, err)
	app := r.NewApp("club")
	app.Timeout = time.Minute
	type life struct{ least, most time.Duration }
	var lives []life
	for i := range 60 {
		ttl, began := time.Duration(i+1)*20*time.Second, r.Elapsed()
		putFor(t, app, fmt.Sprint(i), ttl)
		lives = append(lives, life{began + ttl, r.Elapsed() + ttl})
	}
	for range 16 {
		r.Join(simring.PeerConfig{})
	}
	var splitAt time.Duration
	for end := lives[len(lives)-1].most + time.Minute; r.Elapsed() < end; r.Run(5 * time.Second) {
		for i := 0; i < len(lives); i += 2 { // the others are left to the reapers
			if asked := r.Elapsed(); exists(t, app, fmt.Sprint(i)) {
				require.Less(t, asked, lives[i].most)
			} else {
				require.Greater(t, r.Elapsed(), lives[i].least)
			}
		}
		if r.Arc(0).Arc == "*" {
			splitAt = r.Elapsed()
		}
	}
	require.Less(t, splitAt, lives[40].least)
	for i := range lives {
		at := app.Position(fmt.Sprint(i))
		arc, err := ring.ParseArc(r.Arc(at).Arc)
		require.NoError(t, err)
		require.False(t, txn.HasExpiries(r.Coordinator(at).Disk().Memory, arc))
	}
}
