package peer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/nap"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/store"
)

const (
	// damagedDir, in data/, has the stores that were found corrupt, in case one is the last copy of something.
	damagedDir = "data.damaged"
	unfinished = damagedDir + ".partial"
	// asideGrace lets a peer with a new store learn of all its arcs, and its owner see the warning.
	asideGrace = time.Hour
	asidePoll  = 10 * time.Second
)

// setAside moves the store's files and not data/ itself, which may be a link or a disk of its own.
// The mark stays until the end, so that the next start finishes a move that was cut short.
// Either of two such stores may be the one with the data, so a later one goes inside the first.
func (p *Peer) setAside() error {
	_ = p.files.Remove(p.inData(store.BallastFile)) // if it is there
	if err := errors.Join(p.leaveMark(damagedMark), p.files.MkdirAll(p.inData(unfinished), 0o700)); err != nil {
		return err
	}
	names, err := store.Files(p.files, p.inData(""))
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := p.files.Rename(p.inData(name), p.files.PathJoin(p.inData(unfinished), name)); err != nil {
			return err
		}
	}
	to := p.inData(damagedDir)
	if _, err := p.files.Stat(to); err == nil {
		to = p.files.PathJoin(to, time.Now().UTC().Format("20060102T150405.000000000"))
	}
	if err := p.files.Rename(p.inData(unfinished), to); err != nil {
		return err
	}
	return p.files.Remove(p.inData(damagedMark))
}

// asides gives the places that hold stores which were set aside, and when the last one was.
func (p *Peer) asides() (paths []string, last time.Time) {
	for _, path := range []string{p.inData(damagedDir), p.inData(unfinished), p.home.path(damagedDir)} { // the third is the first release's
		if info, err := p.files.Stat(path); err == nil {
			if paths = append(paths, path); info.ModTime().After(last) {
				last = info.ModTime()
			}
		}
	}
	return paths, last
}

func (p *Peer) asideWarnings() (warnings []string) {
	paths, _ := p.asides()
	for _, path := range paths {
		warnings = append(warnings, fmt.Sprintf("a corrupt store was set aside in %s: check the disk. It is erased once this peer's arcs are current again, and those nearby serve", path))
	}
	return warnings
}

// nearbyArcsAreHeld asks the ring, since an arc that has no holder left invites nobody, and so is in no status.
func (p *Peer) nearbyArcsAreHeld(ctx context.Context) bool {
	answer := make(chan bool, 1)
	if p.call(func() { p.node.CheckNearbyArcs(func(held bool) { answer <- held }) }) != nil {
		return false
	}
	select {
	case held := <-answer:
		return held
	case <-ctx.Done():
		return false
	}
}

// eraseAsides waits until no such store can be the last copy of anything, since no purge reaches their deleted values.
// It does not wait for a copy that lacks room, since others have that arc, and the room may be the store's.
func (p *Peer) eraseAsides(ctx context.Context, log *slog.Logger) {
	for paths, last := p.asides(); len(paths) > 0; paths, last = p.asides() {
		if !nap.Pause(ctx, asidePoll) {
			return
		}
		behind := slices.ContainsFunc(p.Status().Arcs, func(arc node.ArcStatus) bool { return !arc.Current && !arc.CopyLacksRoom })
		if behind || time.Since(last).Abs() < asideGrace || !p.nearbyArcsAreHeld(ctx) {
			continue
		}
		for _, path := range paths {
			if err := p.files.RemoveAll(path); err != nil {
				log.Warn("cannot erase the store that was set aside", "error", err)
				return
			}
		}
	}
}
