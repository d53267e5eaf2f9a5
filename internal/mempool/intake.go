package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxUploads bounds the requests that wait for clearance. An app may have no more than is left free.
	maxUploads = 1024
	// fadeRatio is how many times its own length a slow write is remembered.
	fadeRatio = 4
)

// Intake says which large writes clients may send a peer: as many bytes at once as it has lately taken in and
// passed on in good time. All its arcs share one, as they do its line. The rest are refused before their bytes are spent.
//
// It binds nobody. A write that comes uncleared is taken or refused like any other.
type Intake struct {
	host  host.Host
	alarm *host.Alarm
	// waiting have asked, and cleared may be sent or are pending.
	waiting, cleared []*upload
	window           int
	// took is how long the last one needed to be ready for a block, which was at tookAt.
	took, tookAt time.Duration
	// turns is when each app last had one cleared.
	turns map[wire.ID]time.Duration
	// bluffed is when each card last failed to send what it was cleared for, and appBluffed when any of an app's did.
	bluffed    map[wire.Key]time.Duration
	appBluffed map[wire.ID]time.Duration
}

// upload is one large write for one arc.
type upload struct {
	wire.RequestToSend
	pool   *Mempool
	client host.Addr
	app    wire.ID
	// since is when it was asked for, and then when it was cleared.
	since   time.Duration
	arrived bool
	// doubt lets it hold up only those that are doubted as much, until it arrives.
	doubt doubt
}

// doubt says who has lately bluffed. An app can make any number of cards.
type doubt uint8

const (
	doubtsApp doubt = iota + 1
	doubtsCard
)

func (in *Intake) noteBluff(u *upload) {
	remember(in.bluffed, u.client.ID, in.host.Elapsed())
	remember(in.appBluffed, u.app, in.host.Elapsed())
}

// NewIntake makes one that has measured nothing.
func NewIntake(h host.Host) *Intake {
	in := &Intake{host: h, window: leastSpreading, turns: map[wire.ID]time.Duration{}, bluffed: map[wire.Key]time.Duration{}, appBluffed: map[wire.ID]time.Duration{}}
	in.alarm = host.NewAlarm(h, in.review)
	return in
}

// RequestToSend answers a client that has a large write, within maxTurnWait.
func (m *Mempool) RequestToSend(from host.Sender, request *wire.RequestToSend) {
	in := m.Intake
	u := &upload{RequestToSend: *request, pool: m, client: from.Addr, app: from.Grant.Card.App, since: m.Host.Elapsed()}
	u.Bytes = min(max(u.Bytes, maxSharedBytes), wire.MaxMessageBytes)
	if at, ok := in.bluffed[from.ID]; ok && u.since-at < starvedAfter {
		u.doubt = doubtsCard
	} else if at, ok := in.appBluffed[u.app]; ok && u.since-at < starvedAfter {
		u.doubt = doubtsApp
	}
	same := func(other *upload) bool { return other.Request == u.Request && other.app == u.app }
	switch own, _ := loadOf(in.waiting, u.app); {
	case m.Seat < 0:
	case m.QuorumLost():
		m.Refuse(from.Addr, []wire.Hash{u.Request}, roster.ErrNoQuorum)
	case m.byTicket[wire.Ticket{Body: u.Request, Step: wire.StepVote}] != nil || slices.ContainsFunc(in.cleared, same):
		u.clear()
	case slices.ContainsFunc(in.waiting, func(other *upload) bool { return same(other) && other.pool == m && other.client == u.client }):
	case m.queue == nil && m.resting() || own+len(in.waiting) >= maxUploads:
		u.refuse()
	default:
		in.waiting = append(in.waiting, u)
		in.alarm.Within(0)
	}
}

func (u *upload) clear() {
	u.pool.Host.Send(u.client, &wire.ClearToSend{Cohort: u.Cohort, Request: u.Request})
}

func (u *upload) refuse() { u.pool.Refuse(u.client, []wire.Hash{u.Request}, roster.ErrOverloaded) }

// mustWait reports whether a write would be too late, queue behind another of its app's, or only be relayed while this
// peer's own arcs have work. The last measure fades, or one slow write would keep all others out.
func (in *Intake) mustWait(u *upload, ownWork bool) bool {
	now := in.host.Elapsed()
	needs := in.took - (now-in.tookAt)/fadeRatio
	if needs >= briskSpread && u.Deadline < wire.TimeOf(in.host.Now()).Add(min(needs, tardy)+u.pool.Terms.Timeout()) {
		return true
	}
	if u.coordinates() {
		return u.pool.queue.keptWaiting(u.app, now)
	}
	return ownWork
}

func (u *upload) coordinates() bool { return u.pool.queue != nil }

