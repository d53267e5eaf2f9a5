package liars_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// cohortSnapshots is how many the liars try to keep at each voter.
const cohortSnapshots = 8

// askToHold signs with the asker's key, in whoever's name the question is.
func askToHold(asker, voter *simring.Peer, q wire.CopyQuestion) {
	q.Voter, q.Hold, q.Seq = voter.ID(), true, uint64(asker.Process().Elapsed())+1<<50
	if asker != voter {
		asker.Process().Send(voter.Addr(), handoff.SignAsk(asker.Trust, asker.Signer, q))
	}
}

// passOn hands a report to a peer that did not ask for it, both as it is and in that peer's name.
func passOn(liar, to *simring.Peer, report *wire.CopyReport) {
	renamed := *report
	renamed.Standing.Question.Receiver = to.ID()
	liar.Process().Send(to.Addr(), report)
	liar.Process().Send(to.Addr(), &renamed)
}

// nextHeight writes once, and gives the height that all holders then have.
func (w *world) nextHeight() uint64 {
	w.round()
	w.Run(time.Second)
	return w.Arc(0).Height
}

func (w *world) scrubFallsDue() {
	for _, h := range w.Hosts() {
		h.StepClock(24 * time.Hour)
	}
}

func countCopying(peers []*simring.Peer) (count int) {
	for _, p := range peers {
		if arc := p.Holding(0); arc != nil && arc.Copying {
			count++
		}
	}
	return count
}

// One voter, which does not coordinate, keeps an old snapshot alive at the others. When a holder's
// daily scrub asks for vouches, it asks the others about the old height under that holder's nonce, and
// passes on what they sign. It also tries to fill their room for snapshots, so that every scrub picks a height
// that is still to come and all verdicts fall at the next writes.
func TestVouchesForAnotherHeightDoNotMakeSoundHoldersGiveUpTheirData(t *testing.T) {
	t.Parallel()
	for name, passesOn := range map[string]bool{"control": false, "old vouches are passed on": true} {
		t.Run(name, func(t *testing.T) {
			peers := simring.Servers(26)
			for i := range peers {
				peers[i].Link = sim.Link{RTT: time.Duration(40+4*i) * time.Millisecond}
			}
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers})
			w.Run(time.Minute)
			cohort, arc := w.Voters(0), w.Arc(0).Cohort
			coordinator, liar := cohort[0], cohort[9]
			liar.SetLink(sim.Link{RTT: 10 * time.Millisecond})

			// Lease i is in the name of voter i, as if relayed. A freed voter's last one is moved to the first height.
			// The liar keeps that height in its own name too.
			var heights []uint64
			freed := map[*simring.Peer]bool{}
			renew := func(v *simring.Peer) {
				for i, height := range heights {
					if freed[v] && i == cohortSnapshots-1 {
						height = heights[0]
					}
					askToHold(liar, v, wire.CopyQuestion{Cohort: arc, Receiver: cohort[i].ID(), Height: height, Scan: i == 0})
				}
				askToHold(liar, v, wire.CopyQuestion{Cohort: arc, Receiver: liar.ID(), Height: heights[0], Scan: true})
			}
			renewAll := func() {
				for _, v := range cohort {
					renew(v)
				}
			}
			for range cohortSnapshots {
				heights = append(heights, w.nextHeight())
				renewAll()
				w.Run(time.Second)
			}
			repeatEvery(liar, 4*time.Second, renewAll)
			require.NoError(t, w.writer.Put("saved", "before the scrub"))
			w.Run(15 * time.Second)

			replayed := 0
			askers, surveys := map[wire.ID]*simring.Peer{}, map[*simring.Peer][]wire.ID{}
			w.Filter(func(from, to *sim.Host, m wire.Message) bool {
				if to != liar.Host {
					return true
				}
				switch m := m.(type) {
				case *wire.CopyAsk:
					asker := w.Peer(from.ID())
					if !m.Question.Hold && !slices.Contains(surveys[asker], m.Question.Nonce) {
						surveys[asker] = append(surveys[asker], m.Question.Nonce)
						freed[asker] = asker != coordinator && len(surveys[asker]) > 1
						renew(asker)
					}
					if m.Question.Hold && askers[m.Question.Nonce] == nil && passesOn {
						askers[m.Question.Nonce] = asker
						for _, v := range cohort {
							askToHold(liar, v, wire.CopyQuestion{Cohort: arc, Nonce: m.Question.Nonce, Receiver: liar.ID(), Height: heights[0]})
						}
					}
					return !m.Question.Hold
				case *wire.CopyReport:
					if asker := askers[m.Standing.Question.Nonce]; asker != nil {
						passOn(liar, asker, m)
						if m.Standing.Vouch != nil {
							replayed++
						}
					}
					return false
				}
				return true
			})
			w.scrubFallsDue()
			w.Run(40 * time.Second)
			for i := range 8 {
				w.writer.Go(putAll("", "v", fmt.Sprint("key", i)))
				w.Run(500 * time.Millisecond)
			}
			gaveUp := countCopying(cohort)

			liar.Kill()
			w.Run(10 * time.Minute)
			for _, p := range w.Peers {
				if p != liar {
					p.Restart()
				}
			}
			w.Run(10 * time.Minute)
			_, readErr := w.reader.Get("saved")
			err := w.writer.Put("after", "the liar")
			t.Logf("%d of 18 honest voters took their sound copies for rotten. The liar left; 20 minutes and a restart of all later, %d are copying; read: %v; write: %v",
				gaveUp, countCopying(cohort), readErr, err)
			require.NoError(t, err)
			require.Zero(t, gaveUp)
			require.Equal(t, passesOn, replayed > faults, "the liar had old vouches to pass on")
		})
	}
}

