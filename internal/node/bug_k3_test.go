package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// bugK3Ring saves "old", backs up the first so many holders (19 voters, then 7 standbys), and saves "saved".
func bugK3Ring(t *testing.T, restored int) (w *world, rest []*simring.Peer, restore func()) {
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(26), Arcs: 1, Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 64},
	})
	require.NoError(t, err)
	w = &world{Ring: r, t: t, app: r.NewApp("shop")}
	w.Run(3 * time.Second)
	w.put("k", "old")
	w.Run(3 * time.Second)
	all := slices.Concat(w.voters("k"), w.Standbys(w.app.Position("k")))
	var backups []*kv.Memory
	for _, p := range all[:restored] {
		backups = append(backups, p.Disk().Backup())
	}
	w.fill(10)
	w.put("k", "saved")
	w.expect("k", "saved")
	w.Run(5 * time.Second)
	return w, all[restored:], func() {
		killAll(all[:restored])
		for i, backup := range backups {
			all[i].Disk().Restore(backup)
		}
		restartAll(all[:restored])
		w.Run(2 * time.Second)
	}
}

func bugK3NeverOld(t *testing.T, app *simring.App) {
	if got, err := app.Get("k"); err == nil {
		require.Equal(t, "saved", string(got.Value))
	}
}

// The six other voters and all the standbys are up and answer, at a round trip of 400 ms.
func TestBugK3RestoredVotersWaitForFarOnesThatAreUp(t *testing.T) {
	if openbug.Fails(t, "K3") {
		return
	}
	w, rest, restore := bugK3Ring(t, 13)
	for _, p := range rest {
		p.SetLink(sim.Link{RTT: 400 * time.Millisecond})
	}
	restore()
	bugK3NeverOld(t, w.NewApp("shop"))
}

// Seven standbys are up and near, each with the certificate of the saved write.
func TestBugK3RestoredVotersHearTheStandbys(t *testing.T) {
	if openbug.Fails(t, "K3") {
		return
	}
	w, _, restore := bugK3Ring(t, 19)
	restore()
	bugK3NeverOld(t, w.NewApp("shop"))
}

// Every holder goes back, so only the client can tell: it has a receipt from a greater height.
func TestBugK3AClientRefusesAnAnswerBelowAHeightThatItHasSeen(t *testing.T) {
	if openbug.Fails(t, "K3") {
		return
	}
	w, _, restore := bugK3Ring(t, 26)
	restore()
	bugK3NeverOld(t, w.app)
}

// The others were paused, so nobody could tell at first. They return with certificates that conflict.
func TestBugK3ReturningHoldersEndARollbackOrSaySo(t *testing.T) {
	if openbug.Fails(t, "K3") {
		return
	}
	w, rest, restore := bugK3Ring(t, 13)
	for _, p := range rest {
		p.Freeze()
	}
	restore()
	w.put("other", "v")
	for _, p := range rest {
		p.Thaw()
	}
	w.Run(5 * time.Minute)
	if !slices.ContainsFunc(w.Peers, func(p *simring.Peer) bool { return len(p.Node.Status().Warnings) > 0 }) {
		bugK3NeverOld(t, w.NewApp("shop"))
	}
}
