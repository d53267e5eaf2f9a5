package redis

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// A library that tires of waiting closes its connection, and sends the same commands on another. The protocol has no request
// id, so nothing tells that from a new write with the same words. To apply it could apply one write twice, and to give it the first
// one's reply could swallow another. So it gets the only answer that is true of both: its outcome is unknown.
// See journal/redis-resends.md.

const (
	// resendWait is how long after a hang-up its writes are expected again.
	resendWait = time.Minute
	maxUnheard = 1 << 18
	maxHosts   = 1 << 12
	// maxTwins bounds the sockets that one write looks at. Where more callers than that repeat the same words,
	// a resend that slips by leaves the first to stop their next write instead, and the sum is the same.
	maxTwins = 8
)

var errResent = txnjson.Errorf("outcome_unknown", "this may be a library's resend, so it was not run: the same write came on a connection "+
	"that closed before its reply, and that one may have been applied")

var errSuspect = errors.New("the batch has a write that may have been sent twice")

// digest stands for a write's words, its caller's host and the token. It is the same in every run.
type digest uint64

func digestOf(data []byte) digest {
	sum := sha256.Sum256(data)
	return digest(binary.BigEndian.Uint64(sum[:]))
}

func (d digest) and(next digest) digest {
	var both [16]byte
	binary.BigEndian.PutUint64(both[:], uint64(d))
	binary.BigEndian.PutUint64(both[8:], uint64(next))
	return digestOf(both[:])
}

func (d digest) andWords(words ...string) digest {
	for _, word := range words {
		d = d.and(digestOf([]byte(word)))
	}
	return d
}

func hostOf(conn net.Conn) digest {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // callers that have none share one
	return digest(0).andWords(host)
}

// sending is one write on one connection.
type sending struct {
	digest digest
	from   *trail
	// unapplied is set before ended is closed, if the write surely changed nothing.
	unapplied bool
	ended     chan struct{}
	// listed and answered belong to its trail, and forgotten to unheard.
	listed              bool
	answered, forgotten time.Time
}

func (w *sending) end(reply any) {
	_, failed := reply.(error)
	if w.unapplied = failed && !inDoubt(reply); w.unapplied {
		w.from.unheard.notes.drop(w)
	}
	close(w.ended)
}

// mayHaveApplied waits for the write to end, so that whatever its caller reads next is final.
func (w *sending) mayHaveApplied(ctx context.Context) bool {
	select {
	case <-w.ended:
		return !w.unapplied
	case <-ctx.Done():
		return true
	}
}

// unheard has the writes whose callers hung up before their replies. Each stands in the way of one resend.
type unheard struct {
	mu     sync.Mutex
	writes *simplelru.LRU[digest, []*sending]
	// running has the connections whose last pipelines have each write and may yet go unheard, oldest first.
	running map[digest][]*trail
	// latest has when each was last begun for a caller who was waiting.
	latest *simplelru.LRU[digest, beginning]
	// habits has the time from which a host's resets pass for its way of closing: after its first, and not soon after a timeout.
	habits *lru.Cache[digest, time.Time]
	notes  *notes
}

type beginning struct {
	at time.Time
	on uint64
}

func newUnheard() *unheard {
	u := &unheard{running: map[digest][]*trail{}}
	u.writes, _ = simplelru.NewLRU[digest, []*sending](maxUnheard, nil) // these fail only for a size below 1
	u.latest, _ = simplelru.NewLRU[digest, beginning](maxUnheard/4, nil)
	u.habits, _ = lru.New[digest, time.Time](maxHosts)
	return u
}

func (u *unheard) begun(w *sending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if twins := u.running[w.digest]; !slices.Contains(twins, w.from) {
		u.running[w.digest] = append(twins, w.from)
	}
	u.latest.Add(w.digest, beginning{time.Now(), w.from.id})
}

func (u *unheard) unlist(w *sending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.running[w.digest] = slices.DeleteFunc(u.running[w.digest], func(t *trail) bool { return t == w.from }); len(u.running[w.digest]) == 0 {
		delete(u.running, w.digest)
	}
}

// noticeHangUps asks the kernel about the callers who await the same write, since a resend on a pooled connection can be read before the close.
func (u *unheard) noticeHangUps(d digest) {
	u.mu.Lock()
	twins := slices.Clone(u.running[d][:min(len(u.running[d]), maxTwins)])
	u.mu.Unlock()
	for _, t := range twins {
		t.noticeHangUp()
	}
}

// overtaken reports whether a write's caller has given up, and its resend may have been begun first.
func (u *unheard) overtaken(d digest, on *trail) bool {
	since, gaveUp := on.gaveUpSince()
	u.mu.Lock()
	defer u.mu.Unlock()
	last, _ := u.latest.Peek(d)
	return gaveUp && last.on != on.id && last.at.After(since)
}

func (u *unheard) add(writes ...*sending) {
	u.notes.put(writes...)
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, w := range writes {
		w.forgotten = time.Now().Add(resendWait)
		u.writes.Add(w.digest, append(u.expected(w.digest), w))
	}
}

func (u *unheard) expected(d digest) []*sending {
	writes, _ := u.writes.Peek(d)
	live := slices.IndexFunc(writes, func(w *sending) bool { return time.Now().Before(w.forgotten) && !w.from.listens.Load() })
	if live < 0 {
		u.writes.Remove(d)
		return nil
	}
	u.writes.Add(d, writes[live:])
	return writes[live:]
}

// suspects reports whether a connection's write may be the resend of another's, or the other way round.
func (u *unheard) suspects(d digest, on *trail) bool {
	if u.overtaken(d, on) {
		return true
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	writes := u.expected(d)
	return len(writes) > 0 && writes[0].from != on
}

// take gives that other's write, or nil.
func (u *unheard) take(d digest, on *trail) *sending {
	u.mu.Lock()
	defer u.mu.Unlock()
	writes := u.expected(d)
	if len(writes) == 0 || writes[0].from == on {
		return nil
	}
	u.writes.Add(d, writes[1:])
	u.notes.drop(writes[0])
	return writes[0]
}

// once runs a write, unless it may be a resend. One that is refused stands for the first, in case its own reply goes unheard.
func (s *session) once(ctx context.Context, d digest, run func() any) (reply any) {
	s.unheard.noticeHangUps(d)
	own := s.trail.begin(d)
	defer func() { own.end(reply) }()
	for first := s.unheard.take(d, &s.trail); first != nil; first = s.unheard.take(d, &s.trail) {
		if first.mayHaveApplied(ctx) {
			return errResent
		}
	}
	if s.unheard.overtaken(d, &s.trail) {
		s.trail.abandon() // or its next write could pass the resend
		return errGaveUp
	}
	return run()
}

// allOnce runs a batch, unless any of its writes must go through once. Each of two twins shows itself before it looks for the other.
func (s *session) allOnce(calls []call, run func() error) (err error) {
	var writes []*sending
	for i, c := range calls {
		if c.writes {
			if i == 0 || c.digest != calls[i-1].digest {
				s.unheard.noticeHangUps(c.digest)
			}
			writes = append(writes, s.trail.begin(c.digest))
		}
	}
	if err = errSuspect; !slices.ContainsFunc(writes, func(w *sending) bool { return s.unheard.suspects(w.digest, w.from) }) {
		err = run()
	}
	for _, w := range writes {
		w.end(err)
	}
	return err
}
