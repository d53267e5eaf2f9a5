package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func holdAsk(receiver, voter *peer, height uint64) *wire.CopyAsk {
	return SignAsk(voter.w.trust, receiver.signer, wire.CopyQuestion{
		Cohort: voter.w.cohort.ID, Receiver: receiver.signer.Key(), Voter: voter.signer.Key(), Seq: receiver.copier.nextSeq(), Hold: true, Height: height,
	})
}

func TestHolderServesOnlyPeersAndOnlyTheArc(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	w.commit(kv.Change{Key: []byte("n-secret"), Value: []byte("x")})
	holder, asker := w.peers[0], w.addPeer(true)
	app := asker.sender()
	app.Grant.Card.Role = wire.RoleApp
	require.True(t, holder.copier.Receive(app, holdAsk(asker, holder, 1)))
	require.Zero(t, holder.openSnapshots)

	holder.copier.Receive(asker.sender(), holdAsk(asker, holder, 1))
	require.Equal(t, 1, holder.openSnapshots)
	piece, _ := holder.copier.pieceFor(&wire.CopyFetch{Cohort: w.cohort.ID, Height: 1, Start: arcRanges(w.cohort)[0].Start, End: []byte("z")})
	require.Equal(t, &wire.CopyPiece{Gone: true}, piece)
}

func TestAPeerThatIsNotInvitedGetsNothing(t *testing.T) {
	w := newWorld(t, 1, 4, 2)
	w.fill(10, 100)
	w.addPeer(true).mustCopy(time.Second) // so that there is a snapshot
	stranger := w.addPeer(true)
	w.uninvited = stranger.signer.Key()
	_, done := stranger.start()
	require.False(t, w.run(leaseTime/2, done))
	in, _ := stranger.copier.Moved()
	require.Zero(t, in)

	holder, keys := w.peers[0], arcRanges(w.cohort)[0]
	var answer wire.Message
	holder.lie = func(m wire.Message) wire.Message { answer = m; return nil }
	holder.copier.Receive(stranger.sender(), &wire.CopyFetch{Cohort: w.cohort.ID, Height: 1, Start: keys.Start, End: keys.End})
	w.wait(time.Second)
	require.Equal(t, 1, holder.openSnapshots)
	require.Equal(t, &wire.CopyPiece{Gone: true}, answer)
}

func TestEachReceiverHasOneSnapshotWhateverOthersAsk(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	holder, member, greedy := w.peers[0], w.peers[1], w.peers[2]
	for i := range uint64(50) {
		holder.copier.Receive(greedy.sender(), holdAsk(greedy, holder, 1000+i))
		forged := holdAsk(greedy, holder, 2000+i)
		forged.Question.Receiver = member.signer.Key()
		holder.copier.Receive(greedy.sender(), forged)
		holder.copier.Receive(member.sender(), forged)
	}
	require.Len(t, holder.copier.snapshots, 1)
	require.LessOrEqual(t, w.driveTo, uint64(driveStep))
	holder.copier.Receive(member.sender(), holdAsk(member, holder, 0))
	require.Equal(t, 1, holder.openSnapshots)
}

func TestAReplayedQuestionDoesNotMoveALease(t *testing.T) {
	w := newWorld(t, 1, 4, 4)
	holder, receiver, relay := w.peers[0], w.peers[1], w.peers[2]
	old := holdAsk(receiver, holder, 5)
	holder.copier.Receive(receiver.sender(), holdAsk(receiver, holder, 0))
	holder.copier.Receive(relay.sender(), old)
	holder.copier.Receive(receiver.sender(), old)
	require.Equal(t, 1, holder.openSnapshots)
}

func TestAReceiverWhoseClockWentBackOutbidsItsOldQuestions(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.fill(10, 100)
	holder, receiver := w.peers[0], w.addPeer(true)
	receiver.copier.lastSeq = 1 << 50
	holder.copier.Receive(receiver.sender(), holdAsk(receiver, holder, 5))
	w.wait(time.Second)
	receiver.restart()
	receiver.mustCopy(2 * time.Second)
}

