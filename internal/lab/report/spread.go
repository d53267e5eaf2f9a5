package report

import (
	"fmt"
	"slices"
)

// Spread is some numbers' median, 99th percentile and greatest.
type Spread struct {
	P50 int `json:"p50"`
	P99 int `json:"p99"`
	Max int `json:"max"`
}

func (s Spread) String() string { return fmt.Sprintf("%d/%d/%d", s.P50, s.P99, s.Max) }

// SpreadOf sorts the numbers. It is all zeros if there are none.
func SpreadOf(numbers []int) Spread {
	if slices.Sort(numbers); len(numbers) == 0 {
		return Spread{}
	}
	return Spread{numbers[len(numbers)/2], numbers[len(numbers)*99/100], numbers[len(numbers)-1]}
}
