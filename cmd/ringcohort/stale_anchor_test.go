package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// ageRing gives a founded ring so many handoffs, one every 14 minutes up to now. It returns
// each cohort with the path that a holder had then.
func ageRing(t terminal, founding *wire.Founding, homes []string, epochs int) (past []*lineage.Proved) {
	trust, err := identity.NewTrust(identity.Ed25519, founding.Charter)
	require.NoError(t, err)
	signers := map[wire.Key]identity.Signer{}
	for _, home := range homes {
		key, err := jsonfile.Read[peer.KeyFile](filepath.Join(home, "key.json"))
		require.NoError(t, err)
		signers[identity.Ed25519.Signer(key.Seed).Key()] = identity.Ed25519.Signer(key.Seed)
	}
	first, err := lineage.NewCohort(founding.Cohorts[0])
	require.NoError(t, err)
	held := &lineage.Proved{Cohort: first}
	for i := range epochs {
		record := held.Cohort.Cohort
		record.Epoch, record.Previous = held.Epoch+1, held.ID
		record.Start.Time = wire.TimeOf(time.Now().Add(-time.Duration(epochs-i) * 14 * time.Minute))
		next, err := lineage.NewCohort(record)
		require.NoError(t, err)
		end := wire.Cert{Vote: wire.Vote{Cohort: held.ID, Commit: &wire.Commit{Next: []wire.Hash{next.ID}}}}
		for seat := range held.Quorum() {
			end.Quorum.Signers |= 1 << seat
			end.Quorum.Signatures = append(end.Quorum.Signatures, signers[held.Voters[seat].ID].Sign(trust.Digest(lineage.PurposeVote, &end.Vote)))
		}
		held = &lineage.Proved{Cohort: next, Links: lineage.Extend(trust, held.Links, wire.Link{Cohort: held.Cohort.Cohort, End: end})}
		past = append(past, held)
	}
	return past
}

// holdCohort leaves a home in the given cohort.
func holdCohort(t terminal, home string, held *lineage.Proved) {
	disk, err := store.Open(store.Config{Dir: filepath.Join(home, "data")})
	require.NoError(t, err)
	record := &wire.Holding{Duty: wire.DutyFollow, Arc: held.Arc, Lineage: wire.Lineage{Links: held.Links, Cohort: held.Cohort.Cohort}}
	disk.Write(append(blocklog.Begin(held.Cohort, false), kv.Change{Key: held.Arc.Key([]byte("nh")), Value: wire.Bytes(record)}))
	require.NoError(t, disk.Close())
}

// agedRing is four voters, five weeks after their last checkpoint. None runs yet.
func agedRing(t terminal, port int) (ring *steward.Ring, past []*lineage.Proved) {
	plan := steward.Plan{Dir: t.dir, Depth: new(uint8(0)), Settings: wire.Settings{Voters: 4, ArcPeers: 16}}
	for i := range 4 {
		plan.Addrs = append(plan.Addrs, fmt.Sprint("127.0.0.1:", port+i))
	}
	ring, err := steward.MakeRing(plan)
	require.NoError(t, err)
	var homes []string
	for _, member := range ring.Peers {
		homes = append(homes, member.Home)
	}
	return ring, ageRing(t, ring.Founding, homes, 3600)
}

func startAged(t terminal, options peer.Options) *peer.Peer {
	options.Network = peertest.Network()
	p, err := peer.Start(options)
	require.NoError(t, err)
	t.Cleanup(func() { p.Close() })
	return p
}

func stillProvable(t terminal, signed, via string) {
	if got, _ := t.try("get k --app app.json --remember off --timeout 15s --via %s", via); got != "saved" {
		mend, _ := t.try("checkpoint --steward steward --timeout 3s --via %s", via)
		recovery, _ := t.try("recover * --steward steward --timeout 3s --via %s", via)
		require.Fail(t, "no new client or steward can verify the arc", "checkpoint: %s\nget: %s\nagain: %s\nrecover: %s", signed, got, mend, recovery)
	}
}

// staleLiar tells stewards that it holds a cohort that was true a month ago, and is honest otherwise.
type staleLiar struct {
	host.Machine
	host  host.Host
	stale *atomic.Pointer[wire.Lineage]
}

func (l staleLiar) Receive(from host.Sender, m wire.Message) {
	if ask, ok := m.(*wire.Locate); ok && from.Grant.Card.IsVisit() && l.stale.Load() != nil {
		l.host.Send(from.Addr, &wire.Located{Position: ask.Position, Lineage: l.stale.Load(), Holds: true})
		return
	}
	l.Machine.Receive(from, m)
}

