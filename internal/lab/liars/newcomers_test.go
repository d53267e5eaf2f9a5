package liars_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	newcomerFaults = flag.String("newcomer-faults", "never_ready,restored", "what newcomers do: also silent, stalled, frozen, wiped or restarting")
	newcomerSeeds  = flag.Uint64("newcomer-seeds", 1, "how many histories try each of those")
)

// withCopiers has lost every standby and some voters of an arc whose copies take minutes. It also gives each peer's disk from during the storm.
func withCopiers(t *testing.T, seed uint64, random *rand.Rand) (w *world, copiers []*simring.Peer, disks map[*simring.Peer]*kv.Memory) {
	link := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 3e6 / 8, DownBytesPerSecond: 3e6 / 8}
	w = newWorld(t, simring.Config{World: sim.Config{Seed: seed + 1}, Peers: slices.Repeat([]simring.PeerConfig{{Link: link}}, 44), DeclaredBytes: 40e6})
	w.round()
	w.Run(time.Minute)
	lost := 3 + random.IntN(4)
	for _, p := range slices.Concat(w.Standbys(0), w.Voters(0)[voters-lost:]) {
		p.PowerOff()
	}
	disks = map[*simring.Peer]*kv.Memory{}
	w.After(time.Duration(random.IntN(30))*time.Second, func() {
		for _, p := range w.Peers {
			disks[p] = p.Disk().Backup()
		}
	})
	w.Run(time.Minute)
	copiers = slices.DeleteFunc(slices.Clone(w.Peers), func(p *simring.Peer) bool { return !p.Up() || p.Holding(0) == nil || !p.Holding(0).Copying })
	require.GreaterOrEqual(t, len(copiers), lost, "set-up")
	slices.SortFunc(copiers, func(a, b *simring.Peer) int {
		return ring.Arc{}.Centre().Compare(identity.Position(&a.Card), identity.Position(&b.Card))
	})
	return w, copiers[:lost], disks
}

func TestAnArcServesAndBecomesWholeWhateverItsNewcomersDo(t *testing.T) {
	t.Parallel()
	for fault := range strings.SplitSeq(*newcomerFaults, ",") {
		for seed := range *newcomerSeeds {
			t.Run(fmt.Sprint(fault, " ", seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 2))
				w, copiers, disks := withCopiers(t, seed, random)
				able := func() []*simring.Peer {
					return slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool {
						return w.lies[p.ID()] != "" || !p.Up() || p.Frozen() || p.Holding(0) == nil || !p.Holding(0).Current
					})
				}
				serveUntilWhole := func() {
					began := w.Elapsed()
					for ; len(able()) < voters; w.Run(2 * time.Second) {
						require.Less(t, w.round(), 10*time.Second)
						require.Less(t, w.Elapsed()-began, 10*time.Minute, "%d honest voters can vote", len(able()))
					}
					t.Logf("%d copiers; whole after %v", len(copiers), (w.Elapsed() - began).Round(time.Second))
				}
				if (fault == "wiped" || fault == "restored") && seed%2 == 0 { // so that they have votes to forget
					serveUntilWhole()
					w.round()
				}
				w.Filter(func(_, to *sim.Host, m wire.Message) bool {
					_, isPiece := m.(*wire.CopyPiece)
					return !isPiece || fault != "stalled" || !slices.Contains(simring.Hosts(copiers...), to)
				})
				for _, p := range copiers {
					w.afflict(p, fault, disks[p])
				}
				serveUntilWhole()
				for _, p := range slices.DeleteFunc(able(), func(p *simring.Peer) bool { return slices.Contains(copiers, p) })[:faults] {
					p.PowerOff()
				}
				w.round()
			})
		}
	}
}

func (w *world) afflict(p *simring.Peer, fault string, backup *kv.Memory) {
	switch fault {
	case "stalled":
	case "frozen":
		p.Freeze()
	case "wiped":
		p.Wipe()
		p.Restart()
	case "restored":
		p.PowerOff()
		p.Disk().Restore(backup)
		p.Restart()
	case "restarting":
		for i := range time.Duration(20) {
			w.After(i*9*time.Second, func() { p.PowerOff(); p.Restart() })
		}
	default:
		w.lies[p.ID()] = fault
	}
}
