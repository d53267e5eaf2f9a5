package netmodel

import (
	"math"
	"time"
)

// These are Linux's, for CUBIC (RFC 9438). Windows count packets.
const (
	initialWindow = 10
	minWindow     = 2
	maxWindow     = 4 << 20 / segmentBytes
	cubicBeta     = 0.7
	cubicScale    = 0.4
	// renoGain is the least growth in a round trip. At 1% loss it is all the growth that there is.
	renoGain = 3 * (1 - cubicBeta) / (1 + cubicBeta)
)

// window is a congestion window.
type window struct {
	size, threshold float32
	// peak is the size that the last loss, at reduced, cut short.
	peak    float32
	reduced time.Duration
}

func newWindow() window { return window{size: initialWindow, threshold: maxWindow, reduced: -Never} }

func (w *window) slowStart() bool { return w.size < w.threshold }

func (w *window) grow(now time.Duration, acked int32) {
	gain := float64(acked)
	if !w.slowStart() {
		past := (now - w.reduced).Seconds() - math.Cbrt(max(float64(w.peak-w.threshold), 0)/cubicScale)
		size := float64(w.size)
		target := float64(w.peak) + cubicScale*past*past*past
		gain *= max(renoGain, min(target-size, size/2)) / size
	}
	w.size = min(w.size+float32(gain), maxWindow)
}

// lose shrinks the window, once for all the packets that were out together.
func (w *window) lose(now, sent time.Duration) (shrunk bool) {
	if sent < w.reduced {
		return false
	}
	if w.size < w.peak {
		w.peak = w.size * (1 + cubicBeta) / 2
	} else {
		w.peak = w.size
	}
	w.size = max(w.size*cubicBeta, minWindow)
	w.threshold, w.reduced = w.size, now
	return true
}

// rest halves a large window for each timeout that a connection was idle for.
func (w *window) rest(timeouts time.Duration) {
	if timeouts > 0 && w.size > initialWindow {
		w.threshold = max(w.threshold, w.size*3/4)
		w.size = max(w.size/float32(int64(1)<<min(timeouts, 32)), initialWindow)
	}
}
