package local

import (
	"slices"
	"time"
)

const (
	// In a page, one thread does everything. So the first reads get a headStart on the network and the chores, and a chore
	// gives way after each choreSlice.
	headStart  = 250 * time.Millisecond
	choreSlice = 12 * time.Millisecond
)

// tend does the chores, and sends the writes that another tab has left, until the copy ends.
func (c *Copy) tend() {
	ticks := time.NewTicker(c.ring.Timeout)
	defer ticks.Stop()
	for turn := uint64(0); ; {
		select { // a failure of the store is told by the next call
		case <-c.untidy:
			c.tidy()
			c.index()
		case <-c.log.store.Nudged():
			_ = c.read(func() error { return nil })
		case <-ticks.C:
			_ = c.read(func() error {
				if len(c.log.waiting()) > 0 && c.log.turn == turn {
					c.sending.wanted.Ring()
				}
				turn = c.log.turn
				return nil
			})
		case <-c.ring.Closed:
			c.stop()
			return
		case <-c.life.Done():
			return
		}
	}
}

// tidy takes any snapshot that is due. The log serves without it.
func (c *Copy) tidy() {
	c.peek(func() {
		if c.log.needsSnapshot() {
			_ = c.log.snapshot(c.log.number + 1)
		}
	})
}

func (c *Copy) noteSearch(tests []test) {
	for _, t := range tests {
		for _, col := range t.columns {
			if !slices.Contains(c.log.searched, col) && !slices.Contains(c.newColumns, col) && len(c.newColumns) < maxFields {
				c.newColumns = append(c.newColumns, col)
				c.untidy.Ring()
			}
		}
	}
}

// index makes the columns that have been searched, in each chunk that lacks them. A search makes any that it finds missing.
func (c *Copy) index() {
	var news []column
	if c.peek(func() { news, c.newColumns = c.newColumns, nil }); news != nil {
		_, _ = c.update(func() (*event, error) { return &event{searched: news}, nil })
	}
	for i, more := 0, true; c.life.Err() == nil; time.Sleep(time.Millisecond) {
		c.peek(func() {
			for began := time.Now(); time.Since(began) < choreSlice; i++ {
				if more = i < len(c.log.table) && len(c.log.searched) > 0; !more {
					return
				}
				if rows, err := c.log.table[i].open(c.log.sealer); err == nil {
					c.log.table[i].columns.judge(rows, []test{{columns: c.log.searched}})
				}
			}
		})
		if !more {
			return
		}
	}
}