// One voter lies, and is the first to answer a routine `checkpoint`.
func TestOneLiarCannotHaveAnArcAnchoredOutOfReach(test *testing.T) {
	test.Parallel()
	t := terminal{test, test.TempDir()}
	ring, past := agedRing(t, freePorts(4))
	var stale atomic.Pointer[wire.Lineage]
	for i, member := range ring.Peers {
		holdCohort(t, member.Home, past[len(past)-1])
		options := peer.Options{Home: member.Home}
		if i == 0 {
			options.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
				return staleLiar{build(h), h, &stale}
			}
		}
		startAged(t, options)
	}
	t.run("put k saved --app app.json --remember off --timeout 30s")

	trust, err := ring.Steward.Trust()
	require.NoError(t, err)
	stale.Store(past[500].Proof(trust, 0, wire.Hash{}))
	signed, _ := t.try("checkpoint --steward steward --via %s", ring.Peers[0].Addr)
	stale.Store(nil)
	time.Sleep(3 * time.Second)
	stillProvable(t, signed, ring.Peers[1].Addr)
}

// Nobody lies. One voter has been off for a month, in which every address has changed. It has just been
// switched on and has not found the others yet, when the steward enters the ring through it.
func TestOneStaleHolderCannotHaveAnArcAnchoredOutOfReach(test *testing.T) {
	test.Parallel()
	t, port := terminal{test, test.TempDir()}, freePorts(8)
	ring, past := agedRing(t, port)
	moved := []string{fmt.Sprint("127.0.0.1:", port+5), fmt.Sprint("127.0.0.1:", port+6), fmt.Sprint("127.0.0.1:", port+7)}
	for i, member := range ring.Peers[1:] {
		holdCohort(t, member.Home, past[len(past)-1])
		startAged(t, peer.Options{Home: member.Home, Advertise: moved[i], Join: moved})
	}
	t.run("put k saved --app app.json --remember off --timeout 60s --via %s", moved[0])

	holdCohort(t, ring.Peers[0].Home, past[500])
	sleeper := startAged(t, peer.Options{Home: ring.Peers[0].Home, Advertise: fmt.Sprint("127.0.0.1:", port+4)})
	signed, _ := t.try("checkpoint --steward steward --timeout 3s --via %s", sleeper.Addr())
	require.NoError(t, sleeper.Close())
	startAged(t, peer.Options{Home: ring.Peers[0].Home, Join: moved})
	time.Sleep(10 * time.Second)
	stillProvable(t, signed, moved[0])
}

// An earlier release took a stale holder's word, in the second checkpoint. Only the first leads to the arc.
func TestAnArcThatIsOutOfReachIsAnchoredAgain(test *testing.T) {
	test.Parallel()
	t := terminal{test, test.TempDir()}
	ring, past := agedRing(t, freePorts(4))
	trust, err := ring.Steward.Trust()
	require.NoError(t, err)
	root, err := jsonfile.Read[peer.KeyFile](filepath.Join(t.dir, "steward", "root.json"))
	require.NoError(t, err)
	publish := func(serial uint64, anchor *lineage.Proved) {
		next := *trust.Charter()
		next.Serial, next.Anchors = serial, []wire.Anchor{anchor.Anchor()}
		signed := wire.SignedCharter{Charter: next, Endorsements: []wire.Endorsement{identity.Endorse(identity.Ed25519.Signer(root.Seed), &next)}}
		require.NoError(t, trust.Adopt(&signed))
		_, _ = ring.Steward.Publish(t.Context(), steward.Access{Patience: 5 * time.Second}) // no cohort can confirm the second
	}
	newest := past[len(past)-1]
	first := len(newest.Links) / 2
	for _, member := range ring.Peers {
		holdCohort(t, member.Home, &lineage.Proved{Cohort: newest.Cohort, Links: newest.Links[first:]})
		startAged(t, peer.Options{Home: member.Home})
	}
	epoch := newest.Links[first].Cohort.Epoch
	publish(1, past[epoch-past[0].Epoch])
	t.run("invite app club --steward steward --out club.json")
	t.run("put k saved --app app.json --remember off --timeout 30s")
	skipped := slices.IndexFunc(past, func(p *lineage.Proved) bool {
		return p.Epoch > epoch && !slices.ContainsFunc(newest.Links, func(l wire.Link) bool { return l.End.Vote.Cohort == p.ID })
	})
	publish(2, past[skipped])
	t.refused("get k --app app.json --remember off --timeout 3s", "unavailable")
	t.refused("checkpoint --steward steward --timeout 2s", "--reanchor")

	require.NoError(t, os.Remove(filepath.Join(t.dir, "steward", "superseded.json"))) // an earlier release kept none
	t.refused("checkpoint --reanchor --steward steward --timeout 2s", "--from")
	t.refused("checkpoint --reanchor --from club.json --steward steward --timeout 5s", "add --accept-loss")
	require.Contains(t, t.run("checkpoint --reanchor --accept-loss --from club.json --steward steward --timeout 5s"), "re-anchors arc *, from checkpoint 1")
	require.Equal(t, "saved", strings.TrimSpace(t.run("get k --app app.json --remember off --timeout 30s")))
}

// runAged starts an aged ring's peers in its newest cohort.
func runAged(t terminal) (ring *steward.Ring, past []*lineage.Proved) {
	ring, past = agedRing(t, freePorts(4))
	for _, member := range ring.Peers {
		holdCohort(t, member.Home, past[len(past)-1])
		startAged(t, peer.Options{Home: member.Home})
	}
	t.run("put k saved --app app.json --remember off --timeout 30s")
	return ring, past
}

