//go:build !(linux || darwin)

package transport

import "math"

func processLimits() Machine { return Machine{Files: math.MaxInt64, MemoryBytes: math.MaxInt64} }
