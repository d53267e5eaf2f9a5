package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
)

// governed is a ring of one arc, and a terminal in its directory.
type governed struct {
	terminal
	*peertest.Ring
}

func govern(test *testing.T, peers int) governed { return startGoverned(test, peers, false) }

// governFromLastSeat is for a recovery from half of the voters or fewer, which must have the last seat.
func governFromLastSeat(test *testing.T, peers int) governed { return startGoverned(test, peers, true) }

func startGoverned(test *testing.T, peers int, lastSeatFirst bool) governed {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Peers: peers, Voters: uint8(peers), Depth: new(uint8(0)), LastSeatFirst: lastSeatFirst})
	return governed{terminal{test, ring.Dir}, ring}
}

func (t governed) awaitCheckpoint(serial uint64) {
	t.Helper()
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(t.Running, func(p *peer.Peer) bool { return p != nil && p.Status().Checkpoint < serial })
	}, time.Minute, 20*time.Millisecond)
}

func (t governed) writes(app string) { t.Helper(); t.run("put k v --timeout 30s --app %s", app) }

func (t governed) shutOut(app string) {
	t.Helper()
	t.refused("put k v --timeout 1s --app "+app, "ringcohort:")
}

// toldWhy expects a final refusal. A busy machine may need several tries to make a link in time.
func (t governed) toldWhy(app, why string) {
	t.Helper()
	for _, line := range []string{"get k", "put k v", "list g"} {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			out, _ := t.command(line + " --timeout 1s --app " + app).CombinedOutput()
			assert.Contains(c, string(out), "denied: "+why)
		}, 20*time.Second, 10*time.Millisecond)
	}
}

func (t governed) devices(names ...string) {
	for _, name := range names {
		t.run("device --app app.json --out %s.json", name)
	}
}

func (t governed) copyDir(from, to string) {
	require.NoError(t, os.CopyFS(filepath.Join(t.dir, to), os.DirFS(filepath.Join(t.dir, from))))
}

func (t governed) atOnce(lines ...string) {
	var all errgroup.Group
	for _, line := range lines {
		all.Go(func() error {
			if out, err := t.command(line).CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %s", line, out)
			}
			return nil
		})
	}
	require.NoError(t, all.Wait())
}

func (t governed) homes(indices ...int) (homes string) {
	for _, i := range indices {
		homes += " " + t.Peers[i].Home
	}
	return homes
}

func TestAStaleDraftDoesNotUndoARevocation(test *testing.T) {
	t := govern(test, 4)
	t.council(t.Ring)
	t.devices("phone")
	t.run("checkpoint --steward steward --out routine.json")
	t.run("checkpoint --steward steward --out routine.json")
	t.run("revoke phone.json --steward bo --out revocation.json")
	t.run("sign revocation.json --steward cy")
	t.copyDir("bo", "bo-offline")
	t.refused("sign routine.json --steward bo", "does not follow checkpoint 101")

	// Signed without a network, it is completed and published all the same.
	t.refused(fmt.Sprint("sign routine.json --steward bo-offline --timeout 200ms --via 127.0.0.1:", freePorts(1)), "no peer confirmed")
	t.run("publish --steward bo-offline")
	t.awaitCheckpoint(102)
	t.shutOut("phone.json")
	t.run("checkpoint --steward steward")
	t.run("sign checkpoint.json --steward cy")
	t.awaitCheckpoint(103)
	t.shutOut("phone.json")
	t.writes("app.json")
}