// draftNaming is what an earlier release would draft on a stale holder's word.
func draftNaming(t terminal, s *steward.Steward, cohort *lineage.Proved) *steward.Draft {
	trust, err := s.Trust()
	require.NoError(t, err)
	next := *trust.Charter()
	next.Serial, next.Issued, next.Anchors = next.Serial+1, wire.TimeOf(time.Now()), []wire.Anchor{cohort.Anchor()}
	return &steward.Draft{Checkpoint: wire.SignedCharter{Charter: next}, Earlier: trust.Chain(), Proofs: steward.Pack(*cohort.Proof(trust, 0, wire.Hash{}))}
}

func TestTheLastSignerRefusesAnAnchorThatHoldersHaveSkipped(test *testing.T) {
	test.Parallel()
	t := terminal{test, test.TempDir()}
	ring, past := runAged(t)
	require.NoError(t, jsonfile.Write(filepath.Join(t.dir, "stale.json"), draftNaming(t, ring.Steward, past[500].Lasting(0)), jsonfile.Public))
	t.refused("sign stale.json --steward steward", "have no path from the cohort")
}

func TestACheckpointThatNeverReachedTheRingIsDroppedOnceItIsTooOld(test *testing.T) {
	test.Parallel()
	t := terminal{test, test.TempDir()}
	ring, past := runAged(t)
	draft := draftNaming(t, ring.Steward, past[500].Lasting(0))
	draft.Checkpoint.Charter.Issued = wire.TimeOf(time.Now().Add(-10*24*time.Hour + 5*time.Second))
	_, err := ring.Steward.SignCheckpoint(draft)
	require.NoError(t, err)
	time.Sleep(5 * time.Second)
	t.refused("invite app club --steward steward --out club.json", "has dropped it")
	t.run("invite app club --steward steward --out club.json")
	t.run("put k v --app club.json --timeout 30s")
}

func TestARevocationsDraftIsSmallHoweverOldTheAnchors(test *testing.T) {
	test.Parallel()
	t := terminal{test, test.TempDir()}
	ring, _ := runAged(t)
	draft, _, err := ring.Steward.DraftCheckpoint(t.Context(), steward.Access{}, steward.Changes{KeepAnchors: true, Revoke: []wire.Key{{1}}})
	require.NoError(t, err)
	_, err = ring.Steward.SignCheckpointInto(t.Context(), draft, filepath.Join(t.dir, "draft.json"))
	require.NoError(t, err)
	file, err := os.Stat(filepath.Join(t.dir, "draft.json"))
	require.NoError(t, err)
	require.Less(t, file.Size(), int64(8<<10))
	t.run("device --app app.json --out phone.json")
	require.Contains(t, t.run("revoke phone.json --steward steward"), "0 with new cohorts")
	require.Contains(t, t.run("checkpoint --steward steward"), "1 with new cohorts")
}

// The draft was made while the arc was silent, or by a steward who has a retired cohort's keys.
func TestTheLastSignerDoesNotAnchorAgainAnArcThatServes(test *testing.T) {
	test.Parallel()
	t := terminal{test, test.TempDir()}
	ring, past := runAged(t)
	draft := draftNaming(t, ring.Steward, past[500].Lasting(0))
	trust, err := ring.Steward.Trust()
	require.NoError(t, err)
	proofs := []wire.Lineage{*past[500].Lasting(0).Proof(trust, 0, wire.Hash{})}
	draft.Proofs, draft.Reanchored = nil, []steward.Reanchoring{{From: draft.Earlier[0], Proofs: proofs}}
	require.NoError(t, jsonfile.Write(filepath.Join(t.dir, "again.json"), draft, jsonfile.Public))
	t.refused("sign again.json --reanchor --accept-loss --steward steward", "serves from the anchor that it has")
	t.refused(fmt.Sprint("sign again.json --reanchor --accept-loss --steward steward --via 127.0.0.1:", freePorts(1)), "does not answer")

	// A restored home may know none of the peers that serve.
	stray := fmt.Sprint("127.0.0.1:", freePorts(1))
	t.run("invite peer --steward steward --out stray --advertise %s", stray)
	card, err := jsonfile.Read[peer.Admission](filepath.Join(t.dir, "stray", steward.CardFile))
	require.NoError(t, err)
	card.Peers = []wire.Hint{{ID: wire.Key{1}, Addr: fmt.Sprint("127.0.0.1:", freePorts(1))}}
	require.NoError(t, jsonfile.Write(filepath.Join(t.dir, "stray", steward.CardFile), card, jsonfile.Public))
	t.start("peer --home stray", "peer started")
	t.refused("sign again.json --reanchor --accept-loss --steward steward --via "+stray, "serves from the anchor that it has")

	draft.Checkpoint.Charter.Issued = wire.TimeOf(time.Now().Add(-11 * 24 * time.Hour))
	_, err = ring.Steward.SignCheckpoint(draft)
	require.ErrorContains(t, err, "over ten days old")
}
