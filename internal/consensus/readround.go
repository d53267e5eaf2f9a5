package consensus

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator, or a voter that stands in, gathers reads into rounds and collects the signatures.
// What a voter may sign is for package safety.

const (
	// Each round costs every voter a signature and two messages. So while another round or a block
	// is out, reads wait to share one, for a part of the time that rounds are taking: voters that
	// fall behind then get fewer. manyReads are worth a round anyway.
	readGap        = 10 * time.Millisecond
	maxReadGap     = 120 * time.Millisecond
	roundsInFlight = 3
	manyReads      = 256
	// readLife is how long a read may wait before its client is taken to have moved on.
	readLife        = 5 * time.Second
	maxWaitingReads = 1 << 15
	maxRoundQueries = 2048
	maxRoundBytes   = 2 << 20
	maxReadRounds   = 64
	// slowBytes is the size from which a client is told to wait for an answer.
	slowBytes = 64 << 10
)

type waitingRead struct {
	safety.Question
	client host.Addr
	since  time.Duration
	// intentAt counts the commits and resolutions that had come when an intent last stood in the way.
	intentAt uint64
	// large is set if its answer was found to need room in the window.
	large bool
}

type readRound struct {
	id      uint64
	sent    time.Duration
	reads   []waitingRead
	answers []wire.Answer
	size    int
	tree    merkle.Tree
	vote    wire.ReadVote
	digest  wire.Hash
	ballots ballots
	// large is how much of size counts against the window.
	large int
}

type reads struct {
	waiting []waitingRead
	rounds  []*readRound
	takes   host.Pace
	// lastLarge is whether the last round had large answers, which the window paces instead.
	lastLarge bool
	sent      time.Duration
	window    window
}

func (s *reads) behindIntents() (queries []*wire.Query) {
	for _, read := range s.waiting {
		if read.intentAt != 0 {
			queries = append(queries, read.Query())
		}
	}
	return queries
}

func (s *reads) clients() (clients []host.Addr) {
	all := slices.Clone(s.waiting)
	for _, round := range s.rounds {
		all = append(all, round.reads...)
	}
	for _, read := range all {
		clients = append(clients, read.client)
	}
	return clients
}

// Read queues a client's queries, and reports false if this peer does not coordinate.
func (r *Replica) Read(from host.Sender, read *wire.Read) bool {
	l := r.lead
	if r.Out() {
		hashes := make([]wire.Hash, len(read.Queries))
		for i := range read.Queries {
			hashes[i] = read.Queries[i].Hash()
		}
		r.refuse(from.Addr, hashes, errNoQuorum)
	}
	if l == nil {
		r.standIn(from, read)
		return false
	}
	now := r.Host.Elapsed()
	for i := range read.Queries {
		query := &read.Queries[i]
		err := txn.AdmitQuery(from.Grant, r.cohort.Arc.Arc, query)
		if err == nil && len(l.reads.waiting) >= maxWaitingReads {
			err = errOverloaded
		}
		if err == nil {
			l.reads.waiting = append(l.reads.waiting, waitingRead{Question: r.safety.Ask(query), client: from.Addr, since: now})
		} else if read.Cohort == r.cohort.ID {
			r.refuse(from.Addr, []wire.Hash{query.Hash()}, err)
		}
	}
	l.wake.Within(0)
	return true
}

// sendReads starts a round of its own, unless the reads can soon share one.
func (r *Replica) sendReads() {
	l, now := r.lead, r.Host.Elapsed()
	s := &l.reads
	if len(s.rounds) > 0 {
		patience := r.patience() / 2
		for len(s.rounds) > 0 && now-s.rounds[0].sent >= patience {
			r.paceAnswers(s, s.rounds[0])
			s.waiting = append(s.rounds[0].reads, s.waiting...)
			s.rounds = s.rounds[1:]
		}
		l.wake.Within(patience)
	}
	if len(s.waiting) == 0 {
		return
	}
	if wait := s.sent + r.gapBetweenRounds() - now; wait > 0 && (len(s.rounds) > 0 || l.flight != nil) {
		l.wake.Within(wait)
		return
	}
	view, wrap := r.leadsView()
	if round := r.takeReads(view); round != nil {
		r.sendToVoters(wrap(round), r.absent())
		l.wake.Within(readGap)
	} else if len(s.waiting) > 0 {
		l.wake.Within(readLife / 4)
	}
}

