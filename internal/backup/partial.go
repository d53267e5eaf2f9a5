package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Partial says what an export lacks. It is the file's first line, which no earlier release takes for a key.
type Partial struct {
	Group       string   `json:"group,omitempty"`
	MissingArcs []string `json:"missing_arcs,omitempty"`
	// Flaw is what is wrong with the app's accounts.
	Flaw string `json:"flaw,omitempty"`
}

type heading struct {
	Partial *Partial `json:"partial"`
}

func (p *Partial) lacksKeys() bool { return p != nil && (p.Flaw == "" || len(p.MissingArcs) > 0) }

func (p *Partial) String() string {
	switch {
	case p.Group != "":
		return fmt.Sprintf("holds only the group %q", p.Group)
	case p.lacksKeys():
		return fmt.Sprintf("lacks the keys of the arcs %q", p.MissingArcs)
	}
	return "is no whole backup: " + p.Flaw
}

func partialOf(part snapshot.Part, flaw string) *Partial {
	if part.Group == "" && len(part.Without) == 0 && flaw == "" {
		return nil
	}
	p := &Partial{Group: strings.ToValidUTF8(part.Group, "\ufffd"), Flaw: flaw}
	for _, arc := range slices.SortedFunc(slices.Values(part.Without), func(a, b ring.Arc) int { return cmp.Compare(a.Start, b.Start) }) {
		p.MissingArcs = append(p.MissingArcs, arc.String())
	}
	return p
}

// parseHeading gives nil for any other line.
func parseHeading(line []byte) *Partial {
	var h heading
	if txnjson.Unmarshal(line, &h) != nil {
		return nil
	}
	return h.Partial
}

// IsWhole reports whether a file may be a whole export that has keys.
func IsWhole(export io.ReadSeeker) bool {
	hasKeys := false
	state, err := eachRecord(context.Background(), export, func(*entry) error {
		hasKeys = true
		return nil
	})
	return state.partial == nil && (hasKeys || err != nil)
}

// IsIntact reports whether a file's checksum bears it out.
func IsIntact(export io.ReadSeeker) bool {
	state, _ := eachRecord(context.Background(), export, func(*entry) error { return nil })
	return state.integrity == intact
}

// before puts the heading, if there is one, ahead of some lines.
func (p *Partial) before(eachLine func(visit func([]byte)) error) func(visit func([]byte)) error {
	return func(visit func([]byte)) error {
		if p != nil {
			var line bytes.Buffer
			if err := txnjson.Write(&line, heading{p}); err != nil {
				return err
			}
			visit(bytes.TrimSpace(line.Bytes()))
		}
		return eachLine(visit)
	}
}

// oneGroup is a Client whose scans ask only a group's arc.
type oneGroup struct {
	Client
	source snapshot.Client
	part   snapshot.Part
}

func (g oneGroup) Scan(ctx context.Context, cursor string, limit int) (ringcohort.Page, error) {
	return g.part.List(ctx, g.source, cursor, limit)
}

// passOver leaves an arc out of all the rest of an export, once it has failed to give a page.
func (x *exporter) passOver(ctx context.Context, span ring.Arc, failed bool) (ring.Arc, bool) {
	var silent ring.Arc
	if c, ok := x.Client.(snapshot.Client); failed && ok && x.AllowMissing {
		silent = snapshot.Silent(ctx, c, span)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if silent.Depth > 0 && ctx.Err() == nil {
		x.part.Without = append(x.part.Without, silent)
	}
	return x.part.Omits(span.Start)
}
