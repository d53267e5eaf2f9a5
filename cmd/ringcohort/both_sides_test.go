package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Stewards act on both sides of a cut. Peers that run in turn look the same to them.

// only stops every peer but some, and starts those.
func (t governed) only(running ...int) {
	for i := range t.Peers {
		require.NoError(t, t.Stop(i))
	}
	for _, i := range running {
		require.NoError(t, t.Restart(i))
	}
}

// eitherOfTwo lets steward or bo sign alone.
func (t governed) eitherOfTwo() {
	t.run("keygen steward --out bo")
	t.run("checkpoint --council steward,bo --threshold 1 --steward steward --out council.json")
	t.run("sign council.json --steward bo --via %s", t.Peers[0].Addr)
	t.awaitCheckpoint(100)
}

func TestTwoStewardsCannotPutEachOtherOut(test *testing.T) {
	t := govern(test, 4)
	t.eitherOfTwo()
	const oust = "checkpoint --council bo --accept-lost-cards --accept-outage --steward bo"
	t.only(0, 1)
	t.refused(oust+" --timeout 2s", "half of the council or less")
	t.only(0, 1, 2)
	t.writes("app.json")
	t.run(oust)
}

func TestARemovalThatIsPublishedLateNeedsTheFirstArcToo(test *testing.T) {
	t := govern(test, 4)
	t.eitherOfTwo()
	s, err := steward.Open(filepath.Join(t.dir, "bo"))
	require.NoError(t, err)
	alone, err := readCouncil("", 1, []string{filepath.Join(t.dir, "bo")})
	require.NoError(t, err)
	draft, _, err := s.DraftCheckpoint(t.Context(), steward.Access{}, steward.Changes{Council: alone, AcceptOutage: true})
	require.NoError(t, err)
	_, err = s.SignCheckpoint(draft)
	require.NoError(t, err)
	t.copyDir("bo", "early")
	t.copyDir("bo", "patient")
	t.only(0, 1)
	_, err = s.Publish(t.Context(), steward.Access{Patience: 3 * time.Second})
	require.ErrorContains(t, err, "while the ring's first arc does not serve", "in the command that signed it")
	t.refused("publish --steward early --timeout 3s", "while the ring's first arc does not serve")
	require.EqualValues(t, 100, max(t.Running[0].Status().Checkpoint, t.Running[1].Status().Checkpoint))
	t.only(0, 1, 2, 3)
	t.writes("app.json")
	t.run("publish --steward patient")
	t.awaitCheckpoint(200)
}

// Bo's removal is cut off just as it is published, so the ring that Ada reaches has never seen it.
func TestRemovalsThatMissEachOtherLeaveASteward(test *testing.T) {
	t, deaf := governDeaf(test)
	const oust = " --accept-lost-cards --accept-outage --timeout 3s"
	deaf.Store(true)
	t.try("checkpoint --council bo --steward bo --out his.json%s", oust)
	require.EqualValues(t, 100, t.Running[0].Status().Checkpoint, "set-up")
	deaf.Store(false)
	t.refused("checkpoint --council steward --steward steward --out hers.json"+oust, "has put out by a checkpoint that may not have come yet")
	require.EqualValues(t, 100, t.Running[0].Status().Checkpoint)
	t.run("publish --steward bo")
	t.run("checkpoint --steward bo")
}

// Each counts the voters before the other's revocation has reached any peer.
func TestTwoRevocationsAtOnceStopNoArc(test *testing.T) {
	t, deaf := governDeaf(test)
	deaf.Store(true)
	t.try("revoke --steward bo --timeout 3s%s", t.homes(3))
	require.EqualValues(t, 100, t.Running[0].Status().Checkpoint, "set-up")
	deaf.Store(false)
	t.refused("revoke --steward steward --timeout 3s"+t.homes(2), "revokes a voter that an arc may need")
	t.run("publish --steward bo")
	t.writes("app.json")
}

// The peers take no steward's note, as when the first arc is full.
func TestTwoRevocationsAtOnceStopNoArcThoughNeitherIsNoted(test *testing.T) {
	if openbug.Fails(test, "OP21", "peers confirmed it, and will pass it on") {
		return
	}
	var full atomic.Bool
	t, deaf := governDeaf(test, func(m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		return ok && full.Load() && slices.ContainsFunc(submit.Entries, func(e wire.Entry) bool {
			return e.Signed.Txns[0].App == wire.ID{} && txn.Writes(&e.Signed.Txns[0])
		})
	})
	full.Store(true)
	deaf.Store(true)
	t.try("revoke --steward bo --timeout 3s%s", t.homes(3))
	require.EqualValues(t, 100, t.Running[0].Status().Checkpoint, "set-up")
	deaf.Store(false)
	t.refused("revoke --steward steward --timeout 3s"+t.homes(2), "revokes a voter that an arc may need")
}

