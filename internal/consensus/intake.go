package consensus

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A large transaction would hold up its arc for as long as it took to leave the coordinator once
// for every voter. So one that does not fit the next block is first spread as a parcel, while
// other blocks go on, and joins the pool when a super-majority has it.

const (
	// maxSpreading bounds what has been offered and not yet proposed, so that voters still have it then.
	maxSpreading = parcel.MaxStoreBytes * 3 / 8
	// maxSpreadTime is about as long as a client lets one attempt live.
	maxSpreadTime = 25 * time.Second
	offerGap      = 2 * time.Second
	// The window grows while parcels take less than briskSpread, and shrinks when they take more.
	leastSpreading = 512 << 10
	briskSpread    = 1500 * time.Millisecond
	// maxCargoWait is how long an app's cargo may have waited for its turn before more is refused.
	maxCargoWait = time.Second
)

// intake is a coordinator's pool, and the large transactions on their way into it.
type intake struct {
	*txn.Pool
	r     *Replica
	alarm *host.Alarm
	// cargo is oldest first.
	cargo []*cargo
	// window is how many bytes may be on their way at once. More would only make all of them late.
	window int
	// took is how long the last parcel took, which had tookBytes.
	took      time.Duration
	tookBytes int
	// silent has a bit for each voter that did not answer the last offer, and so would not help.
	silent uint64
}

type cargo struct {
	entry  wire.Entry
	ticket wire.Ticket
	size   int
	came   time.Duration
	// parcel is nil while it waits for its turn.
	parcel         *parcel.Parcel
	began, offered time.Duration
	// due is when it will go on without the last voters, once a super-majority has it.
	due time.Duration
	// fresh is whether the parcel had not been spread before.
	fresh, pooled, gone bool
}

func (r *Replica) newIntake() *intake {
	in := &intake{Pool: txn.NewPool(), r: r, window: leastSpreading}
	in.alarm = host.NewAlarm(r.Host, in.review)
	return in
}

// appOf is zero for the unsigned steps, which take their turn as one app.
func appOf(entry *wire.Entry) wire.ID { return entry.Signed.Grant.Card.App }

func hasLarge(entry *wire.Entry) bool {
	for i := range entry.Signed.Txns {
		if parcel.Large(&entry.Signed.Txns[i]) {
			return true
		}
	}
	return false
}

// Len counts cargo too, so that voters who time it see blocks certified meanwhile.
func (in *intake) Len() int { return in.Pool.Len() + len(in.cargo) }

// Backlogged never refuses an app's small entries on account of its large ones.
func (in *intake) Backlogged(entry *wire.Entry, now time.Duration) bool {
	return in.Pool.Backlogged(entry, now) || hasLarge(entry) && len(entry.Evidence) == 0 &&
		slices.ContainsFunc(in.cargo, func(c *cargo) bool {
			return c.parcel == nil && appOf(&c.entry) == appOf(entry) && now-c.came > maxCargoWait
		})
}

// load is the bytes of the cargo that counts: one app's, and all.
func (in *intake) load(app wire.ID, counts func(*cargo) bool) (own, total int) {
	for _, c := range in.cargo {
		if !c.gone && counts(c) {
			if total += c.size; appOf(&c.entry) == app {
				own += c.size
			}
		}
	}
	return own, total
}

// fits lets an app have no more of a limit than is left free, so that there is room for another.
func (in *intake) fits(c *cargo, limit int, counts func(*cargo) bool) bool {
	own, total := in.load(appOf(&c.entry), counts)
	return own+total+c.size <= limit
}

// mayBegin lets each app spread one transaction whatever the window.
func (in *intake) mayBegin(c *cargo) bool {
	own, total := in.load(appOf(&c.entry), func(other *cargo) bool { return other.parcel != nil && !other.pooled })
	return (own == 0 || total+c.size <= in.window) && in.fits(c, maxSpreading, func(other *cargo) bool { return other.parcel != nil })
}

// Add is the pool's, but for large transactions. While any is being spread all are, since blocks
// would take the uplink from the parcels.
func (in *intake) Add(entry wire.Entry, now time.Duration) error {
	if !hasLarge(&entry) {
		return in.Pool.Add(entry, now)
	}
	for i, ticket := range txn.Tickets(&entry) {
		c := &cargo{entry: txn.Only(&entry, i), ticket: ticket, came: now}
		c.size = c.entry.Msgsize()
		switch {
		case !hasLarge(&c.entry) || len(in.cargo) == 0 && in.Bytes()+c.size <= in.BlockBytes:
			if err := in.Pool.Add(c.entry, now); err != nil {
				return err
			}
		case slices.ContainsFunc(in.cargo, func(other *cargo) bool { return other.ticket == ticket }):
		case !in.fits(c, maxDeskBytes, func(*cargo) bool { return true }):
			return errOverloaded
		default:
			in.cargo = append(in.cargo, c)
			in.alarm.Within(0)
		}
	}
	return nil
}

