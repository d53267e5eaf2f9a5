package backup

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/lanternfield/ringcohort"
)

// No client can tell loans' records from kept ids. So the check of a resumed import would count its first run's loans, and
// allow for them again. One that could be refused for that keeps a key until it ends, whose name has what lasted at first.

const begunMark = "begun-"

// isBegunNote leaves out one that an export has taken along.
func (f *footprint) isBegunNote(key string) bool {
	return f.isLeftover(key) && strings.Contains(key, "/"+begunMark)
}

// resume gives the lasting bytes without an earlier run's loans, and chooses this run's note if it needs one.
// slack is what the quota has beyond the file and its allowance for loans.
func (f *footprint) resume(lasting, loans, slack int64) int64 {
	for key := range f.live {
		_, number, _ := strings.Cut(key, begunMark)
		if first, err := strconv.ParseInt(number, 10, 64); err == nil && f.isBegunNote(key) {
			delete(f.live, key) // so that no trade takes it
			return max(min(lasting, first), lasting-loans)
		}
	}
	if !f.keepsOthers && lasting <= slack && lasting+loans > slack {
		f.note = f.padding + begunMark + strconv.FormatInt(lasting, 10)
	}
	return lasting
}

// noteBegun writes the note, if there is to be one and it has room.
func (f *footprint) noteBegun(ctx context.Context, c Client, notes map[string]uint64) error {
	if f.note == "" || notes[f.note] != 0 {
		return nil
	}
	reply, err := c.Do(ctx, ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpPut, Key: f.note}}})
	if err == nil {
		notes[f.note] = reply.Results[0].Version
	} else if errors.Is(err, ringcohort.ErrFull) {
		return nil
	}
	return err
}

// takeNotes moves them out of a survey's other keys.
func (f *footprint) takeNotes(found survey) map[string]uint64 {
	notes := map[string]uint64{}
	for key, version := range found.others {
		if f.isBegunNote(key) {
			notes[key] = version
			delete(found.others, key)
		}
	}
	return notes
}