// governDeaf has a council of 1 of 2, whose later checkpoints the peers miss while deaf is set. They may miss other messages too.
func governDeaf(test *testing.T, alsoMiss ...func(wire.Message) bool) (t governed, deaf *atomic.Bool) {
	test.Parallel()
	deaf = new(atomic.Bool)
	ring := peertest.Start(test, peertest.Config{Depth: new(uint8(0)), Tune: func(_ int, options *peer.Options) {
		options.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
			return missesCheckpoint{build(h), deaf, alsoMiss}
		}
	}})
	t = governed{terminal{test, ring.Dir}, ring}
	t.eitherOfTwo()
	return t, deaf
}

// missesCheckpoint drops what would bring a peer any checkpoint past number 100.
type missesCheckpoint struct {
	host.Machine
	deaf     *atomic.Bool
	alsoMiss []func(wire.Message) bool
}

func (p missesCheckpoint) Receive(from host.Sender, m wire.Message) {
	if slices.ContainsFunc(p.alsoMiss, func(misses func(wire.Message) bool) bool { return misses(m) }) {
		return
	}
	var chain []wire.SignedCharter
	switch m := m.(type) {
	case *wire.Checkpoints:
		chain = m.Chain
	case *wire.CheckpointSwap:
		chain = m.Chain
	}
	if !p.deaf.Load() || len(chain) == 0 || chain[len(chain)-1].Charter.Serial <= 100 {
		p.Machine.Receive(from, m)
	}
}

func TestARevocationBesideARaisedThresholdFailsUntilItIsRepeated(test *testing.T) {
	t := govern(test, 4)
	t.eitherOfTwo()
	t.devices("phone")
	t.only(0, 1)
	t.refused("revoke phone.json --steward bo --timeout 3s", "may still obey the key")
	t.only(2, 3)
	t.run("checkpoint --council steward,bo --threshold 2 --steward steward --timeout 3s --out raised.json")
	t.only(1, 2, 3)
	t.awaitCheckpoint(200)
	t.run("revoke phone.json --steward steward --timeout 5s")
	t.run("sign checkpoint.json --steward bo")
	t.toldWhy("phone.json", "the device's card has been revoked")
}

// The app has the raised threshold, and so refuses the checkpoint that ends Bo's key with one signature.
func TestAKeyThatWasEndedBesideARaisedThresholdIsEndedAgainByTheNextCheckpoint(test *testing.T) {
	t := twoStewards(test)
	bo, err := steward.Open(filepath.Join(t.dir, "bo"))
	require.NoError(t, err)
	raise, _, err := bo.DraftCheckpoint(t.Context(), steward.Access{}, t.councilOf(2, "steward", "bo"))
	require.NoError(t, err)
	t.run("revoke bo --keep-existing --steward steward")
	_, err = bo.SignCheckpoint(raise)
	require.NoError(t, err)
	t.run("invite app club --quota 0 --steward bo --out club.json --via 127.0.0.1:%d", freePorts(1))
	require.NoError(t, os.Remove(filepath.Join(t.dir, "bo", "admission.json")))
	t.try("publish --steward bo")
	t.awaitCheckpoint(200)
	t.run("checkpoint --steward steward --out next.json")
	t.run("sign next.json --steward bo")
	t.toldWhy("club.json", "")
}

func TestClientsLearnOfARecoveryWithALowerNumberThanTheirCheckpoint(test *testing.T) {
	t := governFromLastSeat(test, 4)
	t.council(t.Ring)
	t.devices("phone")
	near, far := " --timeout 3s --via "+t.Peers[0].Addr, " --timeout 3s --via "+t.Peers[2].Addr
	t.awaitCheckpoint(100)
	t.only(0, 1)
	t.run("recover * --steward steward%s", near)
	t.run("recover order.json --steward bo --out recovery.json%s", near)
	t.only(2, 3)
	t.run("revoke phone.json --steward bo%s", far)
	t.refused("sign checkpoint.json --steward cy"+far, "may still obey the key")
	t.run("invite app newer --steward cy --out newer.json --via %s", t.Peers[2].Addr)
	running, err := ringcohort.Open(t.AppFile)
	require.NoError(t, err)
	defer running.Close()
	_, err = running.Get(t.Context(), "k")
	require.ErrorIs(t, err, ringcohort.ErrUnavailable)
	t.only(0, 1)
	t.run("sign recovery.json --steward steward --via %s", t.Peers[0].Addr)

	t.run("put k v --app newer.json --timeout 30s --via %s", t.Peers[0].Addr)
	t.run("health --steward cy --via %s", t.Peers[0].Addr)
	require.NoError(t, errors.Join(t.Restart(2), t.Restart(3)))
	require.Eventually(t, func() bool {
		_, err := running.Put(t.Context(), "k", []byte("v"))
		return err == nil
	}, 70*time.Second, 50*time.Millisecond)
	t.writes("app.json")
}