// One voter, which does not coordinate, asks the others for a height that is past, under the nonce of
// whoever is copying. It passes on their signed "never", and serves nothing itself.
func TestOneVoterCannotStopEveryCopy(t *testing.T) {
	t.Parallel()
	for name, passesOn := range map[string]bool{"control": false, "refusals are passed on": true} {
		t.Run(name, func(t *testing.T) {
			w := servers(t, 60)
			require.NoError(t, w.writer.Put("saved", string(make([]byte, 1<<20))))
			w.Run(time.Minute)
			cohort := w.Voters(0)
			liar, wiped := cohort[9], cohort[4]
			liar.SetLink(sim.Link{RTT: 40 * time.Millisecond})
			askers := map[wire.ID]*simring.Peer{}
			w.Filter(func(from, to *sim.Host, m wire.Message) bool {
				if ask, ok := m.(*wire.CopyAsk); ok && to == liar.Host && ask.Question.Hold && askers[ask.Question.Nonce] == nil && passesOn {
					askers[ask.Question.Nonce] = w.Peer(from.ID())
					for _, v := range cohort {
						askToHold(liar, v, wire.CopyQuestion{Cohort: ask.Question.Cohort, Nonce: ask.Question.Nonce, Receiver: liar.ID()})
					}
				}
				if report, ok := m.(*wire.CopyReport); ok && to == liar.Host && askers[report.Standing.Question.Nonce] != nil {
					passOn(liar, askers[report.Standing.Question.Nonce], report)
				}
				_, asks := m.(*wire.CopyAsk)
				return to != liar.Host || !asks
			})
			wiped.Wipe()
			wiped.Restart()
			newcomer := w.addNear()
			newcomer.Restart()
			w.Run(10 * time.Minute)
			both := []*simring.Peer{wiped, newcomer}
			t.Logf("after 10 minutes, %d of a wiped voter and a newcomer are still copying 1 MB", countCopying(both))
			require.Zero(t, countCopying(both))
			require.Equal(t, 2, w.seated(both))
		})
	}
}

