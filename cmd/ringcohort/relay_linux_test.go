package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/node"
)

// The only public voter dies, and the public peer that is left has no room for the arc.
func TestHomesThatNobodyCanDialServeThroughARelay(test *testing.T) {
	if !sealedOff(test) {
		return
	}
	t := terminal{test, test.TempDir()}
	t.run("keygen steward --out steward")
	t.run("invite peer --steward steward --out voter --advertise 11.0.0.1:7400")
	for i := 1; i <= 3; i++ {
		t.run("invite peer --steward steward --out home%d", i)
	}
	t.run("init voter home1 home2 home3 --steward steward --out charter.json")
	t.run("found --home voter --charter charter.json")
	voter := t.command("peer --home voter")
	require.NoError(t, voter.Start())
	var homes []household
	for i := 1; i <= 3; i++ {
		t.run("found --home home%d --charter charter.json", i)
		homes = append(homes, newHousehold(t, i, onlyUPnP))
		homes[i-1].startPeer("--no-port-mapping")
	}
	t.run("invite app shop --steward steward --out app.json")
	value := strings.Repeat("v", 60_000)
	for i := range 20 {
		t.run("put key%d %s --app app.json --timeout 60s", i, value)
	}
	t.run("invite peer --steward steward --out relay --advertise 11.0.0.1:7401")
	t.run("invite peer --steward steward --out home4")
	t.start("peer --home relay --capacity 1MB", "peer started")
	require.Eventually(t, func() bool { return t.status("relay").Reachable.Public }, time.Minute, 100*time.Millisecond)
	for _, home := range homes {
		home.awaitStatus(fmt.Sprint("home", home.n), func(s node.Status) bool { return s.SizeEstimate >= 5 })
	}
	require.NoError(t, voter.Process.Kill())
	require.Error(t, voter.Wait())

	const afresh = "--app app.json --via 11.0.0.1:7401 --remember off --timeout 60s"
	t.run("put greeting hello %s", afresh)
	require.Contains(t, t.run("get key7 %s", afresh), value)
	home := newHousehold(t, 4, onlyUPnP)
	home.startPeer("--no-port-mapping --join 11.0.0.1:7401")
	home.awaitStatus("home4", func(s node.Status) bool { return len(s.Arcs) == 1 && !s.Arcs[0].Copying && s.Arcs[0].Bytes > 1e6 })
	require.Empty(t, t.status("relay").Arcs)
}
