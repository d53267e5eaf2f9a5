//go:build !unix

package peer

import "time"

func usedCPU() (used time.Duration, known bool) { return 0, false }
