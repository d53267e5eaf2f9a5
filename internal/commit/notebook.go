package commit

import (
	"slices"
	"time"
)

// A signed attempt outlives its process, in the kernel's buffers or at a peer. So none is signed until a note of it is
// stored where the next driver will look. A note at Close, or with the error, would miss a crash and a quick restart.

// Notebook stores notes of the writes that may yet apply.
type Notebook interface {
	// Write stores a new note, and gives its name. It calls done as a later event. After an error, the writes are refused.
	Write(writes []UnsettledWrite, done func(error)) (name string)
	// Erase drops a note, or a recalled source, once all of its writes are settled.
	Erase(name string)
	// Erased reports whether any driver has dropped a note.
	Erased(name string) bool
	// Age is how long ago a note that has not been erased was written.
	Age(name string) time.Duration
}

// notes is a driver's use of its Notebook. One is written at a time, for all the attempts that have been dated meanwhile.
type notes struct {
	book    Notebook
	writing bool
	waiting []*run
	// holders counts the runs and the unsettled writes that need each note.
	holders map[string]int
}

// UseNotebook is for a driver that has had no request yet.
func (d *Driver) UseNotebook(book Notebook) { d.notes = notes{book: book, holders: map[string]int{}} }

func (n *notes) hold(name string) {
	if n.book != nil && name != "" {
		n.holders[name]++
	}
}

func (n *notes) release(name string) {
	switch n.holders[name] {
	case 0:
	case 1:
		delete(n.holders, name)
		n.book.Erase(name)
	default:
		n.holders[name]--
	}
}

func (r *run) ended() bool { return r.done == nil }

// sendOnceNoted takes runs whose next attempts are dated.
func (d *Driver) sendOnceNoted(runs []*run) {
	var harmless []*run
	for _, r := range runs {
		if d.notes.book != nil && slices.ContainsFunc(r.txn.Ops, changesKey) {
			d.notes.waiting = append(d.notes.waiting, r)
		} else {
			harmless = append(harmless, r)
		}
	}
	d.send(harmless)
	d.writeNote()
}

func (d *Driver) writeNote() {
	n := &d.notes
	if n.writing {
		return
	}
	runs := slices.DeleteFunc(n.waiting, (*run).ended)
	if n.waiting = nil; len(runs) == 0 {
		return
	}
	writes := make([]UnsettledWrite, len(runs))
	for i, r := range runs {
		writes[i] = r.asUnsettled()
	}
	var name string
	n.writing = true
	name = n.book.Write(writes, func(err error) {
		for _, r := range runs {
			if err != nil && !r.ended() {
				r.turnAway(Unavailable, "a write is noted before it is sent, and that failed: "+err.Error())
			}
		}
		runs = slices.DeleteFunc(runs, (*run).ended)
		for _, r := range runs {
			n.hold(name)
			n.release(r.note) // the new one covers its earlier attempts too
			r.note = name
		}
		n.release(name)
		n.writing = false
		d.send(runs)
		d.writeNote()
	})
	n.hold(name)
}
