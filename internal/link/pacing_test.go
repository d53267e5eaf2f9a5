package link_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// cohort is a coordinator on some line, its 18 voters, and a newcomer to copy to.
func cohort(line sim.Link) (w *sim.World, coordinator *station, voters []*station, newcomer *station) {
	w = sim.New(sim.Config{Seed: 1})
	coordinator, far := peer(w, "coordinator", line), line
	far.UpBytesPerSecond = 100 * mbit
	for i := range 18 {
		voters = append(voters, peer(w, fmt.Sprint("voter", i), far))
	}
	repeat(w, 5, 200*ms, func() { coordinator.propose(voters, 100) })
	return w, coordinator, voters, peer(w, "newcomer", far)
}

// queueing runs the world, and gives how much longer than on an empty line a small question takes.
func queueing(w *sim.World, from, to *station, over time.Duration) (p50, p95 time.Duration) {
	first := uint64(len(from.asked))
	repeat(w, int(over/(50*ms)), 50*ms, func() { from.read(to, 10, 10) })
	w.Run(time.Second)
	waits := from.nth(1, first)
	return quantile(waits, 0.5) - 85*ms, quantile(waits, 0.95) - 85*ms
}

func TestACopyFillsTheUplinkAndKeepsItsQueueShort(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ mbits, loss, least float64 }{{10, 0.01, 0.85}, {30, 0.01, 0.85}, {100, 0.01, 0.85}, {30, 0.05, 0.6}} {
		line := home(c.mbits)
		line.Loss = c.loss
		w, a, voters, b := cohort(line)
		a.copyTo(b, a.Process())
		w.Run(5 * time.Second)
		got := share(w, 15*time.Second, c.mbits, b)[0]
		p50, p95 := queueing(w, a, voters[0], 5*time.Second)
		t.Logf("%+v: %.2f, and a queue of %v, %v", c, got, p50, p95)
		assert.Greater(t, got, c.least, "%+v", c)
		assert.Less(t, p50, 50*ms, "%+v", c)
	}
}

func TestVotesPassACopy(t *testing.T) {
	t.Parallel()
	w, a, voters, b := cohort(home(30))
	a.copyTo(b, a.Process())
	w.Run(5 * time.Second)
	first := uint64(len(a.asked))
	repeat(w, 1000, 100*ms, func() { a.propose(voters, 4000) })
	w.Run(time.Second)
	waits := a.nth(12, first)
	t.Log(quantile(waits, 0.5), quantile(waits, 0.99))
	assert.LessOrEqual(t, quantile(waits, 0.99), 160*ms)
}

func TestBlocksGoAtTheUplinksRate(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		mbits float64
		bytes int
	}{{10, 1000}, {10, 4000}, {30, 12_000}, {100, 4000}, {100, 20_000}} {
		w, a, voters, _ := cohort(home(c.mbits))
		repeat(w, 30, 100*ms, func() { a.propose(voters, c.bytes) })
		first := uint64(len(a.asked))
		repeat(w, 300, 100*ms, func() { a.propose(voters, c.bytes) })
		w.Run(time.Second)
		waits, sending := a.nth(12, first), time.Duration(12*float64(c.bytes)/(c.mbits*mbit)*1e9)
		t.Logf("%+v: %v, %v, of which %v is sending", c, quantile(waits, 0.5), quantile(waits, 0.99), sending)
		assert.Less(t, quantile(waits, 0.5), 95*ms+sending*3/2, "%+v", c)
	}
}

func TestACopyFollowsAnUplinkThatSlows(t *testing.T) {
	t.Parallel()
	for _, mbits := range []float64{20, 13, 10} {
		line := home(30)
		line.Queue = 300 * ms
		w, a, voters, b := cohort(line)
		a.copyTo(b, a.Process())
		w.Run(10 * time.Second)
		line.UpBytesPerSecond = mbits * mbit
		a.SetLink(line)
		w.Run(15 * time.Second)
		got := share(w, 10*time.Second, mbits, b)[0]
		p50, p95 := queueing(w, a, voters[0], 5*time.Second)
		t.Logf("%v: %.2f, and a queue of %v, %v", mbits, got, p50, p95)
		assert.Greater(t, got, 0.75, mbits)
		assert.Less(t, p50, 50*ms, mbits)
	}
}

type idle struct{}

func (idle) Receive(host.Sender, wire.Message) {}
func (idle) LinkDown(wire.Key)                 {}

func TestAnUploadOverTCPKeepsAThirdBesideACopy(t *testing.T) {
	t.Parallel()
	for _, queue := range []time.Duration{50 * ms, 300 * ms} {
		for _, copyFirst := range []bool{true, false} {
			line := sim.Link{RTT: 80 * ms, Jitter: 10 * ms, UpBytesPerSecond: 30 * mbit, Queue: queue}
			w, a, _, b := cohort(line)
			cloud := add(w, wire.RolePeer, sim.HostConfig{Addr: "cloud", TCPOnly: true})
			begin := []func(){
				func() { a.copyTo(b, a.Process()) },
				func() { a.copyTo(cloud, a.Spawn(func(host.Host) host.Machine { return idle{} })) },
			}
			if !copyFirst {
				begin[0], begin[1] = begin[1], begin[0]
			}
			repeat(w, 2, 10*time.Second, func() { begin[0](); begin = begin[1:] })
			shares := share(w, 40*time.Second, 30, b, cloud)
			t.Logf("a queue of %v, and the copy first %v: %.2f", queue, copyFirst, shares)
			assert.Greater(t, shares[1], 1.0/3)
			assert.Greater(t, shares[0], 0.1, "the copy starved")
		}
	}
}

func TestOneSlowReceiverSlowsNobodyElse(t *testing.T) {
	t.Parallel()
	w, a, _, b := cohort(home(100))
	slow := peer(w, "slow", home(2))
	a.copyTo(slow, a.Process())
	a.copyTo(b, a.Process())
	w.Run(10 * time.Second)
	shares := share(w, 10*time.Second, 100, slow, b)
	t.Logf("%.2f", shares)
	assert.Greater(t, shares[0], 0.07, "its downlink is a tenth")
	assert.Greater(t, shares[1], 0.7)
}

func TestAClientsLegSeldomNeedsASecondRoundTrip(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{Seed: 1})
	server, warm := peer(w, "server", home(30)), add(w, wire.RoleApp, sim.HostConfig{Link: home(10)})
	repeat(w, 10_000, 200*ms, func() { warm.read(server, 1300, 2500) })
	waits := warm.nth(1, 0)
	t.Log("warm:", quantile(waits, 0.5), quantile(waits, 0.99), quantile(waits, 0.999))
	assert.Less(t, quantile(waits, 0.99), 120*ms)

	server.thinks, waits = 90*ms, nil
	repeat(w, 2000, time.Second, func() {
		fresh := add(w, wire.RoleApp, sim.HostConfig{Link: home(10)})
		fresh.read(server, 1300, 2500)
		w.Run(time.Second)
		waits = append(waits, fresh.nth(1, 0)[0]-server.thinks)
		fresh.Kill()
	})
	t.Log("first:", quantile(waits, 0.5), quantile(waits, 0.99), quantile(waits, 0.999))
	assert.Less(t, quantile(waits, 0.99), 120*ms)
}
