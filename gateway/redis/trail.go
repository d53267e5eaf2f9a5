package redis

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfield/ringcohort/internal/txnjson"
)

const (
	// glance is too short to be anyone's timeout for a ring. A caller that hangs up within it has only finished sending.
	glance = 20 * time.Millisecond
	// slowReply is how long one pipeline may take to arrive, and the shortest wait that makes a habitual reset suspect.
	slowReply = 500 * time.Millisecond
)

var errGaveUp = txnjson.Errorf("unavailable", "nothing was changed: the connection had closed before the gateway began this")

// trail has the writes that a connection's library would send again if it gave up now: those of its last pipeline.
// It passes them to unheard if the caller hangs up without its replies.
type trail struct {
	id      uint64
	conn    net.Conn
	unheard *unheard
	// replying keeps a hang-up from being judged while replies are being sent. unsent is why they could not be.
	replying sync.Mutex
	unsent   error
	// judged, which replying guards too, makes the reader's verdict final. The gateway's own close would later look like a reset.
	judged bool
	// listens is set once a caller that seemed to have given up has taken all of its replies.
	listens atomic.Bool

	mu         sync.Mutex
	unanswered int
	// writes are in order, and the first so many have been answered.
	writes   []*sending
	answered int
	// listed counts those of them that unheard has as running.
	listed map[digest]int
	// began is when the pipeline was read, and late whether it had lain unread.
	began time.Time
	late  bool
	// gaveUp is whether the caller has hung up on the pipeline, and stale whether no more of it may be begun.
	gaveUp, stale bool
	// hungUp is the earliest that it may have, and servedOn when it was first sent a reply after that.
	hungUp   time.Time
	servedOn time.Time
}

// arrived counts a command. That shows which replies have been heard, unless it was read together with the one before.
func (t *trail) arrived(together bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	heard := t.answered
	if t.unanswered++; t.unanswered == 1 && (!together || t.began.IsZero()) {
		t.began, t.late = time.Now(), socketOf(t.conn).sinceData >= glance
	} else if i := slices.IndexFunc(t.writes[:heard], func(w *sending) bool { return time.Since(w.answered) < slowReply }); i >= 0 {
		heard = i
	}
	t.unlist(t.writes[:heard])
	if !t.gaveUp {
		t.unheard.notes.drop(t.writes[:heard]...)
	}
	clear(t.writes[:heard])
	t.writes, t.answered = t.writes[heard:], t.answered-heard
}

// catchUp is for a gateway that was paused, and now finds a write, its hang-up and its resend all waiting. It gives
// the hang-ups time to be read, and reports whether this connection's came before its pipeline was read.
func (t *trail) catchUp() (stale bool) {
	t.mu.Lock()
	late, began := t.late, t.began
	t.mu.Unlock()
	if late {
		time.Sleep(time.Until(began.Add(glance)))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.stale
}

func (t *trail) begin(d digest) *sending {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := &sending{digest: d, from: t, ended: make(chan struct{})}
	if t.gaveUp {
		t.unheard.add(w)
	} else {
		t.writes = append(t.writes, w)
		if t.listed == nil {
			t.listed = map[digest]int{}
		}
		w.listed = true
		t.listed[d]++
		t.unheard.begun(w)
		t.unheard.notes.put(w)
	}
	return w
}

func (t *trail) unlist(writes []*sending) {
	for _, w := range writes {
		if !w.listed {
			continue
		}
		w.listed = false
		if t.listed[w.digest]--; t.listed[w.digest] == 0 {
			delete(t.listed, w.digest)
			t.unheard.unlist(w)
		}
	}
}

// abandon has no more of the connection's commands begun.
func (t *trail) abandon() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stale = true
	t.unlist(t.writes)
}

func (t *trail) gaveUpSince() (_ time.Time, gaveUp bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hungUp, t.gaveUp
}

