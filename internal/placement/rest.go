package placement

import (
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
)

// An arc that is shed alone stays within the reach, so the reach's dwell does not keep it away. It has a dwell of its own:
// the peer declines it, unless it pleads, until there has been room for it throughout. That doubles each time it is shed again.

var restsPrefix = []byte("p/rest/")

// storedRest is a record under restsPrefix, in fixed-width fields.
type storedRest struct {
	Arc       ring.Arc
	Reversals int32
	Over      bool
}

type rest struct {
	storedRest
	// bytes is the arc's size when it was shed, or the least that a voter has given since. It is 0 after a restart.
	bytes  uint64
	fitted spell
}

func loadRests(disk kv.Reader) (rests []*rest) {
	disk.Scan(kv.Prefixed(restsPrefix), func(_, value []byte) bool {
		r := new(rest)
		if _, err := binary.Decode(value, binary.BigEndian, &r.storedRest); err == nil {
			rests = append(rests, r)
		}
		return true
	})
	return rests
}

func (o *offer) saveRest(r *rest) {
	record, _ := binary.Append(nil, binary.BigEndian, &r.storedRest) // its size is fixed
	o.disk.Write([]kv.Change{{Key: r.Arc.Key(restsPrefix), Value: record}})
}

func (o *offer) beginRest(shed room.Stored) {
	r := &rest{storedRest: storedRest{Arc: shed.Arc}, bytes: shed.Bytes}
	if i := slices.IndexFunc(o.rests, func(r *rest) bool { return r.Arc == shed.Arc }); i >= 0 {
		if r.Reversals = o.rests[i].Reversals; o.rests[i].Over {
			r.Reversals++
		}
		o.rests = slices.Delete(o.rests, i, i+1)
	}
	o.rests = append(o.rests, r)
	o.saveRest(r)
}

func (o *offer) reviewRests(budget float64) {
	for _, r := range o.rests {
		fits := !r.Over && r.bytes <= o.roomFor(r.Arc, uint64(acceptShare*budget), o.held)
		if r.fitted.note(fits, o.host.Elapsed(), doubled(o.damping.Dwell, int(r.Reversals), maxDwell)) {
			r.Over = true
			o.saveRest(r)
		}
	}
}

// resting reports whether an arc must still stay away. A size that is too small can only begin the dwell sooner.
func (o *offer) resting(arc ring.Arc, bytes uint64) (resting bool) {
	for _, r := range o.rests {
		if !r.Over && r.Arc == arc {
			r.bytes, resting = min(r.bytes, bytes), true
		}
	}
	return resting
}
