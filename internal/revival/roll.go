package revival

import (
	"math/bits"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// LapseAfter is how long an arc may be out before its voters must make sure that it was not recovered without them.
const LapseAfter = 12 * time.Hour

// rollLife is how long a member's word is good for.
const rollLife = 10 * time.Minute

// Roll is a voter's search for proof that its generation still stands. Stewards who accept loss can
// recover an arc from any one member, so it takes the word of all, or of voters that never left.
type Roll struct {
	host   host.Host
	trust  *identity.Trust
	cohort *lineage.Cohort
	query  wire.HaltQuery
	began  time.Time
	heard  map[wire.Key]bool
	// Shown is set by a voter that doubts its disk. It must also hold of a member before the roll has all of its word.
	Shown func(member wire.Key) bool
	// WentBack is set by one that knows. The others may have too, and f seated voters may have missed a saved write, so more must be seated.
	WentBack bool
	// Excused is set once the stewards have given up the missing members of one that knows. They have not given up writes, which takes a recovery.
	Excused bool
}

// NewRoll has heard from nobody but self.
func NewRoll(h host.Host, t *identity.Trust, self wire.Key, cohort *lineage.Cohort) *Roll {
	return &Roll{
		host: h, trust: t, cohort: cohort, began: h.Now(), heard: map[wire.Key]bool{self: true},
		query: wire.HaltQuery{Arc: cohort.Arc, Generation: cohort.Generation, Asker: self, Nonce: host.NewID(h)},
	}
}

// Stale reports whether what has been heard is too old to go by.
func (r *Roll) Stale() bool { return r.host.Now().Sub(r.began).Abs() > rollLife }

// Settled reports whether the generation stands. seated has a bit for each voter that has said, since the roll
// began, that it still votes. Half a super-majority of those is more than f, so one is honest and saw the arc work
// lately. The arc must also be able to work now, or a minority could vouch for each other in turn for ever.
//
// A voter that doubts its disk may have forgotten its own halt, so it needs a majority. Every recovery halts one of those.
func (r *Roll) Settled(seated uint64) bool {
	sound := bits.OnesCount64(seated)
	vouched := 2*sound >= r.cohort.Quorum()
	if r.Shown != nil {
		vouched = excessOverMinority(&r.cohort.Cohort, func(voter wire.Key) bool { return seated&(1<<r.cohort.Seat(voter)) != 0 }) > 0
	}
	answered := len(r.Open()) == 0
	return answered && !r.WentBack || (answered || r.Excused) && sound > r.cohort.Faults() || vouched && r.CouldServe(seated)
}

// CouldServe reports whether a super-majority of the voters are there, lapsed ones included.
func (r *Roll) CouldServe(seated uint64) bool {
	present := 0
	for seat, voter := range r.cohort.Voters {
		if seated&(1<<seat) != 0 || r.heard[voter.ID] {
			present++
		}
	}
	return present >= r.cohort.Quorum()
}

// Open has a query for each member whose word is missing. A revoked member cannot give one, and will take part in no recovery.
// But it may have the last copy of a write, so only an accepted outage ends the wait of a voter that doubts its disk.
func (r *Roll) Open() (queries []*wire.HaltQuery) {
	for _, member := range r.cohort.Members() {
		whole := r.heard[member.ID] || r.trust.Revoked(member.ID)
		if r.Shown != nil && member.ID != r.query.Asker {
			whole = r.heard[member.ID] && r.Shown(member.ID)
		}
		if !whole {
			query := r.query
			query.Member = member.ID
			queries = append(queries, &query)
		}
	}
	return queries
}

// Asked reports whether a query is one of this roll's.
func (r *Roll) Asked(query *wire.HaltQuery) bool {
	asked := r.query
	asked.Member = query.Member
	return *query == asked && r.cohort.Has(asked.Member)
}

// Hear counts an answer, and reports whether it was sound and new.
func (r *Roll) Hear(answer *wire.NotHalted) bool {
	asked := answer.Query
	if !r.Asked(&asked) || r.heard[asked.Member] ||
		!r.trust.Holds(identity.Claim{Key: asked.Member, Digest: queryDigest(r.trust, &asked), Signature: answer.Signature}) {
		return false
	}
	r.heard[asked.Member] = true
	return true
}

// SignNotHalted answers a query.
func SignNotHalted(t *identity.Trust, signer identity.Signer, query *wire.HaltQuery) *wire.NotHalted {
	return &wire.NotHalted{Query: *query, Signature: signer.Sign(queryDigest(t, query))}
}

func queryDigest(t *identity.Trust, query *wire.HaltQuery) wire.Hash {
	return t.Digest("not halted", query)
}
