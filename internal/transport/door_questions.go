package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/flynn/noise"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A new page's lookups, and the reads that ride with them, follow the handshake's first message. Their answers are inside the second.
//
// The lookups and the page's card are sealed to the peer's key by Noise X, and bound to the handshake's fresh key. So
// only a holder of a card is answered, and whoever replays them cannot read the answers. Nothing but a lookup may
// go so, since that is harmless to repeat. They grant nothing: the link still begins with the third message.

// maxQuestionBytes keeps a URL short. A device with a larger card asks once the door is open.
const maxQuestionBytes = 3 << 10

// questions is a page's side of that.
type questions struct {
	frames [][]byte
	// binding is repeated by a door that answers these very questions.
	binding []byte
	// answers has the frames for each of the first few.
	answers [][]byte
}

// onLoop is Call for a worker, which Close waits for.
func onLoop[T any](ctx context.Context, l *Loop, work func() T) T {
	done := make(chan T, 1)
	l.Post(func() { done <- work() })
	return unlessEnded(ctx, done)
}

func unlessEnded[T any](ctx context.Context, done <-chan T) (result T) {
	select {
	case result = <-done:
	case <-ctx.Done():
	}
	return result
}

// shakesAsAPage reports whether a client that could use TLS should use a door's handshake on the bare connection. That can carry
// lookups, and costs both ends less when a healed cut brings every client back at once. After a refusal it uses TLS, by
// which every release can say what is wrong.
func (l *Loop) shakesAsAPage(to host.Addr, t *target) bool {
	return l.self.Grant.Card.Role == wire.RoleApp && to.ID != wire.Key{} && (t.silent || t.backoff == 0 && l.NeedsConnection(to))
}

// waitingLookups leaves them in their queue, in case the door does not answer.
func (l *Loop) waitingLookups(to host.Addr) (frames [][]byte) {
	if r := l.routes[keyOf(to, link.MainLane)]; r != nil {
		for _, f := range r.waiting.frames {
			if len(frames) < host.MaxQuestions && lookupIn(f.frame) != nil {
				frames = append(frames, f.frame)
			}
		}
	}
	return frames
}

var lookupKind = wire.Encode(nil, &wire.Locate{})[1]

func lookupIn(frame []byte) *wire.Locate {
	if len(frame) < headerBytes+2 || frame[headerBytes+1] != lookupKind {
		return nil
	}
	m, _ := wire.Decode(frame[headerBytes:])
	lookup, _ := m.(*wire.Locate)
	return lookup
}

func (l *Loop) questionSealer(fresh, peer []byte) (*noise.HandshakeState, error) {
	return noise.NewHandshakeState(noise.Config{
		CipherSuite: suite, Pattern: noise.HandshakeX, Initiator: peer != nil, StaticKeypair: l.staticKey(), PeerStatic: peer,
		Prologue: slices.Concat([]byte(doorPrologue+mainProtocol), l.config.Trust.Ring[:], fresh),
	})
}

// sealQuestions gives nil if there are none, or they must wait for the link.
func (l *Loop) sealQuestions(ctx context.Context, q *questions, to host.Addr, fresh []byte) []byte {
	peer, err := montgomery(to.ID) // fails for a seed that is known by its address alone
	if err != nil {
		return nil
	}
	if q.frames = onLoop(ctx, l, func() [][]byte { return l.waitingLookups(to) }); q.frames == nil {
		return nil
	}
	sealer, err := l.questionSealer(fresh, peer)
	if err != nil {
		return nil
	}
	sealed, _, _, err := sealer.WriteMessage(nil, introduce(packParts(q.frames), l.thisRun, l.config.Grant))
	if err != nil || len(sealed) > maxQuestionBytes {
		return nil
	}
	q.binding = sealer.ChannelBinding()
	return sealed
}

