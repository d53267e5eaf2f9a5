package transport

// LacksUDP implements host.Line.
func (l *Loop) LacksUDP() bool { return l.socket == nil || l.socket.endpoint.LacksUDP() }
