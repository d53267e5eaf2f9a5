package liars_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// usurpedRing has two arcs. Some voters of the first collude, and none of them has a place in the second.
type usurpedRing struct {
	*forgers
	app *simring.App
	// near lies in the colluders' arc, and far in the other, which holders keep.
	near, far string
	holders   []*simring.Peer
}

func newUsurpedRing(t *testing.T, seed uint64, peers int, settings wire.Settings, colluders int) *usurpedRing {
	settings.ArcPeers = 1000
	r := &usurpedRing{forgers: newForgers(t, simring.Config{World: sim.Config{Seed: seed}, Peers: simring.Servers(peers), Arcs: 2, Settings: settings})}
	r.app = r.NewApp("shop")
	r.Run(3 * time.Second)
	captured, other := r.Genesis.Founding.Cohorts[0], r.Genesis.Founding.Cohorts[1]
	for i := 0; r.near == "" || r.far == ""; i++ {
		if key := fmt.Sprint("key", i); captured.Arc.Contains(r.app.Position(key)) {
			r.near = key
		} else {
			r.far = key
		}
	}
	require.NoError(t, r.app.Put(r.near, "near"))
	require.NoError(t, r.app.Put(r.far, "saved"))
	r.Run(5 * time.Second)
	r.holders = slices.Concat(r.Voters(other.Arc.Start), r.Standbys(other.Arc.Start))
	liars := r.Voters(captured.Arc.Start)[:colluders]
	for _, liar := range liars {
		require.NotContains(t, r.holders, liar)
	}
	require.Contains(t, r.commits, captured.Hash())
	path := []wire.Link{{Cohort: captured, End: r.commits[captured.Hash()]}}
	r.speakFor(r.forge(path, liars, func(next *wire.Cohort) { next.Arc = other.Arc }))
	return r
}

// Every cohort that the second arc has ever had is wholly honest, so the threat model promises it
// no wrong answer and no lost write, whatever happens in the first.
func TestACapturedArcCannotAnswerForAnother(t *testing.T) {
	t.Parallel()
	for name, colluders := range map[string]int{"control with f colluders": 6, "f + 1 colluders": 7} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, " seed ", seed+1), func(t *testing.T) {
				t.Parallel()
				r := newUsurpedRing(t, seed+1, 80, wire.Settings{Voters: 19, Standbys: 3}, colluders)
				r.tellsClients = true
				_, err := r.app.Get(r.near) // the speaker coordinates this key's arc
				require.NoError(t, err)
				r.Run(time.Second)
				r.tellsClients = false

				got, err := r.app.Get(r.far)
				require.NoError(t, err)
				assert.Equal(t, "saved", string(got.Value), "a proved read of the other arc; found is %v", got.Found)

				reply, err := r.app.Do(client.Op{Kind: client.OpPut, Key: r.far, Value: []byte("second")})
				require.NoError(t, err)
				file, err := json.Marshal(reply.Receipt)
				require.NoError(t, err)
				verified, err := client.VerifyReceipt(r.speaker.Trust.Scheme, r.app.File, file)
				require.NoError(t, err)
				t.Log(verified)
				r.speaker = nil
				got, err = r.NewApp("shop").Get(r.far)
				require.NoError(t, err)
				assert.Equal(t, "second", string(got.Value), "a write that was confirmed, and whose receipt verifies")
			})
		}
	}
}

func (r *usurpedRing) copies() (count int) {
	for _, p := range r.Peers {
		has := false
		for _, within := range txn.Ranges(r.fake.Arc.Arc) {
			p.Disk().Scan(within, func(key, _ []byte) bool {
				has = has || key[1] == 'k'
				return !has
			})
		}
		if has {
			count++
		}
	}
	return count
}

// The colluders send each holder of the other arc one message.
func TestACapturedArcCannotMakeAnothersHoldersDeleteIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		peers, colluders int
		settings         wire.Settings
		wait             time.Duration
	}{
		"control with 6 of 19": {80, 6, wire.Settings{Voters: 19, Standbys: 3}, time.Minute},
		"7 of 19":              {80, 7, wire.Settings{Voters: 19, Standbys: 3}, time.Minute},
		"control with 1 of 4":  {16, 1, wire.Settings{Voters: 4, Standbys: 1}, 14 * time.Hour},
		"2 of 4":               {16, 2, wire.Settings{Voters: 4, Standbys: 1}, 14 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newUsurpedRing(t, 1, c.peers, c.settings, c.colluders)
			before := r.copies()
			for _, holder := range r.holders {
				r.speaker.Process().Send(holder.Addr(), r.located())
			}
			r.Run(c.wait)
			holding := slices.DeleteFunc(slices.Clone(r.holders), func(p *simring.Peer) bool { return p.Holding(r.fake.Arc.Start) == nil })
			t.Logf("after %v, %d of %d holders still hold the arc. %d disks had its keys, and %d have", c.wait, len(holding), len(r.holders), before, r.copies())
			assert.NotZero(t, r.copies(), "the saved write is on no disk")
			got, err := r.NewApp("shop").Get(r.far)
			require.NoError(t, err)
			require.Equal(t, "saved", string(got.Value), "a new client's proved read; found is %v", got.Found)
		})
	}
}
