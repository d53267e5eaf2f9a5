package replica

import "github.com/lanternfield/ringcohort/internal/wire"

// What only placement asks of a replica.

// Recovered reports whether the replica has learned, since it started, where the arc stands.
func (r *Replica) Recovered() bool { return r.voter.Recovered() }

// Excuse drops any summons of a voter that is copying the arc.
func (r *Replica) Excuse(id wire.Key) { r.challenger.Excuse(id) }
