package sim

// LacksUDP implements host.Line.
func (p *Process) LacksUDP() bool { return p.endpoint == nil || p.endpoint.LacksUDP() }