// recoverTwice has each side confirm a write if the steward recovers it. Her directory is restored in between.
func recoverTwice(t governed, flags string, one, other []int, dead ...int) {
	t.writes("app.json")
	t.copyDir("steward", "backup")
	confirmed := 0
	for steward, side := range map[string][]int{"steward": one, "backup": other} {
		t.only(side...)
		via := t.Peers[side[0]].Addr
		if dead != nil {
			t.writeOff(steward+" --via "+via, dead...)
		}
		if _, ok := t.try("recover * --steward %s --timeout 3s --via %s %s", steward, via, flags); ok {
			t.run("put k %s --app app.json --remember off --timeout 30s --via %s", steward, via)
			confirmed++
		}
	}
	require.Equal(t, 1, confirmed, "only one side's history can be kept")
}

func TestARestoredStewardCannotRecoverAnArcTwice(test *testing.T) {
	test.Parallel()
	test.Run("seven voters", func(test *testing.T) { recoverTwice(govern(test, 7), "", []int{0, 1, 2}, []int{3, 4, 5, 6}) })
	test.Run("even halves", func(test *testing.T) { recoverTwice(govern(test, 4), "", []int{0, 1}, []int{2, 3}) })
}

func TestAcceptingLossDoesNotLetTwoRecoveriesServe(test *testing.T) {
	recoverTwice(govern(test, 7), "--accept-loss", []int{0, 1, 2}, []int{3, 4, 5, 6})
}

func TestAWriteOffDoesNotLetTwoRecoveriesServe(test *testing.T) {
	recoverTwice(govern(test, 5), "--accept-loss", []int{0, 1}, []int{2, 3}, 4)
}

// The second recovery sees just what it would if the first had never been made.
func TestASurvivorsDeathDoesNotLetASecondRecoveryServe(test *testing.T) {
	test.Parallel()
	if openbug.Fails(test, "R531", "An error is expected but got nil") {
		return
	}
	test.Run("seven voters", func(test *testing.T) {
		t := governFromLastSeat(test, 7)
		t.writes("app.json")
		t.copyDir("steward", "backup")
		t.only(0, 4, 5, 6)
		t.run("recover * --steward steward --timeout 3s")
		t.only(1, 2, 3)
		t.writeOff("backup --via "+t.Peers[1].Addr, 0)
		t.refused("recover * --steward backup --accept-loss --timeout 3s --via "+t.Peers[1].Addr, "halted nobody")
	})
}

func TestWipedVotersThatRunHaltForARecovery(test *testing.T) {
	t := oneLeft(govern(test, 4))
	for i := 1; i < 4; i++ {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(t.Peers[i].Home, "data")), t.Restart(i)))
		require.Eventually(t, func() bool { return len(t.Running[i].Status().Arcs) > 0 }, time.Minute, 50*time.Millisecond)
	}
	t.refused("write-off * --timeout 5s --steward steward"+t.homes(1), "answers, so it is not missing")
	t.run("recover * --accept-loss --steward steward --timeout 3s")
	t.writes("app.json")
}

// Bo's side has no voter of two arcs of the four, one in each half of the ring. He follows the advice that he is given.
func TestARevocationBesideARaisedThresholdEndsUpInEveryArc(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Peers: 16, Depth: new(uint8(2))})
	t := governed{terminal{test, ring.Dir}, ring}
	t.eitherOfTwo()
	t.devices("phone")
	var voters [4][]int
	var all, his, hers []int
	for i, p := range t.Peers {
		for arc, cohort := range t.Founding.Cohorts {
			if (&lineage.Cohort{Cohort: cohort}).Has(p.ID) {
				voters[arc] = append(voters[arc], i)
			}
		}
		if all = append(all, i); slices.Contains(voters[1], i) || slices.Contains(voters[3], i) {
			hers = append(hers, i)
		} else {
			his = append(his, i)
		}
	}
	t.only(his...)
	t.refused("revoke phone.json --steward bo --timeout 3s --via "+t.Peers[his[0]].Addr, "may still obey the key")
	t.only(hers...)
	t.run("checkpoint --council steward,bo --threshold 2 --steward steward --timeout 4s --out raised.json --via %s", t.Peers[hers[0]].Addr)
	t.only(all...)
	t.awaitCheckpoint(200)
	if said, everywhere := t.try("publish --steward bo"); !everywhere {
		require.Regexp(t, "have another steward (revoke again|run the same command)", said)
		t.run("revoke phone.json --steward steward")
		t.run("sign checkpoint.json --steward bo --timeout 30s")
	}
	for _, arc := range voters {
		t.only(arc...)
		t.toldWhy("phone.json --remember off --via "+t.Peers[arc[0]].Addr, "the device's card has been revoked")
	}
}
