package wire

import "time"

const (
	// MaxClockLead is how far a block's time may be ahead of a voter's clock.
	MaxClockLead = 30 * time.Second
	// MaxClockLag is how far it may be behind. It stops a coordinator from freezing time, which would stop requests expiring.
	MaxClockLag = 5 * time.Minute
)
