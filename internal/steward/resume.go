package steward

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A survey saves what it finds under each anchor in a file of its own, until its draft is signed. That keeps the
// proofs out of memory, and lets the next survey go on where one was interrupted.

const (
	// smallProofBytes is as much as is cheaper to keep in memory, and to ask for again.
	smallProofBytes = 8 << 10
	// findingLife and draftLife together are within the time that holders keep a path from a new anchor.
	findingLife = draftLife / 5
)

type savedFinding struct {
	Found   wire.Time     `json:"found"`
	Anchors []wire.Anchor `json:"anchors"`
}

func (s *Steward) findingPath(old wire.Anchor) string {
	return filepath.Join(s.path(surveyDir), fmt.Sprintf("%x.json", old.Cohort[:]))
}

// saveFinding moves a finding's proofs to disk, unless they are small. An interruption does not waste them.
func (s *Steward) saveFinding(ctx context.Context, old wire.Anchor, f *finding) error {
	size := 0
	for i := range f.proofs {
		size += len(f.proofs[i].text)
	}
	if size <= smallProofBytes {
		return nil
	}
	return writeWithProofs(context.WithoutCancel(ctx), s.findingPath(old), savedFinding{f.renewed, f.anchors}, f.proofs)
}

// resumeFinding gives a saved finding if it renews the whole of an anchor, is recent, and its proofs hold. Any other arc is asked again.
func (s *Steward) resumeFinding(t *identity.Trust, from wire.Hash, old wire.Anchor) (f finding, ok bool) {
	rest, proofs, err := readApart(s.findingPath(old))
	if err != nil {
		return f, false
	}
	saved, err := jsonfile.Parse[savedFinding](rest)
	if now := wire.TimeOf(time.Now()); err != nil || saved.Found > now || saved.Found.Add(findingLife) < now {
		return f, false
	}
	var shown []wire.Anchor
	for i := range proofs {
		if err := proofs[i].checkAndNote(t, from); err != nil {
			return f, false
		}
		shown = append(shown, proofs[i].shown...)
	}
	proved := slices.DeleteFunc(saved.Anchors, func(a wire.Anchor) bool { return !slices.Contains(shown, a) })
	f = finding{anchors: cover(old.Arc.Arc, proved, nil), proofs: proofs, serves: true, resumed: true, renewed: saved.Found}
	return f, f.anchors != nil
}

// warnOfResumed matters to a steward who means to retire a cohort that has ended since.
func (s *Steward) warnOfResumed(found []finding) {
	resumed := slices.DeleteFunc(slices.Clone(found), func(f finding) bool { return !f.resumed })
	if len(resumed) > 0 && s.Warn != nil {
		s.Warn(fmt.Sprintf("%d arcs get the cohorts that an interrupted draft found. To retire a later one, make another checkpoint", len(resumed)))
	}
}