func (r *Replica) gapBetweenRounds() time.Duration {
	switch s := &r.lead.reads; {
	case r.Out():
		return r.patience() / 2
	case len(s.waiting) >= manyReads || s.lastLarge:
		return readGap
	default:
		return min(max(s.takes.Mean/roundsInFlight, readGap), maxReadGap)
	}
}

// takeReads answers the waiting reads that the voters will sign, given what they were last told.
func (r *Replica) takeReads(view *txn.View) *wire.ReadRound {
	l, now := r.lead, r.Host.Elapsed()
	s := &l.reads
	if len(s.waiting) == 0 || len(s.rounds) >= maxReadRounds {
		return nil
	}
	state := r.readState()
	round := &readRound{sent: now}
	s.waiting = slices.DeleteFunc(s.waiting, func(read waitingRead) bool { return now-read.since > readLife })
	still, news := s.waiting[:0], 1+r.root.Height+r.desk.resolutions
	for _, read := range s.waiting {
		if read.intentAt != news && len(round.reads) < maxRoundQueries && round.size < maxRoundBytes &&
			state.Fresh(read.Query(), max(read.Known(), heightOf(l.announced))) {
			if r.answer(s, round, view, &read) {
				continue
			}
			if read.intentAt = 0; !read.large {
				read.intentAt = news
			}
		}
		still = append(still, read)
	}
	if s.waiting = still; len(round.reads) == 0 {
		return nil
	}
	return r.openRound(s, round)
}

// answer adds a read and its answer to a round, unless an intent or the window stands in the way.
func (r *Replica) answer(s *reads, round *readRound, view *txn.View, read *waitingRead) bool {
	if read.large && s.full(round.large) {
		return false
	}
	answer, ok := view.Answer(read.Query())
	size := answer.Msgsize()
	if read.large = ok && size >= largeBytes; !ok || read.large && s.full(round.large) {
		return false
	}
	if size >= slowBytes { // not sooner: while a read waits for the window, other voters can help
		r.Host.Send(read.client, &wire.Coming{Query: answer.Query, Bytes: uint32(size)})
	}
	if round.size += size + read.Query().Msgsize(); read.large {
		round.large += size
	}
	round.reads, round.answers = append(round.reads, *read), append(round.answers, answer)
	return true
}

// openRound signs a round's answers, and gives the message that asks the other voters to.
func (r *Replica) openRound(s *reads, round *readRound) *wire.ReadRound {
	questions := make([]safety.Question, len(round.reads))
	for i, read := range round.reads {
		questions[i] = read.Question
	}
	signed, err := r.safety.SignReads(r.readState(), questions, round.answers)
	if err != nil {
		return nil // their clients ask again
	}
	round.id = r.Host.Rand().Uint64()
	ask := &wire.ReadRound{Cohort: r.cohort.ID, ID: round.id, Height: r.root.Height, Queries: make([]wire.Query, len(round.reads))}
	for i, read := range round.reads {
		ask.Queries[i] = *read.Query()
	}
	round.vote, round.tree = signed.Vote, signed.Tree
	round.digest = r.Trust.Digest(lineage.PurposeRead, &round.vote)
	ask.Answers = round.vote.Answers
	s.rounds, s.sent, s.lastLarge = append(s.rounds, round), round.sent, round.large > 0
	r.send(r.self, &wire.ReadBallot{Cohort: r.cohort.ID, ID: round.id, Signature: signed.Signature})
	return ask
}

func (r *Replica) onReadBallot(seat int, ballot *wire.ReadBallot) {
	s := &r.standIns
	if r.lead != nil {
		s = &r.lead.reads
	}
	i := slices.IndexFunc(s.rounds, func(round *readRound) bool { return round.id == ballot.ID })
	if i < 0 {
		return
	}
	round := s.rounds[i]
	round.ballots.add(r, seat, round.digest, ballot.Signature)
	quorum, ok := round.ballots.verified(r, allSeats)
	if !ok {
		r.doubtIfOutvoted(&round.ballots)
		return
	}
	r.paceAnswers(s, round)
	s.rounds = slices.Delete(s.rounds, i, i+1)
	s.takes.Measure(r.Host.Elapsed() - round.sent)
	var replies outbox[wire.ProvenAnswer]
	for i, read := range round.reads {
		replies.add(read.client, wire.ProvenAnswer{Answer: round.answers[i], Index: uint32(i), Path: round.tree.Path(i)})
	}
	for i, client := range replies.clients {
		r.Host.Send(client, &wire.Answers{Vote: round.vote, Quorum: quorum, Answers: replies.items[i]})
	}
	if r.lead != nil && len(s.waiting) > 0 {
		r.lead.wake.Within(0)
	}
}
