package peer

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/lanternfield/ringcohort/internal/nap"
)

// Each thread that Go may use wakes to look for work whenever another finds some. A peer at its usual load needs a
// twentieth of a core, and would pay a fifth more for that. So it has one thread until it is busy, and then all.

const (
	// A peer is busy once it takes busyShare of a core, until it has taken under half of that for calmLooks looks.
	busyShare = 0.4
	calmLooks = 10
)

// threads decides, from each second's share of a core, whether a peer is busy.
type threads struct{ looksLeft int }

func (t *threads) busy(share float64) bool {
	if share >= busyShare || t.looksLeft > 0 && share >= busyShare/2 {
		t.looksLeft = calmLooks
	} else if t.looksLeft > 0 {
		t.looksLeft--
	}
	return t.looksLeft > 0
}

// FitThreads does that for the process until ctx ends, unless GOMAXPROCS has set the number.
func FitThreads(ctx context.Context) { fitThreads(ctx, usedCPU) }

func fitThreads(ctx context.Context, usedCPU func() (time.Duration, bool)) {
	used, known := usedCPU()
	if !known || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	t, wasBusy, looked := threads{looksLeft: 1}, true, time.Now()
	for nap.Sleep(time.Second); ctx.Err() == nil; nap.Sleep(time.Second) {
		total, _ := usedCPU()
		busy := t.busy(float64(total-used) / float64(time.Since(looked)))
		if busy && !wasBusy {
			runtime.SetDefaultGOMAXPROCS()
		} else if !busy && wasBusy {
			runtime.GOMAXPROCS(1)
		}
		used, wasBusy, looked = total, busy, time.Now()
	}
}
