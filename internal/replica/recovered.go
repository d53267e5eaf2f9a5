package replica

// Recovered reports whether the replica has learned, since it started, where the arc stands.
func (r *Replica) Recovered() bool { return r.voter.Recovered() }
