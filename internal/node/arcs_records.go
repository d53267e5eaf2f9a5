package node

import (
	"errors"
	"fmt"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var holdingsPrefix = []byte("nh")

// recordKey gives an arc one key for its data, and each archive of it another.
func recordKey(record *wire.Holding) []byte {
	key := record.Arc.Key(holdingsPrefix)
	if record.Duty == wire.DutyArchive {
		id := cohortOf(record)
		key = append(key, id[:]...)
	}
	return key
}

func cohortOf(record *wire.Holding) wire.Hash { return record.Lineage.Cohort.Hash() }

func save(record *wire.Holding) kv.Change {
	return kv.Change{Key: recordKey(record), Value: wire.Append(nil, record)}
}

func erase(record *wire.Holding) kv.Change { return kv.Change{Key: recordKey(record)} }

func recordOf(duty wire.Duty, cohort *lineage.Proved) *wire.Holding {
	return &wire.Holding{Duty: duty, Arc: cohort.Arc, Lineage: wire.Lineage{Links: cohort.Links, Cohort: cohort.Cohort.Cohort}}
}

func provedBy(record *wire.Holding) *lineage.Proved {
	cohort, err := lineage.NewCohort(record.Lineage.Cohort)
	must(err)
	return &lineage.Proved{Cohort: cohort, Links: record.Lineage.Links}
}

// Found records, on a founder's empty disk, that the charter's arcs begin empty. Nothing else
// ever lets a peer conclude that.
func Found(disk kv.Disk, self wire.Key, founding *wire.Founding) error {
	used := false
	disk.Scan(kv.Prefixed(holdingsPrefix), func(_, _ []byte) bool { used = true; return false })
	anchors := founding.Charter.Charter.Anchors
	if used || len(anchors) != len(founding.Cohorts) {
		return errors.New("founding needs an empty data directory, and a cohort for each of the charter's arcs")
	}
	var changes []kv.Change
	for i := range founding.Cohorts {
		if unchecked := (lineage.Cohort{Cohort: founding.Cohorts[i]}); !unchecked.Has(self) {
			continue
		}
		cohort, err := lineage.NewCohort(founding.Cohorts[i])
		if err != nil {
			return err
		}
		if cohort.Anchor() != anchors[i] {
			return fmt.Errorf("the cohort of arc %s is not the one that the charter names", cohort.Arc.Arc)
		}
		changes = append(changes, blocklog.Begin(cohort, false)...)
		changes = append(changes, save(recordOf(wire.DutyFollow, &lineage.Proved{Cohort: cohort})))
	}
	overlay.Seed(disk, self, founding)
	disk.Write(changes)
	return nil
}

func (as *arcs) loadHoldings() {
	as.locator.loadSeats()
	var records []*wire.Holding
	as.Disk.Scan(kv.Prefixed(holdingsPrefix), func(_, value []byte) bool {
		record := new(wire.Holding)
		if as.ParseHolding != nil {
			as.ParseHolding(value, record)
		} else {
			kv.MustParse(value, record)
		}
		records = append(records, record)
		return true
	})
	as.noteLostWrites(records)
	as.recovery.doubtDisk(records)
	for _, record := range records {
		if record.Duty != wire.DutyFollow && record.Duty != wire.DutyCopy || !canRun(&record.Lineage.Cohort) {
			as.storage.loadLeftover(record)
			continue
		}
		h := as.hold(provedBy(record))
		if record.Duty == wire.DutyFollow {
			as.contained(func() { h.replica = replica.Open(as.env, h.cohort) })()
		} else {
			as.startCopy(h)
		}
	}
}

// noteLostWrites keeps a peer whose store has gone back in time from vouching for what it holds.
func (as *arcs) noteLostWrites(records []*wire.Holding) {
	if as.Disk.Get(kv.LostWritesKey) == nil {
		return
	}
	as.Log.Error("the store has lost writes that it had synced, or is a copy: the peer will vote again once it has caught up from the other voters")
	changes := []kv.Change{{Key: kv.LostWritesKey}}
	for _, record := range records {
		if record.Duty == wire.DutyFollow || record.Duty == wire.DutyCopy {
			changes = append(changes, blocklog.LoseVoteHistory(as.Disk, cohortOf(record)))
		}
	}
	as.Disk.Write(changes, kv.Prefixed(intactPrefix))
}

// must guards what this peer itself checked and stored.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("%w: a record is unusable: %w", kv.ErrCorrupt, err))
	}
}

// outside lists the largest arcs that make up whole without part.
func outside(whole, part ring.Arc) []ring.Arc {
	var rest []ring.Arc
	for !part.Covers(whole) {
		halves := whole.Halves()
		if halves[1].Covers(part) {
			halves[0], halves[1] = halves[1], halves[0]
		}
		whole, rest = halves[0], append(rest, halves[1])
	}
	return rest
}