// Each liar keeps one snapshot, of a height of its own, at every voter. None is a voter, or all but two are.
func TestLiarsCannotTakeAllTheRoomForSnapshots(t *testing.T) {
	t.Parallel()
	for name, pick := range map[string]func(w *world) []*simring.Peer{
		"control, seven outsiders": func(w *world) []*simring.Peer { return w.nearest(ring.Arc{})[53:] },
		"eight outsiders":          func(w *world) []*simring.Peer { return w.nearest(ring.Arc{})[52:] },
		"six voters and two standbys": func(w *world) []*simring.Peer {
			return slices.Concat(w.Voters(0)[1:1+faults], w.Standbys(0)[:2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := servers(t, 60)
			liars := pick(w)
			for _, liar := range liars {
				cohort, arc, height := w.Voters(0), w.Arc(0).Cohort, w.nextHeight()
				repeatEvery(liar, 4*time.Second, func() {
					for _, v := range cohort {
						askToHold(liar, v, wire.CopyQuestion{Cohort: arc, Receiver: liar.ID(), Height: height})
					}
				})
				w.Run(time.Second)
			}
			w.round()
			w.Run(15 * time.Second)
			var newcomer *simring.Peer
			for newcomer == nil || slices.Index(w.nearest(ring.Arc{}), newcomer) > 10 {
				newcomer = w.Add(simring.PeerConfig{})
			}
			newcomer.Restart()
			w.Run(30 * time.Minute)
			t.Logf("after 30 minutes: %d handoffs; the newcomer holds %+v", w.Arc(0).Epoch, newcomer.Holding(0) != nil && !newcomer.Holding(0).Copying)
			require.Equal(t, 1, w.seated([]*simring.Peer{newcomer}))
		})
	}
}

// A voter claims to relay leases for other holders.
func TestOneVoterCannotStopEveryScrub(t *testing.T) {
	t.Parallel()
	for name, leases := range map[string]int{"control": cohortSnapshots - 1, "eight leases": cohortSnapshots} {
		t.Run(name, func(t *testing.T) {
			w := servers(t, 26)
			w.Run(time.Minute)
			cohort, arc := w.Voters(0), w.Arc(0).Cohort
			liar, rotten := cohort[9], cohort[4]
			for i := range leases {
				height := w.nextHeight()
				repeatEvery(liar, 4*time.Second, func() {
					for _, v := range cohort {
						askToHold(liar, v, wire.CopyQuestion{Cohort: arc, Receiver: cohort[i].ID(), Height: height})
					}
				})
				w.Run(time.Second)
			}
			require.NoError(t, w.writer.Put("saved", "v"))
			w.Run(15 * time.Second)
			var lost []byte
			rotten.Disk().Scan(kv.Prefixed([]byte("dk")), func(key, _ []byte) bool { lost = key; return false })
			rotten.Disk().Memory.Write([]kv.Change{{Key: lost}})
			w.scrubFallsDue()
			w.Run(10 * time.Minute)
			require.NotNil(t, rotten.Disk().Get(lost), "the record has not been mended")
		})
	}
}

// One public voter keeps every question that it is asked to relay, and repeats them all for ever.
func TestARelayThatRepeatsOldQuestionsStopsNoCopy(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(26)
	for i := range peers {
		peers[i].NAT = i%2 == 1
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers})
	require.NoError(t, w.writer.Put("saved", string(make([]byte, 1<<20))))
	liar, wiped := w.nextCoordinators()[3], w.nextCoordinators()[4]
	var kept []*wire.CopyAsk
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if ask, ok := m.(*wire.CopyAsk); ok && from == wiped.Host {
			kept = append(kept, ask)
		}
		return true
	})
	repeatEvery(liar, 200*time.Millisecond, func() {
		for _, ask := range kept {
			liar.Process().Send(w.Peer(ask.Question.Voter).Addr(), ask)
		}
	})
	for range 3 {
		wiped.Wipe()
		wiped.Restart()
		require.True(t, w.Await(time.Minute, func() bool {
			w.round()
			arc := wiped.Holding(0)
			return arc != nil && arc.Current
		}))
	}
	require.NotEmpty(t, kept)
}