func TestRevocationsThatOverlapAllHold(test *testing.T) {
	t := govern(test, 4)
	t.devices("a", "b", "c", "d", "e", "f", "g", "h")
	t.copyDir("steward", "copy")
	t.atOnce("revoke a.json --steward steward", "revoke b.json --steward steward", "revoke c.json --steward steward",
		"revoke d.json --steward copy", "invite app choir --steward steward --out choir.json")

	killed := t.command("revoke e.json --steward steward")
	require.NoError(t, killed.Start())
	require.Eventually(t, func() bool { return jsonfile.Exists(filepath.Join(t.dir, "steward", "lock")) }, time.Minute, time.Millisecond)
	require.NoError(t, killed.Process.Kill())
	_ = killed.Wait() // it may have finished first
	t.run("revoke e.json --steward steward")

	t.council(t.Ring)
	t.atOnce("revoke f.json --steward bo", "revoke g.json --steward bo")
	require.Contains(t, t.run("revoke h.json --steward bo"), "includes the unfinished one")
	t.refused("checkpoint --steward cy", "another steward's unfinished checkpoint")
	t.run("sign checkpoint.json --steward cy")
	draft, err := jsonfile.Read[steward.Draft](filepath.Join(t.dir, "checkpoint.json"))
	require.NoError(t, err)
	t.awaitCheckpoint(draft.Checkpoint.Charter.Serial)
	var devices errgroup.Group
	for _, name := range "abcdefgh" {
		devices.Go(func() error {
			if t.command(fmt.Sprintf("put k v --timeout 2s --app %c.json", name)).Run() == nil {
				return fmt.Errorf("device %c still writes", name)
			}
			return nil
		})
	}
	require.NoError(t, devices.Wait())
	t.writes("choir.json")
}

func TestALostStewardsKeyEndsAndHerCardsLiveOn(test *testing.T) {
	t := govern(test, 4)
	t.run("invite app shared --steward steward --out shared.json") // known from her drafts
	t.council(t.Ring)
	t.run("invite app used --steward steward --out used.json") // known to the peers
	t.writes("used.json")
	t.run("invite app shown --steward steward --out shown.json")
	t.run("invite app unknown --steward steward --out unknown.json")
	t.run("invite peer --steward steward --out phone")
	t.start("peer --home phone", "peer started")
	require.Eventually(t, func() bool { return t.status("phone").SizeEstimate > 0 }, time.Minute, 100*time.Millisecond)
	require.NoError(t, errors.Join(t.Stop(3), t.Restart(0), t.Restart(1), t.Restart(2))) // nobody has seen the fourth's card since
	t.copyDir("steward", "stolen")

	t.refused("revoke steward --steward bo", "would stop arc *")
	t.refused("revoke steward --steward bo", "--keep-existing")
	t.refused("revoke used.json --keep-existing --steward bo", "none of these is one")
	t.writes("app.json")
	t.run("revoke steward --keep-existing --keep shown.json --steward bo")
	shown := t.run("sign checkpoint.json --steward cy --show")
	require.Equal(t, 4, strings.Count(shown, "    app "), shown)
	t.refused("sign checkpoint.json --steward steward", "would void the card")
	t.run("sign checkpoint.json --steward cy")

	require.NoError(t, t.Restart(3))
	t.awaitCheckpoint(101)
	require.NoError(t, t.Stop(0))
	for _, app := range []string{"app.json", "shared.json", "used.json", "shown.json"} {
		t.writes(app)
	}
	t.shutOut("unknown.json")
	t.copyDir("stolen", "offline")
	t.refused("invite app late --steward stolen --out late.json", "has been revoked")
	offline, err := steward.Open(filepath.Join(t.dir, "offline"))
	require.NoError(t, err)
	late, err := offline.InviteApp(rand.Reader, "late", 0)
	require.NoError(t, err)
	require.NoError(t, late.Save(filepath.Join(t.dir, "late.json")))
	t.shutOut("late.json")
}

func TestWhoeverIsRevokedIsToldSo(test *testing.T) {
	t := govern(test, 4)
	t.devices("lost", "other")
	t.writes("lost.json")
	t.run("revoke lost.json --steward steward")
	t.awaitCheckpoint(1)
	t.toldWhy("lost.json", "the device's card has been revoked")
	t.writes("other.json")
	t.run("revoke app.json --steward steward")
	t.awaitCheckpoint(2)
	t.toldWhy("app.json", "the card has been revoked")
	t.toldWhy("other.json", "the card has been revoked")
}