func (u *upload) holdsUp(other *upload) bool { return u.arrived || u.doubt <= other.doubt }

// loadOf is how many of some uploads are one app's, and the bytes of all.
func loadOf(uploads []*upload, app wire.ID) (own, bytes int) {
	for _, u := range uploads {
		if bytes += int(u.Bytes); u.app == app {
			own++
		}
	}
	return own, bytes
}

// review has apps take turns, each with the write that has longest to live.
func (in *Intake) review() {
	now := in.host.Elapsed()
	in.cleared = slices.DeleteFunc(in.cleared, func(u *upload) bool {
		lapsed := !u.arrived && now-u.since > maxTurnWait+roster.SendTime(int(u.Bytes))
		if lapsed {
			in.noteBluff(u)
		}
		return lapsed
	})
	ownWork := slices.ContainsFunc(in.waiting, (*upload).coordinates) || slices.ContainsFunc(in.cleared, (*upload).coordinates)
	for ready := slices.DeleteFunc(slices.Clone(in.waiting), func(u *upload) bool { return in.mustWait(u, ownWork) }); len(ready) > 0; {
		u := slices.MinFunc(ready, func(a, b *upload) int {
			return cmp.Or(cmp.Compare(in.turns[a.app], in.turns[b.app]), cmp.Compare(b.Deadline, a.Deadline))
		})
		if !in.hasRoom(u) {
			ready = slices.DeleteFunc(ready, u.holdsUp)
			continue
		}
		is := func(other *upload) bool { return other == u }
		ready, in.waiting = slices.DeleteFunc(ready, is), slices.DeleteFunc(in.waiting, is)
		u.since, in.cleared = now, append(in.cleared, u)
		remember(in.turns, u.app, now)
		u.clear()
	}
	for len(in.waiting) > 0 && now-in.waiting[0].since >= maxTurnWait {
		in.waiting[0].refuse()
		in.waiting[0], in.waiting = nil, in.waiting[1:]
	}
	if len(in.waiting) > 0 {
		in.alarm.Within(Poll)
	}
}

// hasRoom lets a second app pass the window, if the first fills it with far more, or with what it fails to send.
func (in *Intake) hasRoom(u *upload) bool {
	ahead := slices.DeleteFunc(slices.Clone(in.cleared), func(other *upload) bool { return !other.holdsUp(u) })
	own, bytes := loadOf(ahead, u.app)
	if len(ahead) == 0 || bytes+int(u.Bytes) <= in.window {
		return true
	}
	first := ahead[0]
	firsts, _ := loadOf(ahead, first.app)
	return own == 0 && firsts == len(ahead) && (bytes > 2*int(u.Bytes) || !first.arrived && in.host.Elapsed()-first.since > maxTurnWait/2)
}

func (in *Intake) find(m *Mempool, ticket wire.Ticket) int {
	return slices.IndexFunc(in.cleared, func(u *upload) bool {
		return u.pool == m && ticket == wire.Ticket{Body: u.Request, Step: wire.StepVote}
	})
}

// arrived follows each new request of a mempool.
func (in *Intake) arrived(m *Mempool, s *request) {
	if i := in.find(m, s.ticket); i >= 0 {
		u := in.cleared[i]
		if 2*s.size < int(u.Bytes) {
			in.noteBluff(u)
		}
		u.arrived, u.Bytes = true, uint32(s.size)
		if u.doubt != 0 { // or its sender's delay would pass for this peer's
			u.since = in.host.Elapsed()
		}
	}
}

// left follows each request that is ready for a block, answered or dropped. A window that is in use grows while that is soon.
func (in *Intake) left(m *Mempool, ticket wire.Ticket) {
	i := in.find(m, ticket)
	if i < 0 {
		return
	}
	u, now := in.cleared[i], in.host.Elapsed()
	if m.queue != nil {
		in.took, in.tookAt = now-u.since, now
	}
	if _, bytes := loadOf(in.cleared, u.app); now-u.since >= briskSpread {
		in.window = max(in.window-int(u.Bytes), leastSpreading)
	} else {
		in.window = max(in.window, min(max(in.window, bytes)+int(u.Bytes), 2*bytes, maxSpreading))
	}
	in.cleared = slices.Delete(in.cleared, i, i+1)
	in.alarm.Within(0)
}

// forget follows the end of a mempool's epoch. A client that is refused asks again, and so hears of the next.
func (in *Intake) forget(m *Mempool) {
	ended := func(u *upload) bool { return u.pool == m }
	for _, u := range in.waiting {
		if ended(u) {
			u.refuse()
		}
	}
	in.waiting, in.cleared = slices.DeleteFunc(in.waiting, ended), slices.DeleteFunc(in.cleared, ended)
}
