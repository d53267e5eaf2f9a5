package commit

import "time"

// recent is a table whose rows last for watchFor or more, unless maxNotes newer ones have come.
type recent[V any] struct {
	rows, older map[openKey]*V
	turned      time.Duration
}

func (r *recent[V]) get(key openKey) *V {
	if row := r.rows[key]; row != nil {
		return row
	}
	return r.older[key]
}

func (r *recent[V]) put(key openKey, row *V, now time.Duration) {
	if r.rows == nil || now-r.turned >= watchFor || len(r.rows) >= maxNotes {
		r.rows, r.older, r.turned = map[openKey]*V{}, r.rows, now
	}
	r.rows[key] = row
}

func (r *recent[V]) drop(key openKey) {
	delete(r.rows, key)
	delete(r.older, key)
}
