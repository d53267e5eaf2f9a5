package commit

import "time"

// maxRecentBytes bounds the newer rows of a table, which may not have been checked yet.
const maxRecentBytes = 8 << 20

// recent is a table whose rows last for watchFor or more, unless maxNotes or maxRecentBytes of newer ones have come.
type recent[V any] struct {
	rows, older map[openKey]*V
	turned      time.Duration
	bytes       int
}

func (r *recent[V]) get(key openKey) *V {
	if row := r.rows[key]; row != nil {
		return row
	}
	return r.older[key]
}

func (r *recent[V]) put(key openKey, row *V, bytes int, now time.Duration) {
	r.charge(bytes, now)
	r.rows[key] = row
}

// charge makes room for a new row, or for more in an old one.
func (r *recent[V]) charge(bytes int, now time.Duration) {
	if r.rows == nil || now-r.turned >= watchFor || len(r.rows) >= maxNotes || r.bytes+bytes > maxRecentBytes {
		r.rows, r.older, r.turned, r.bytes = map[openKey]*V{}, r.rows, now, 0
	}
	r.bytes += bytes
}

func (r *recent[V]) drop(key openKey) {
	delete(r.rows, key)
	delete(r.older, key)
}
