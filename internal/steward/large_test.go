package steward

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const day = 24 * time.Hour

// interrupt stops a draft once so many arcs have been surveyed, and lists the files that it leaves.
func (r *agedRing) interrupt(t testing.TB, after int) []string {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r.ada.Progress = func(string) {
		if after--; after == 0 {
			cancel()
		}
	}
	_, _, err := r.ada.DraftCheckpoint(ctx, r.access, Changes{})
	require.ErrorIs(t, err, context.Canceled)
	r.ada.Progress = nil
	files, err := filepath.Glob(filepath.Join(r.ada.path(surveyDir), "*.json"))
	require.NoError(t, err)
	return files
}

// draft has Ada draft and sign, and gives the file.
func (r *agedRing) draft(t testing.TB, changes Changes) string {
	path := filepath.Join(t.TempDir(), "checkpoint.json")
	draft, _, err := r.ada.DraftCheckpoint(t.Context(), r.access, changes)
	require.NoError(t, err)
	_, err = r.ada.SignCheckpointInto(t.Context(), draft, path)
	require.NoError(t, err)
	return path
}

// complete has Bo sign a file, and then everyone adopt it.
func (r *agedRing) complete(t testing.TB, path string) error {
	draft, err := readDraft(path)
	if err != nil {
		return err
	}
	if _, err := r.bo.SignCheckpointInto(t.Context(), draft, path); err != nil {
		return err
	}
	require.NoError(t, r.ada.trust.Adopt(&draft.Checkpoint))
	return r.trust.Adopt(&draft.Checkpoint)
}

func (r *agedRing) checkProvable(t testing.TB, path string) {
	draft, err := readDraft(path)
	require.NoError(t, err)
	v, err := r.bo.visit(r.access)
	require.NoError(t, err)
	defer v.loop.Close()
	require.NoError(t, r.bo.checkProvable(t.Context(), v, r.access.Patience, draft))
}

// moved lists the arcs that no longer have their first anchors.
func (r *agedRing) moved() (arcs []int) {
	for i, anchor := range r.trust.Charter().Anchors {
		if anchor.Epoch > 0 {
			arcs = append(arcs, i)
		}
	}
	return arcs
}

func TestAnInterruptedDraftGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	r := newAgedRing(t, 6, day)
	files := r.interrupt(t, 20)
	require.Less(t, len(files), 64)

	// One file is cut short, one has another arc's finding, and one is too old.
	require.NoError(t, os.Truncate(files[0], 5000))
	other, err := os.ReadFile(files[3])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files[1], other, 0o600))
	stale, err := jsonfile.Read[map[string]any](files[2])
	require.NoError(t, err)
	(*stale)["found"] = wire.TimeOf(time.Now().Add(-3 * day))
	require.NoError(t, jsonfile.Write(files[2], stale, jsonfile.Public))

	var saved []ring.Arc
	for _, anchor := range r.trust.Charter().Anchors {
		if slices.Contains(files[3:], r.ada.findingPath(anchor)) {
			saved = append(saved, anchor.Arc.Arc)
		}
	}
	device := []wire.Key{{1}}
	require.NoError(t, r.complete(t, r.draft(t, Changes{KeepAnchors: true, Revoke: device, Clients: device})), "a revocation comes between")
	r.takeServed()
	var lines []string
	r.ada.Progress = func(line string) { lines = append(lines, line) }
	path := r.draft(t, Changes{})
	served := r.takeServed()
	require.Len(t, served, 64-len(saved))
	require.False(t, slices.ContainsFunc(served, func(arc ring.Arc) bool { return slices.Contains(saved, arc) }))
	require.Contains(t, lines, "surveyed 64 of 64 arcs")
	require.NoDirExists(t, r.ada.path(surveyDir), "the draft's file is all that Bo needs")
	r.checkProvable(t, path)
	require.NoError(t, r.complete(t, path))
	require.Len(t, r.moved(), 64)
}

func TestTheOldestAnchorsAreRenewedFirst(t *testing.T) {
	t.Parallel()
	r := newAgedRing(t, 3, day)
	founded, anchors := r.trust.Charter().Issued, r.trust.Charter().Anchors
	for _, want := range [][]int{{0, 1, 2}, {0, 1, 2, 3, 4, 5}} {
		require.NoError(t, r.complete(t, r.draft(t, Changes{Oldest: 3})))
		require.Equal(t, want, r.moved())
		require.NoError(t, r.complete(t, r.draft(t, Changes{KeepAnchors: true, Dismiss: []wire.Key{{byte(len(want))}}})))
		require.Equal(t, founded, identity.OldestAnchor(r.trust.Charter()))
	}
	r.takeServed()
	require.NoError(t, r.complete(t, r.draft(t, Changes{Oldest: 3})))
	require.ElementsMatch(t, []ring.Arc{anchors[6].Arc.Arc, anchors[7].Arc.Arc, anchors[0].Arc.Arc}, r.takeServed())
	require.Greater(t, identity.OldestAnchor(r.trust.Charter()), founded.Add(day-time.Minute))
}

func TestASilentArcKeepsItsDateAndLeavesItsPlaceToTheNext(t *testing.T) {
	t.Parallel()
	r := newAgedRing(t, 2, day)
	founded := r.trust.Charter().Issued
	r.silence(r.trust.Charter().Anchors[1].Arc.Arc)
	r.access.Patience = 3 * time.Second
	require.NoError(t, r.complete(t, r.draft(t, Changes{Oldest: 3})))
	require.Equal(t, []int{0, 2, 3}, r.moved())
	require.Equal(t, founded, identity.OldestAnchor(r.trust.Charter()))
}

func TestABadDraftIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	r := newAgedRing(t, 1, day)
	path := r.draft(t, Changes{})
	good, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, json.Valid(good))
	foreign, err := os.ReadFile(newAgedRing(t, 1, day).draft(t, Changes{}))
	require.NoError(t, err)
	lastProof := func(file []byte) int { return bytes.LastIndex(file, []byte(",\n")) }
	overwritten := slices.Clone(good)
	copy(overwritten[len(good)-2000:], "AAAAAAAA")

	for _, bad := range []struct {
		file []byte
		want string
	}{
		{nil, "empty or cut short"},
		{good[:100], "empty or cut short"},
		{good[:len(good)/2], "empty or cut short"},
		{good[:lastProof(good)], "empty or cut short"},
		{good[:len(good)-2], "empty or cut short"},
		{slices.Concat(good, good), "more follows"},
		{[]byte("[]"), "not the kind of file"},
		{[]byte(`{"seed": "00"}`), "not the kind of file"},
		{overwritten, "get a new copy"},
		{slices.Concat(good[:lastProof(good)], []byte(",null]}")), "get a new copy"},
		{slices.Concat(good[:lastProof(good)], []byte("]}")), "without proof"},
		{slices.Concat(good[:lastProof(good)], foreign[lastProof(foreign):]), "does not hold"},
		{foreign, "another ring"},
	} {
		require.NoError(t, os.WriteFile(path, bad.file, 0o600))
		require.ErrorContains(t, r.complete(t, path), bad.want)
		after, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(bad.file, after))
	}
	last, err := jsonfile.Read[lastSigned](r.bo.path(signedFile))
	require.NoError(t, err)
	require.Zero(t, last.Serial)
	require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), good...), 0o600))
	require.NoError(t, r.complete(t, path), "as an editor may save it")
}

func TestADraftWithAnEarlierReleasesProofsIsSigned(t *testing.T) {
	t.Parallel()
	r := newAgedRing(t, 0, day)
	path := r.draft(t, Changes{})
	draft, err := readDraft(path)
	require.NoError(t, err)
	proof, err := draft.Proofs[0].unpack()
	require.NoError(t, err)
	require.NoError(t, jsonfile.Write(path, map[string]any{"checkpoint": draft.Checkpoint, "earlier": draft.Earlier, "proofs": []wire.Lineage{*proof}}, jsonfile.Public))
	require.NoError(t, r.complete(t, path))
	require.Len(t, r.moved(), 1)
}

// Its memory is all that the process has taken from the system, the made-up ring's included. So run it alone:
//
//	go test ./internal/steward -run '^$' -bench MonthOld/4096 -timeout 1h
func BenchmarkADraftOfMonthOldAnchors(b *testing.B) {
	for _, depth := range []uint8{7, 12} {
		b.Run(strconv.Itoa(1<<depth), func(b *testing.B) {
			for b.Loop() {
				r, began := newAgedRing(b, depth, 30*day), time.Now()
				report := func(step string) {
					var memory runtime.MemStats
					runtime.ReadMemStats(&memory)
					b.ReportMetric(float64(memory.Sys)/1e6, "peak-MB")
					b.ReportMetric(time.Since(began).Seconds(), step+"-s")
					began = time.Now()
				}
				saved := r.interrupt(b, 1<<depth/2)
				report("interrupted")
				r.takeServed()
				path := r.draft(b, Changes{})
				require.Len(b, r.takeServed(), 1<<depth-len(saved))
				report("resumed")
				r.checkProvable(b, path)
				report("recheck")
				require.NoError(b, r.complete(b, path))
				report("sign")
				require.Len(b, r.moved(), 1<<depth)
				file, err := os.Stat(path)
				require.NoError(b, err)
				b.ReportMetric(float64(file.Size())/1e6, "file-MB")
			}
		})
	}
}

func TestALateAnswerDoesNotBringBackALineageThatWasFreed(t *testing.T) {
	t.Parallel()
	r := newAgedRing(t, 0, day)
	v, err := r.ada.visit(r.access)
	require.NoError(t, err)
	defer v.loop.Close()
	cohort := r.unsigned(ring.Arc{})
	r.sign(cohort.Links)
	keeps := func() (kept bool) {
		v.loop.Call(func() {
			v.Receive(host.Sender{Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer}}}, &wire.Located{Lineage: cohort.Proof(r.trust, 0, wire.Hash{})})
			kept = v.Directory().Get(cohort.ID) != nil
		})
		return kept
	}
	var before, after bool
	require.NoError(t, v.eachAnchor(t.Context(), 1, 1, func(context.Context, int) error {
		before = keeps()
		v.leave(ring.Arc{})
		after = keeps()
		return nil
	}))
	require.True(t, before)
	require.False(t, after)
}

// A month-old lineage is a megabyte, and a second's work to check. `health` and `recover --all` ask every arc.
func TestAViewOfTheWholeRingFetchesNoLineage(t *testing.T) {
	t.Parallel()
	r := newAgedRing(t, 0, 20*time.Minute)
	r.access.Patience = time.Second // the made-up peer answers no checkup
	w, err := r.ada.Watch(r.access, false)
	require.NoError(t, err)
	defer w.Close()
	require.Eventually(t, func() bool { _, err := w.Survey(t.Context()); return err == nil }, time.Minute, pollEvery)
	require.False(t, r.wantedLineage.Load())
}
