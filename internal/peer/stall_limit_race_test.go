//go:build race

package peer_test

import "time"

// Under the race detector the writes alone take over 5 s.
const stallLimit = time.Minute
