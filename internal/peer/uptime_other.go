//go:build !linux

package peer

import "time"

// uptime takes a step of the clock for a sleep, which errs on the safe side.
func uptime() time.Duration { return time.Duration(time.Now().UnixNano()) }