func TestCardsThatOnlyADepartingStewardKnowsAreNotLostInSilence(test *testing.T) {
	t := govern(test, 4)
	t.council(t.Ring)
	t.run("invite app registered --steward steward --out registered.json")
	t.copyDir("steward", "sent")
	t.run("keygen app --out missed.json")
	t.run("admit missed.request.json --steward steward --quota 0")
	t.run("accept missed.card.json --app missed.json")

	require.Contains(t, t.run("checkpoint --council bo,cy --steward bo --keep sent/register.json"), "Any other card of hers stops working")
	require.Contains(t, t.run("sign checkpoint.json --steward cy"), "Any other card of hers stops working")
	t.awaitCheckpoint(200)
	t.writes("registered.json")
	t.toldWhy("missed.json", "the key of the steward who signed the card has been revoked")
	t.run("admit missed.request.json --steward bo --quota 0")
	t.run("accept missed.card.json --app missed.json")
	t.writes("missed.json")
}

func TestAStewardWhoLeavesTheCouncilAdmitsNobody(test *testing.T) {
	t := govern(test, 4)
	t.run("keygen steward --out bo")
	t.run("invite app idle --steward steward --out idle.json")
	t.copyDir("steward", "backup")
	require.Contains(t, t.run("checkpoint --council bo --steward steward"), "peers confirmed")
	t.run("sign checkpoint.json --steward bo --via %s", t.Peers[0].Addr)
	for _, dir := range []string{"steward", "backup"} {
		t.refused("invite peer --out late --steward "+dir, "no longer on the council")
	}
	t.writes("idle.json")
	t.refused("checkpoint --council bo,steward --steward bo", "have been revoked")
	t.refused("revoke bo --keep-existing --steward bo", "no steward able")
}

func TestVotersAreRevokedOnlyOnceTheirArcCanDoWithoutThem(test *testing.T) {
	t := govern(test, 7)
	t.writes("app.json")
	t.refused("revoke --steward steward"+t.homes(0, 1, 2), "would stop arc *")
	require.NoError(t, t.Stop(6))
	t.refused("revoke --steward steward"+t.homes(0, 1), "would stop arc *")
	require.NoError(t, t.Restart(6))
	require.Zero(t, t.Running[0].Status().Checkpoint)

	t.run("dismiss --steward steward%s", t.homes(0, 1, 2))
	require.Eventually(t, func() bool { return t.command("revoke --steward steward"+t.homes(0, 1, 2)).Run() == nil }, 2*time.Minute, time.Second)
	t.awaitCheckpoint(2)
	t.writes("app.json")
}

func TestTheLastSignatureLooksAtTheArcsAgain(test *testing.T) {
	t := govern(test, 4)
	t.council(t.Ring)
	t.run("revoke --steward bo%s", t.homes(0))
	require.NoError(t, t.Stop(3))
	t.refused("sign checkpoint.json --steward cy", "would stop arc *")
	t.refused(fmt.Sprint("sign checkpoint.json --steward cy --timeout 200ms --via 127.0.0.1:", freePorts(1)), "the ring does not answer")
	t.writes("app.json")
	require.NoError(t, t.Restart(3))
	t.run("sign checkpoint.json --steward cy")
	t.writes("app.json")
}

func TestRevokedVotersNeverServeBesideTheRecoveredArc(test *testing.T) {
	for name, away := range map[string]bool{"they are running": false, "they are away": true} {
		test.Run(name, func(test *testing.T) {
			t := governFromLastSeat(test, 7)
			t.writes("app.json")
			for i := 0; away && i < 5; i++ {
				require.NoError(t, t.Stop(i))
			}
			t.refused("revoke --steward steward"+t.homes(0, 1, 2, 3, 4), "would stop arc *")
			t.refused("revoke --accept-outage --steward steward"+t.homes(0, 1, 2, 3, 4), "may still obey the key")
			t.awaitCheckpoint(1)
			t.run("recover * --accept-loss --timeout 2s --steward steward")
			t.run("put k new --app app.json --timeout 30s --via %s", t.Peers[6].Addr)
			t.run("publish --steward steward")
			for i := range 5 {
				require.NoError(t, t.Restart(i))
			}
			t.awaitCheckpoint(1)
			require.NoError(t, errors.Join(t.Stop(5), t.Stop(6)))
			t.shutOut("app.json")
		})
	}
}
