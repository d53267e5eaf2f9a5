package link

// LacksUDP reports whether this endpoint's network seems to let no packets through.
func (e *Endpoint) LacksUDP() bool {
	return e.fallback.answered == -never || e.fallback.blocked(e.carrier.Elapsed())
}