func TestAReceiverThatAsksForMuchGetsOnlyItsTurn(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	w.fill(1000, 4000)
	holder, keys := w.peers[0], arcRanges(w.cohort)[0]
	holder.copier.LimitUpload(4 << 20)
	const greedy = 20
	for range greedy {
		p := w.addPeer(true)
		w.keepCommitting(100*time.Millisecond, func() {
			holder.copier.Receive(p.sender(), holdAsk(p, holder, 1))
			for range maxSenderUploads {
				holder.copier.Receive(p.sender(), &wire.CopyFetch{
					Cohort: w.cohort.ID, Height: 1, Salt: w.random.Uint64(), Start: keys.Start, End: append(slices.Clone(keys.Start[:3]), 0x10),
				})
			}
		})
	}
	w.wait(time.Second)
	w.addPeer(true).mustCopy((greedy + 1) * timeFor(w.states[1].Bytes(), 4<<20))
}

func TestManifestMustTileTheArc(t *testing.T) {
	w := newWorld(t, 1, 1, 1)
	whole := emptyManifest(w)
	_, err := parseManifest(whole, arcRanges(w.cohort), true)
	require.NoError(t, err)
	beyond := wire.Append(nil, &wire.Bucket{End: []byte("z")})
	for _, manifest := range [][]byte{nil, whole[:len(whole)-1], beyond, append(beyond, whole...), append(whole, whole...)} {
		_, err := parseManifest(manifest, arcRanges(w.cohort), true)
		require.Error(t, err)
	}
}

// FuzzLiar has one voter splice bytes into all that it sends, to the receiver and to a holder.
func FuzzLiar(f *testing.F) {
	f.Add(uint16(2), []byte{0xc0})
	f.Add(uint16(20), []byte{0xff, 0xff})
	f.Add(uint16(130), []byte{1, 2, 3})
	f.Fuzz(func(t *testing.T, at uint16, junk []byte) {
		w := newWorld(t, 1, 4, 4)
		w.fill(20, 20)
		p, liar := w.addPeer(true), w.peers[3]
		p.Memory = w.states[1].Clone()
		w.fill(5, 20)
		splice := func(m wire.Message) wire.Message {
			data := wire.Encode(nil, m)
			copy(data[int(at)%len(data):], junk)
			if m, err := wire.Decode(data); err == nil {
				return m
			}
			return nil
		}
		liar.lie = func(m wire.Message) wire.Message {
			return lieInReports(func(*wire.CopyReport) {})(liar, splice(m))
		}
		p.lie = func(m wire.Message) wire.Message {
			if altered := splice(m); altered != nil {
				w.peers[0].copier.Receive(liar.sender(), altered)
			}
			return m
		}
		p.mustCopy(time.Minute)
	})
}

func BenchmarkScanBucket(b *testing.B) {
	w := newWorld(b, 1, 1, 1)
	w.fill(20000, 200)
	b.SetBytes(bucketBytes)
	for b.Loop() {
		writer := manifestWriter{left: arcRanges(w.cohort)}
		writer.addBucket(w.states[1])
	}
}

func TestAWaitingReceiverAsksSparingly(t *testing.T) {
	w := newWorld(t, 1, 19, 10)
	w.fill(100, 100)
	w.after(2*roundTrip+roundTrip/4, func() { w.commit() }) // the first height is missed, and the next is slow to come
	w.keepCommitting(700*time.Millisecond, func() { w.commit() })
	p, asks, encoded := w.addPeer(false), 0, 0
	p.lie = func(m wire.Message) wire.Message {
		if _, ok := m.(*wire.CopyAsk); ok {
			asks++
		}
		encoded += len(wire.Append(nil, m))
		return m
	}
	p.mustCopy(5 * time.Second)
	require.Less(t, asks, 8*19, "eight for each voter")
	_, out := p.copier.Moved()
	require.EqualValues(t, encoded, out)
}
