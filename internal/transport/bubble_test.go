package transport

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// inBubble runs a test in simulated time, on one processor. In Go 1.26 a bubble's timers share one context of
// the race detector, which crashes if two processors fire them at once. It is not for parallel tests.
func inBubble(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