func (in *intake) proposed(b *block) {
	if len(in.cargo) == 0 || b.size < parcel.MinBytes {
		return
	}
	in.cargo = slices.DeleteFunc(in.cargo, func(c *cargo) bool {
		return c.pooled && slices.ContainsFunc(b.Results, func(result wire.Result) bool { return result.Ticket == c.ticket })
	})
	in.alarm.Within(0)
}

func (in *intake) review() {
	r, now := in.r, in.r.Host.Elapsed()
	for _, c := range in.cargo {
		switch {
		case c.pooled:
		case now-c.came > maxSpreadTime:
			in.drop(c)
		case c.parcel != nil:
			in.follow(c, now)
		case in.mayBegin(c):
			c.parcel, c.fresh = r.Parcels.Pack(&c.entry.Signed.Txns[0])
			c.began, c.offered = now, now
			r.sendToVoters(in.offer(c), 0)
			in.follow(c, now)
		case r.pastDeadline(&c.entry, min(in.took, in.took*time.Duration(c.size)/time.Duration(max(in.tookBytes, 1)))):
			in.drop(c) // it would be too late, and make those behind it late too
		}
	}
	if in.cargo = slices.DeleteFunc(in.cargo, func(c *cargo) bool { return c.gone }); len(in.cargo) > 0 {
		in.alarm.Within(poolPoll)
	}
}

// drop clears the desk too, so that a resend is taken as new.
func (in *intake) drop(c *cargo) {
	c.gone = true
	if s := in.r.desk.byTicket[c.ticket]; s != nil {
		in.r.desk.remove(s)
	}
}

// follow moves cargo to the pool once enough voters have it.
func (in *intake) follow(c *cargo, now time.Duration) {
	r := in.r
	var seats [wire.HasAll + 1]uint64
	for seat, voter := range r.cohort.Voters {
		if seat != r.seat && !r.down(voter.ID) {
			seats[c.parcel.HeldBy(voter.ID)] |= 1 << seat
		}
	}
	silent, fetching := seats[wire.HasNone], seats[wire.HasSome]
	spare := bits.OnesCount64(seats[wire.HasAll]) + 1 - r.cohort.Quorum()
	held := spare >= 0
	if held && c.due == 0 {
		// Some of the first may be liars, and then the block would wait for the next.
		c.due = now + (now-c.began)/4
	}
	if !held || silent|fetching != 0 && 2*spare < r.cohort.Faults() && now < c.due {
		if now-c.offered >= offerGap {
			c.offered = now
			r.sendToVoters(in.offer(c), seats[wire.HasAll])
		}
		return
	}
	c.pooled, in.silent = true, silent
	if r.lapsed(&c.entry) || in.AddHeld(c.entry, now) != nil {
		in.drop(c)
		return
	}
	if c.fresh {
		in.learn(c.size, now-c.began)
	}
	offer := in.offer(c)
	for _, standby := range r.cohort.Standbys {
		r.send(standby.ID, offer)
	}
	r.lead.wake.Within(0)
}

// learn takes in how long a parcel took. The coordinator sent all of it once in that time, which
// on a local network shows that the next could go in a block, and sooner.
func (in *intake) learn(size int, took time.Duration) {
	if in.took, in.tookBytes = took, size; took < briskSpread {
		in.window = min(in.window+size, maxSpreading)
	} else {
		in.window = max(in.window-size, leastSpreading)
	}
	broadcast := max(took, time.Millisecond) * time.Duration(len(in.r.cohort.Voters))
	growth := min(int(leastPatience/broadcast), maxGrowth)
	in.BlockBytes = min(max(in.BlockBytes, growth*size), txn.MaxBlockBytes)
}

func (in *intake) offer(c *cargo) *wire.ParcelOffer {
	r := in.r
	offer := &wire.ParcelOffer{Cohort: r.cohort.ID, Packing: c.parcel.Packing}
	for seat, voter := range r.cohort.Voters {
		if voter.Public && seat != r.seat && in.silent&(1<<seat) == 0 && !r.down(voter.ID) {
			offer.Helpers |= 1 << seat
		}
	}
	return offer
}

func (r *Replica) onParcelOffer(from wire.Key, offer *wire.ParcelOffer) {
	if from != r.Coordinator() {
		return
	}
	var helpers []wire.Key
	for seat, voter := range r.cohort.Voters {
		if offer.Helpers&(1<<seat) != 0 {
			helpers = append(helpers, voter.ID)
		}
	}
	r.Parcels.Take(from, &offer.Packing, helpers)
}
