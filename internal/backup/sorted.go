package backup

import (
	"bytes"
	"cmp"
	"slices"
)

// An export is sorted by key, and the ring's order is of no use for that. So the spool is sorted in runs
// that fit in memory. They go to its end, and are merged from there.
const (
	runBytes = 4 << 20
	// A merge holds one frame of each run. A line that is longer than one stays where it was first written.
	runFrameBytes = 16 << 10
	// Over runsAtOnce are first merged into fewer, which takes 4 GiB of lines.
	runsAtOnce = 1024
)

// sorted is a spool that takes no more reads.
type sorted struct {
	*spool
	// bounds has where each run begins, and where the last ends.
	bounds []int64
	// frame has the rows of a run that have yet to be written.
	frame []byte
}

func (s *spool) sort(runBytes, runsAtOnce int, progress func(rows int)) (*sorted, error) {
	all, c := &sorted{spool: s, bounds: []int64{s.size}}, s.held.cursor()
	var rows []byte
	var starts []int
	done := 0
	_, err := s.eachRead(func(r row, frame int64) (err error) {
		if s.held.dropped && !s.held.look(c, string(r.key)).held {
			return nil
		}
		if r.number = 0; len(r.line) > runFrameBytes {
			r.line, r.number = nil, uint64(frame)
		}
		if starts, rows = append(starts, len(rows)), r.appendTo(rows); len(rows) >= runBytes {
			err = all.addRun(rows, starts)
			rows, starts, done = rows[:0], starts[:0], done+len(starts)
			progress(done)
		}
		return err
	})
	err = cmp.Or(c.close(), err, all.addRun(rows, starts))
	for err == nil && len(all.bounds) > 1+runsAtOnce {
		bounds := all.bounds
		all.bounds = []int64{s.size}
		for ; len(bounds) > 1 && err == nil; bounds = bounds[min(runsAtOnce, len(bounds)-1):] {
			err = cmp.Or(all.merge(bounds[:min(1+runsAtOnce, len(bounds))], all.addRow), all.endRun())
		}
	}
	return all, err
}

// addRun puts a key's later rows first.
func (s *sorted) addRun(rows []byte, starts []int) error {
	slices.SortFunc(starts, func(a, b int) int {
		keyA, _ := cutField(rows[a:])
		keyB, _ := cutField(rows[b:])
		return cmp.Or(bytes.Compare(keyA, keyB), b-a)
	})
	for _, start := range starts {
		r, _ := cutRow(rows[start:])
		if err := s.addRow(r); err != nil {
			return err
		}
	}
	return s.endRun()
}

func (s *sorted) addRow(r row) error {
	if s.frame = r.appendTo(s.frame); len(s.frame) < runFrameBytes {
		return nil
	}
	return s.endFrame()
}

func (s *sorted) endFrame() (err error) {
	if len(s.frame) > 0 {
		err, s.frame = s.appendFrame(s.frame, ofRun), s.frame[:0]
	}
	return err
}

func (s *sorted) endRun() error {
	err := s.endFrame()
	s.bounds = append(s.bounds, s.size)
	return err
}

// run is what is left of one during a merge.
type run struct {
	first     row
	rest      []byte
	next, end int64
}

// eachLine visits each key's last line, without its end, in the order of the keys.
func (s *sorted) eachLine(visit func(line []byte)) error {
	return s.merge(s.bounds, func(r row) error {
		line, err := s.lineOf(r)
		if err == nil {
			visit(line)
		}
		return err
	})
}

// merge visits each key's last row in some runs.
func (s *sorted) merge(bounds []int64, visit func(row) error) (err error) {
	var queue []*run
	for i, end := range bounds[1:] {
		if queue, err = s.enqueue(queue, &run{next: bounds[i], end: end}); err != nil {
			return err
		}
	}
	var previous []byte
	for len(queue) > 0 && err == nil {
		least := queue[len(queue)-1]
		if !bytes.Equal(least.first.key, previous) {
			if err := visit(least.first); err != nil {
				return err
			}
		}
		previous = least.first.key
		queue, err = s.enqueue(queue[:len(queue)-1], least)
	}
	return err
}

// enqueue moves a run to its next row, if it has one. The queue ends with the least key's latest run.
func (s *sorted) enqueue(queue []*run, r *run) (_ []*run, err error) {
	if len(r.rest) == 0 && r.next < r.end {
		r.rest, r.next, err = s.frameAt(r.next, ofRun)
	}
	if len(r.rest) == 0 {
		return queue, err
	}
	r.first, r.rest = cutRow(r.rest)
	at, _ := slices.BinarySearchFunc(queue, r, func(a, b *run) int {
		return cmp.Or(bytes.Compare(b.first.key, a.first.key), cmp.Compare(a.end, b.end))
	})
	return slices.Insert(queue, at, r), nil
}

func (s *sorted) lineOf(r row) ([]byte, error) {
	if len(r.line) > 0 {
		return r.line, nil
	}
	rows, _, err := s.frameAt(int64(r.number), ofReads)
	var read row
	for err == nil && !bytes.Equal(read.key, r.key) {
		read, rows = cutRow(rows)
	}
	return read.line, err
}