// answerQuestions gives their binding and then the answers. It ignores faults, which the handshake goes on to explain.
func (l *Loop) answerQuestions(ctx context.Context, sealed, fresh []byte) [][]byte {
	opener, err := l.questionSealer(fresh, nil)
	if err != nil || len(sealed) == 0 || len(sealed) > maxQuestionBytes {
		return nil
	}
	opened, _, _, err := opener.ReadMessage(nil, sealed)
	if err != nil {
		return nil
	}
	frames, introduction := unpackParts(opened)
	grant, _, err := introduced(opener, introduction)
	if err != nil || len(frames) > host.MaxQuestions || grant.Card.Role != wire.RoleApp || l.config.Trust.CheckGrant(grant, wire.TimeOf(l.Now())) != nil {
		return nil
	}
	from := host.Sender{Addr: host.Addr{ID: grant.Holder()}, Grant: grant}
	done := make(chan [][]byte, 1)
	l.Post(func() { l.askGuide(from, frames, done) })
	return append([][]byte{opener.ChannelBinding()}, unlessEnded(ctx, done)...)
}

// askGuide gives a card as much of the loop as any peer has. Past that, its lookups take their turns among the requests.
func (l *Loop) askGuide(from host.Sender, frames [][]byte, done chan<- [][]byte) {
	guide, guides := l.machine.(host.Guide)
	by := source{card: from.Grant.Card.Key, allowance: usual}
	if !guides || !l.allows(by) {
		done <- nil
		return
	}
	defer l.chargeSince(l.Elapsed(), by)
	var lookups []*wire.Locate
	for _, frame := range frames {
		lookup := lookupIn(frame)
		if lookup == nil {
			break
		}
		lookups = append(lookups, lookup)
	}
	host.Ask(guide, from, lookups, func(answers [][]wire.Message) { done <- l.framesOf(answers) })
}

// framesOf joins the frames of each lookup's answers, for as many lookups as there is room.
func (l *Loop) framesOf(answers [][]wire.Message) (parts [][]byte) {
	room := host.MaxAnswerBytes
	for _, messages := range answers {
		var part []byte
		for _, m := range messages {
			part = append(part, l.encoded.frameOf(m)...)
		}
		if room -= len(part); room < 0 {
			break
		}
		parts = append(parts, part)
		l.counters.bytesOut.Add(uint64(len(part)))
	}
	return parts
}

func (q *questions) hear(parts [][]byte) {
	if q.binding != nil && len(parts) > 0 && len(parts) <= 1+len(q.frames) && bytes.Equal(parts[0], q.binding) {
		q.answers = parts[1:]
	}
}

// takeAnswers puts them at the head of a new link, whose peer has by now been checked, and spares it their questions.
func (l *Loop) takeAnswers(r *route, k *connection) {
	conn, ok := k.conn.(*noiseConn)
	if !ok {
		return
	}
	q := conn.questions
	conn.unread, conn.questions = append(slices.Concat(q.answers...), conn.unread...), questions{}
	for _, frame := range q.frames[:len(q.answers)] {
		r.waiting.remove(&l.counters, frame)
	}
}

// packParts gives their number in one byte, and then each after its length in two.
func packParts(parts [][]byte) []byte {
	packed := []byte{byte(len(parts))}
	for _, part := range parts {
		packed = append(binary.BigEndian.AppendUint16(packed, uint16(len(part))), part...)
	}
	return packed
}

// unpackParts gives nothing at all if the data is cut short.
func unpackParts(data []byte) (parts [][]byte, rest []byte) {
	if len(data) == 0 {
		return nil, nil
	}
	rest = data[1:]
	for range data[0] {
		if len(rest) < 2 || len(rest)-2 < int(binary.BigEndian.Uint16(rest)) {
			return nil, nil
		}
		end := 2 + int(binary.BigEndian.Uint16(rest))
		parts, rest = append(parts, rest[2:end]), rest[end:]
	}
	return parts, rest
}