// noticeHangUp is ended, for another connection's goroutine. It does not wait long for a caller who is slow to take its replies.
func (t *trail) noticeHangUp() {
	end := socketOf(t.conn).end
	if end == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.unanswered == 0 && t.answered > 0 && time.Since(t.writes[t.answered-1].answered) > slowReply { // it has heard, and idles
			t.unlist(t.writes)
		}
		return
	}
	for due := time.Now().Add(slowReply); time.Now().Before(due); time.Sleep(time.Millisecond) {
		if t.replying.TryLock() {
			t.judge(end)
			t.replying.Unlock()
			return
		}
	}
}

// answer counts replies before it sends them, since the next command can follow at once.
func (t *trail) answer(replies int, send func() error) error {
	t.replying.Lock()
	defer t.replying.Unlock()
	t.mu.Lock()
	for t.unanswered -= replies; t.answered < len(t.writes); t.answered++ {
		t.writes[t.answered].answered = time.Now()
	}
	if t.gaveUp && t.servedOn.IsZero() {
		t.servedOn = time.Now()
	}
	t.mu.Unlock()
	t.unsent = send()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.unsent == nil && t.unanswered == 0 && !t.gaveUp { // the kernel delivers them, whatever becomes of the gateway
		t.unheard.notes.drop(t.writes...)
	}
	return t.unsent
}

// ended takes the reason why no more commands will arrive.
func (t *trail) ended(end error) {
	t.replying.Lock()
	defer t.replying.Unlock()
	t.judge(end)
	t.judged = true
}

func (t *trail) judge(end error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gaveUp || t.judged {
		return
	}
	socket := socketOf(t.conn)
	waited := socket.sinceData-socket.sinceAck >= glance
	unheard := (waited || time.Since(t.began) >= glance) && (t.unanswered > 0 || t.unsent != nil || t.missedReply(end, socket))
	if t.gaveUp = unheard || end == errNoMemory; t.gaveUp {
		t.hungUp = time.Now().Add(-socket.sinceAck - glance)
		defer t.unlist(t.writes) // once they can be found
		t.stale = t.late && waited && len(t.writes) == 0
		if t.unheard.add(t.writes...); errors.Is(end, io.EOF) {
			t.unheard.habits.Add(hostOf(t.conn), time.Now().Add(resendWait))
		}
	}
}

// missedReply reports whether a hang-up crossed the last reply.
func (t *trail) missedReply(end error, socket socket) bool {
	switch {
	case t.answered == 0:
		return false
	case errors.Is(end, io.EOF): // a close acknowledges all that came before it, and answers the rest with a reset
		return socket.unacknowledged || gone(t.conn, end)
	case errors.Is(end, syscall.ECONNRESET): // it closed with the reply unread, or it ends every connection so
		at := t.writes[t.answered-1].answered
		from, known, _ := t.unheard.habits.PeekOrAdd(hostOf(t.conn), time.Now())
		habit := known && t.began.After(from)
		return (!habit || at.Sub(t.began) >= slowReply) && time.Since(at) < slowReply
	}
	return false
}

// finish is for a connection whose commands have all been answered. A caller that had closed resets it, and one that listens acknowledges.
func (t *trail) finish(end error) {
	t.mu.Lock()
	servedOn := t.servedOn
	t.mu.Unlock()
	for due := time.Now().Add(lingerWait); !servedOn.IsZero() && time.Now().Before(due); time.Sleep(glance / 4) {
		acknowledged := !socketOf(t.conn).unacknowledged // a reset clears that too, so it is asked first
		if gone(t.conn, end) {
			return
		} else if acknowledged && time.Since(servedOn) >= glance {
			t.listens.Store(true)
			return
		}
	}
}

// socket is what the kernel knows of a connection. It is zero where that cannot be asked.
type socket struct {
	// sinceData and sinceAck are the ages of the caller's last data, and of its last packet of any kind.
	sinceData, sinceAck time.Duration
	unacknowledged      bool
	// end is what a read will give once the rest has been read, or nil while the caller may send more.
	end error
}
