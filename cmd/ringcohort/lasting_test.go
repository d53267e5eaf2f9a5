package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
)

// What the stewards withdraw takes hold, and stays withdrawn.

func TestADismissalOutlastsTheStewardWhosePeersItNames(test *testing.T) {
	t := govern(test, 4)
	t.run("keygen steward --out bo")
	t.run("checkpoint --council steward,bo --threshold 1 --steward steward")
	t.run("sign checkpoint.json --steward bo --via %s", t.Peers[0].Addr)
	t.run("invite peer --steward bo --out hers")
	t.run("dismiss bo --steward steward")
	t.run("checkpoint --council steward --keep bo/register.json --steward steward")
	t.run("checkpoint --steward steward")

	s, err := steward.Open(filepath.Join(t.dir, "steward"))
	require.NoError(t, err)
	trust, err := s.Trust()
	require.NoError(t, err)
	hers, _ := readGrant(filepath.Join(t.dir, "hers"))
	require.NoError(t, trust.CheckCard(&hers.Card))
	require.True(t, trust.Dismissed(&hers.Card))
}

func TestAStewardWhoseAdmissionKeyIsRevokedStillPublishes(test *testing.T) {
	t := govern(test, 4)
	t.council(t.Ring)
	t.devices("phone")
	t.run("revoke bo --keep-existing --steward bo")
	t.run("sign checkpoint.json --steward steward")
	t.awaitCheckpoint(101)
	t.run("revoke phone.json --steward steward")
	t.run("sign checkpoint.json --steward bo")
	t.toldWhy("phone.json", "the device's card has been revoked")
}

func TestALeftoverFileRepeatsNoChangeOfCouncil(test *testing.T) {
	t := govern(test, 4)
	t.council(t.Ring)
	t.run("checkpoint --council steward,bo,cy --threshold 1 --steward steward")
	t.run("sign checkpoint.json --steward bo")
	t.run("checkpoint --council steward,bo,cy --threshold 2 --steward bo --out elsewhere.json")
	require.NotContains(t, t.run("checkpoint --steward steward"), "changes the council")
}

// Each half of the ring has other arcs, which confirm. The one whose voter is away may as well be serving behind a cut.
func TestARevocationSucceedsOnlyOnceEveryArcHasIt(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Peers: 24, Voters: 1, Depth: new(uint8(3))})
	t := governed{terminal{test, ring.Dir}, ring}
	t.council(ring)
	t.devices("phone")
	away, seats := 0, make([]node.ArcStatus, 9)
	for i, p := range t.Running {
		if arcs := p.Status().Arcs; len(arcs) > 0 && len(arcs) < len(seats) {
			away, seats = i, arcs
		}
	}
	require.NoError(t, t.Stop(away))
	quick := " --timeout 4s --via " + t.Peers[(away+1)%len(t.Peers)].Addr

	for _, by := range [][2]string{{"steward", "bo"}, {"bo", "cy"}} {
		t.run("revoke phone.json --steward %s%s", by[0], quick)
		t.refused("sign checkpoint.json --steward "+by[1]+quick, seats[0].Arc)
	}
	t.refused("publish --steward steward"+quick, seats[0].Arc)
	t.run("quota app.json 1GB --steward steward%s", quick)
	t.run("sign checkpoint.json --steward bo%s", quick)

	require.NoError(t, t.Restart(away))
	t.run("publish --steward steward --timeout 60s")
	require.EqualValues(t, 103, t.Running[away].Status().Checkpoint)
}

func TestAnotherStewardLiftsNoQuotaUnasked(test *testing.T) {
	t := govern(test, 4)
	t.council(t.Ring)
	t.run("keygen app --out club.json")
	t.run("admit club.request.json --steward bo --quota 3MB")
	t.refused("admit club.request.json --steward cy", "give --quota")
	t.run("admit club.request.json --steward cy --quota 1MB")
	t.refused("admit club.request.json --steward bo", "give --quota") // her register is out of date
}

func TestPhonesConfirmARevocationWhileAPublicVoterIsAway(test *testing.T) {
	test.Parallel()
	t, port := terminal{test, test.TempDir()}, freePorts(2)
	t.run("keygen steward --out steward")
	for i := range 2 {
		t.run("invite peer --steward steward --out p%d --advertise 127.0.0.1:%d", i, port+i)
	}
	t.run("invite peer --steward steward --out p2")
	t.run("invite peer --steward steward --out p3")
	t.run("init p0 p1 p2 p3 --steward steward --out charter.json")
	for i := 1; i < 4; i++ {
		t.run("found --home p%d --charter charter.json", i)
		t.start(fmt.Sprintf("peer --home p%d --no-port-mapping", i), "peer started")
	}
	t.run("invite app club --steward steward --out app.json")
	t.run("put k v --app app.json --timeout 60s")
	t.run("revoke app.json --steward steward --timeout 30s")
}

// Four of seven have not heard, and two of those are not revoked.
func TestRevokedVotersDoNotCountAsConfirming(test *testing.T) {
	t := govern(test, 7)
	t.devices("phone")
	t.only(0, 1, 2)
	t.refused("revoke --accept-outage --steward steward --timeout 2s phone.json"+t.homes(3, 4), "may still obey the key")
}

func TestARevocationFailsWhileARevokedSuperMajorityHasNotHeard(test *testing.T) {
	t := govern(test, 4)
	t.devices("phone")
	t.only(0)
	t.refused("revoke --accept-outage --steward steward --timeout 2s phone.json"+t.homes(1, 2, 3), "may still obey the key")
}
