package record

import "time"

// ShortestPause is the least that is recorded. No voter gives up on another that soon.
const ShortestPause = 100 * time.Millisecond

// Pause is a time, outside the plan, in which a peer's machine did not run it.
type Pause struct {
	Peer     int
	From, To time.Duration
}

// Pause notes one, unless it is too short to matter.
func (r *Recorder) Pause(pause Pause) {
	if pause.To-pause.From >= ShortestPause {
		add(r, &r.record.Pauses, pause)
	}
}
