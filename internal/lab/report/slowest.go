package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// Slowest splits the waits of the slowest 1% of the answered requests, new clients' included.
type Slowest struct {
	Read  *Causes `json:"read,omitzero"`
	Write *Causes `json:"write,omitzero"`
}

// Causes are means over some requests.
type Causes struct {
	Requests int     `json:"requests"`
	MeanMs   float64 `json:"mean_ms"`
	// ByCause adds up to MeanMs. ByMessage has the part of it in which a message was on its way.
	ByCause   map[string]float64 `json:"by_cause_ms"`
	ByMessage map[string]float64 `json:"by_message_ms"`
}

// slowestOf is nil if the run was not traced.
func slowestOf(splits []record.Split, from, to time.Duration) *Slowest {
	var reads, writes []*record.Split
	for i := range splits {
		switch split := &splits[i]; {
		case split.Due < from || split.Due >= to:
		case split.Class == record.Read:
			reads = append(reads, split)
		default:
			writes = append(writes, split)
		}
	}
	if len(reads)+len(writes) == 0 {
		return nil
	}
	return &Slowest{Read: causesOf(reads), Write: causesOf(writes)}
}

func causesOf(splits []*record.Split) *Causes {
	if len(splits) == 0 {
		return nil
	}
	slices.SortStableFunc(splits, func(a, b *record.Split) int { return cmp.Compare(b.Wait, a.Wait) })
	splits = splits[:(len(splits)+99)/100]
	c := &Causes{Requests: len(splits), ByCause: map[string]float64{}, ByMessage: map[string]float64{}}
	share := func(took time.Duration) float64 { return 1000 * took.Seconds() / float64(len(splits)) }
	for _, split := range splits {
		c.MeanMs += share(split.Wait)
		for _, part := range split.Parts {
			c.ByCause[part.Cause] += share(part.Took)
			if part.Message != "" {
				c.ByMessage[part.Message] += share(part.Took)
			}
		}
	}
	return c
}

func (c *Causes) String() string {
	return fmt.Sprintf("%.0f ms: %s; on the way: %s", c.MeanMs, largest(c.ByCause, 1), largest(c.ByMessage, 1))
}

// largest names the figures that are 1% of their total or more, largest first.
func largest(figures map[string]float64, unit float64) string {
	names := slices.SortedFunc(maps.Keys(figures), func(a, b string) int { return cmp.Or(cmp.Compare(figures[b], figures[a]), cmp.Compare(a, b)) })
	var total float64
	for _, name := range names {
		total += figures[name]
	}
	var texts []string
	for _, name := range names {
		if figures[name] >= total/100 {
			texts = append(texts, fmt.Sprintf("%s %.1f", name, figures[name]/unit))
		}
	}
	return strings.Join(texts, ", ")
}
