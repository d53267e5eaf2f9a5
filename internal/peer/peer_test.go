package peer_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
)

// lonelyHome is the founded home of a ring's only public peer, whose port is left to the system.
func lonelyHome(t *testing.T, dir string) (peer.Home, *steward.Ring) {
	ring, err := steward.MakeRing(steward.Plan{Dir: dir, Addrs: []string{"127.0.0.1:0"}})
	require.NoError(t, err)
	return peer.Home(ring.Peers[0].Home), ring
}

func start(t *testing.T, home peer.Home, options peer.Options) *peer.Peer {
	options.Home = string(home)
	p, err := peer.Start(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, p.Close()) })
	return p
}

func TestAWipedHomeIsNeverFoundedAgain(t *testing.T) {
	home, ring := lonelyHome(t, t.TempDir())
	require.ErrorContains(t, home.Found(ring.Founding, nil), "already been founded")
	require.NoError(t, os.RemoveAll(filepath.Join(string(home), "data")))
	require.ErrorContains(t, home.Found(ring.Founding, nil), "already been founded")
	require.Empty(t, start(t, home, peer.Options{}).Status().Arcs)
}

func TestAHomeRunsOnePeerAndRemembersItsFlags(t *testing.T) {
	home, _ := lonelyHome(t, filepath.Join(t.TempDir(), strings.Repeat("long", 50)))
	first := start(t, home, peer.Options{Capacity: 5e8, DialOutOnly: true})
	_, err := peer.Start(peer.Options{Home: string(home)})
	require.ErrorContains(t, err, "already running")
	status, err := home.SetCapacity(t.Context(), 7e8)
	require.NoError(t, err)
	require.EqualValues(t, 7e8, status.Capacity)
	require.NoError(t, first.Close())
	_, err = home.Status(t.Context())
	require.ErrorContains(t, err, "no peer is running")

	second := start(t, home, peer.Options{})
	require.EqualValues(t, 7e8, second.Status().Capacity)
	require.Empty(t, second.Addr())
}

func TestBadFlagsAreRefusedAndNotRemembered(t *testing.T) {
	home, _ := lonelyHome(t, t.TempDir())
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer busy.Close()
	for want, options := range map[string]peer.Options{
		"cannot listen":        {Listen: busy.Addr().String()},
		"cannot serve metrics": {Metrics: busy.Addr().String()},
		"write it as":          {Join: []string{"nowhere"}},
		"cannot dial":          {Advertise: "0.0.0.0:7400"},
		"cannot go with":       {DialOutOnly: true, Listen: "127.0.0.1:0"},
	} {
		options.Home = string(home)
		_, err := peer.Start(options)
		require.ErrorContains(t, err, want)
	}
	start(t, home, peer.Options{})
}

func TestControlNeedsItsTokenAndSecretsArePrivate(t *testing.T) {
	home, _ := lonelyHome(t, t.TempDir())
	p := start(t, home, peer.Options{})
	for _, name := range []string{"key.json", "control.json"} {
		info, err := os.Stat(filepath.Join(string(home), name))
		require.NoError(t, err)
		require.Equal(t, jsonfile.Secret, info.Mode().Perm())
	}
	control, err := jsonfile.Read[map[string]string](filepath.Join(string(home), "control.json"))
	require.NoError(t, err)
	response, err := http.Post("http://"+(*control)["addr"], "", strings.NewReader(`{"verb": "leave"}`))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
	require.False(t, p.Status().Leaving)
}

func TestHealthFollowsTheSuperMajority(t *testing.T) {
	addr := fmt.Sprint("127.0.0.1:", peertest.FreePorts(1))
	ring := peertest.Start(t, peertest.Config{Tune: func(i int, options *peer.Options) {
		if i == 0 {
			options.Metrics = addr
		}
	}})
	get := func(path string) string {
		response, err := http.Get("http://" + addr + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(body)
	}
	require.Eventually(t, func() bool { return get("/healthz") == "ok\n" }, time.Minute, 20*time.Millisecond)
	require.Contains(t, get("/metrics"), `ringcohort_arc_height{arc="0*"`)
	for i := 1; i < 4; i++ {
		require.NoError(t, ring.Stop(i))
	}
	require.NoError(t, ring.Restart(0))
	require.NotEqual(t, "ok\n", get("/healthz"))
	for i := 1; i < 4; i++ {
		require.NoError(t, ring.Restart(i))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, steward.AwaitArcs(ctx, ring.App, nil))
}
