package blocksync

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Standbys take committed blocks in batches, so that they check one certificate for many. The
// coordinator only tells them how far the arc has got. Each fetches from a voter of its own, its
// feeder, and moves on to the next if that leaves it behind.

const (
	feedDelay = 2 * time.Second
	feedBytes = 1 << 20
	// slowTries that bring some blocks count as one that brings none. After a flood a standby needs several, and must
	// not turn to the coordinator, whose uplink every request needs.
	slowTries = 4
)

// Feed is a coordinator's word to the standbys.
type Feed struct {
	fetcher *Fetcher
	alarm   *host.Alarm
	// told is the height that they were last told of, and bytes what has been committed since.
	told  uint64
	bytes int
}

// NewFeed makes one that has nothing to tell.
func NewFeed(fetcher *Fetcher) *Feed {
	f := &Feed{fetcher: fetcher, told: fetcher.Log.Root().Height}
	f.alarm = host.NewAlarm(fetcher.Host, f.tell)
	return f
}

// Close stops it.
func (f *Feed) Close() { f.alarm.Close() }

// Advanced follows anything that the voters can now pass on: a block of some size, or a certificate.
func (f *Feed) Advanced(bytes int) {
	f.bytes += bytes
	switch {
	case len(f.fetcher.Cohort.Standbys) == 0:
	case f.bytes > feedBytes:
		f.alarm.Within(0)
	default:
		f.alarm.Within(feedDelay)
	}
}

func (f *Feed) tell() {
	f.told, f.bytes = f.fetcher.Log.Root().Height, 0
	for _, standby := range f.fetcher.Cohort.Standbys {
		f.fetcher.Ask(standby.ID)
	}
}

// Finish sends an epoch's last blocks unasked, since some standbys are about to vote.
func (f *Feed) Finish() {
	members := f.fetcher.Roster
	if len(members.Cohort.Standbys) == 0 {
		return
	}
	chain := f.fetcher.Log.Chain(&wire.Fetch{Height: f.told}, nil)
	for _, standby := range members.Cohort.Standbys {
		members.SendEntries(standby.ID, chain)
	}
}

// feed gives a standby only what the voters leave of an uplink. One that gets nothing turns to the next feeder, and stays there.
func (f *Fetcher) feed(standby wire.Key, chain *wire.Chain) {
	if f.Backlog == nil || f.Backlog() <= f.QuorumRTT()/4 {
		f.Host.SendBulk(f.Peers.Addr(standby), f.Parcels.Abridge(f.Cohort.ID, standby, chain))
	}
}

// feeding is a standby's side.
type feeding struct {
	alarm *host.Alarm
	// turn picks the feeder, and tries counts those that have failed to bring the standby to target.
	turn, tries int
	target      uint64
	// from is the height at which the last try began.
	from    uint64
	waiting bool
}

// feeders are the voters that can be dialled, but for the coordinator unless it is the only one.
func (f *Fetcher) feeders() []wire.Key {
	others := slices.DeleteFunc(f.sources(), func(id wire.Key) bool { return id == f.Terms.Coordinator() })
	if len(others) == 0 {
		return []wire.Key{f.Terms.Coordinator()}
	}
	return others
}

// follow has a standby fetch up to the height that the coordinator has committed.
func (f *Fetcher) follow(height uint64) {
	if !f.fed.waiting {
		f.fed.target, f.fed.tries = height, 0
	}
	f.askFeeder()
}

func (f *Fetcher) askFeeder() {
	feeders := f.feeders()
	if feeder := feeders[(f.standbyPlace()+f.fed.turn)%len(feeders)]; !f.waiting {
		f.Parcels.TellNews(feeder)
		f.fetch(feeder)
	}
	f.fed.waiting, f.fed.from = true, f.Log.Root().Height
	f.fed.alarm.Within(f.Terms.Timeout() + roster.SendTime(feedBytes))
}

// checkFeeder counts blocks that are only certified, since voters hear of commits late.
func (f *Fetcher) checkFeeder() {
	f.fed.waiting = false
	if tip := f.Log.Certified(f.Voter.High()); f.Log.Root().Height >= f.fed.target || tip != nil && tip.Height >= f.fed.target {
		return
	}
	f.fed.turn++
	if f.fed.tries++; f.Log.Root().Height == f.fed.from {
		f.fed.tries += slowTries - 1
	}
	if f.fed.tries < slowTries*len(f.feeders()) {
		f.askFeeder()
	} else {
		f.fetch(f.Terms.Coordinator())
	}
}

// standbyPlace is this peer's index among the standbys, or -1.
func (f *Fetcher) standbyPlace() int {
	return slices.IndexFunc(f.Cohort.Standbys, func(m wire.Member) bool { return m.ID == f.Self })
}
