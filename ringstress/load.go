package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

// reasonOf is empty for earlier releases, which give none.
var reasonOf = func(*ringcohort.Error) ringcohort.Code { return "" }

// codeOf says "full" of a possible resend too, whose own sending must then change nothing.
func codeOf(err error) string {
	if e, ok := errors.AsType[*ringcohort.Error](err); ok && reasonOf(e) == "full" {
		return "full"
	}
	for code, target := range map[string]error{"not_found": ringcohort.ErrNotFound, "check_failed": ringcohort.ErrCheckFailed,
		"unavailable": ringcohort.ErrUnavailable, "unknown": ringcohort.ErrOutcomeUnknown, "full": ringcohort.ErrFull} {
		if errors.Is(err, target) {
			return code
		}
	}
	if err != nil {
		return "other"
	}
	return "ok"
}

func answered(code string) bool { return code == "ok" || code == "not_found" || code == "check_failed" }

// meter gathers outcomes and waits for one window at a time.
type meter struct {
	mu sync.Mutex
	w  window
}

type window struct {
	waits   []time.Duration // of answered requests
	failed  map[string]int
	slowest time.Duration // of failures
}

func (m *meter) note(due time.Duration, err error) {
	took, code := now()-due, codeOf(err)
	m.mu.Lock()
	defer m.mu.Unlock()
	if answered(code) {
		m.w.waits = append(m.w.waits, took)
		return
	}
	if m.w.failed == nil {
		m.w.failed = map[string]int{}
	}
	m.w.failed[code]++
	m.w.slowest = max(m.w.slowest, took)
}

func (m *meter) take() window {
	m.mu.Lock()
	w := m.w
	m.w = window{}
	m.mu.Unlock()
	slices.Sort(w.waits)
	return w
}

func (w window) ms(q float64) float64 {
	if len(w.waits) == 0 {
		return 0
	}
	return w.waits[int(q*float64(len(w.waits)-1))].Seconds() * 1000
}

func (w window) failures() (n int) {
	for _, count := range w.failed {
		n += count
	}
	return n
}

func (w window) String() string {
	s := fmt.Sprintf("ok=%d p50=%.1f p99=%.0f max=%.0f", len(w.waits), w.ms(.5), w.ms(.99), w.ms(1))
	if w.failed != nil {
		s += fmt.Sprintf(" FAILED=%v slowest=%.0f", w.failed, w.slowest.Seconds()*1000)
	}
	return s
}

// offer starts requests at a fixed rate for a time, whatever becomes of them. Waits run from when each was due.
func offer(wg *sync.WaitGroup, rate float64, d time.Duration, m *meter, request func(i int) error) {
	start := now()
	for i := range int(rate * d.Seconds()) {
		due := start + time.Duration(float64(i)/rate*1e9)
		if wait := due - now(); wait > 0 {
			time.Sleep(wait)
		}
		wg.Go(func() { m.note(due, request(i)) })
	}
}

// record is 1 to 2 KB that depend only on the key.
func record(key string) []byte {
	source := rand.NewChaCha8(sha256.Sum256([]byte(key)))
	value := make([]byte, 1000+source.Uint64()%1001)
	get(source.Read(value))
	return value
}

func parallel(workers, n int, do func(i int)) {
	var wg sync.WaitGroup
	next := make(chan int)
	for range workers {
		wg.Go(func() {
			for i := range next {
				do(i)
			}
		})
	}
	for i := range n {
		next <- i
	}
	close(next)
	wg.Wait()
}
