package host

// Line is a Host that knows what its own network carries.
type Line interface {
	// LacksUDP reports whether all its messages have to take TCP.
	LacksUDP() bool
}
