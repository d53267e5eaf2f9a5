package redis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	core "github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
)

const (
	// arcsAtOnce is how many pages one step of a walk reads.
	arcsAtOnce = 128
	// keptCursors has two for each SCAN that has not ended, so that a call can be repeated.
	keptCursors = 1024
	badCursor   = failure("ERR invalid cursor")
)

// walk is what is left of a pass through the keys that match. It never changes.
type walk struct {
	pattern, kind string
	stretches     []stretch
	// found has been read and not yet given out.
	found []string
	// earlier is the SCAN cursor that led to it.
	earlier uint64
}

// stretch is a part of the ring, and the cursor of its next page.
type stretch struct {
	ring.Arc
	cursor string
}

func newWalk(pattern, kind string) walk {
	return walk{pattern: pattern, kind: kind, stretches: []stretch{{}}}
}

// advance reads a page from each of many stretches.
func (s *Server) advance(ctx context.Context, w walk) (walk, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	some := w.stretches[:min(len(w.stretches), arcsAtOnce)]
	pages := make([]ringcohort.Page, len(some))
	reading, ctx := errgroup.WithContext(ctx)
	for i, part := range some {
		reading.Go(func() (err error) {
			pages[i], err = s.client.Names(ctx, onlyGroupOf(w.pattern), part.cursor, 8*ringcohort.MaxPageItems/len(some))
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return w, err
	}
	w.stretches, w.found = slices.Clone(w.stretches[len(some):]), slices.Clip(w.found)
	for i, page := range pages {
		// A stretch's first page shows how deep it is divided there.
		for _, rest := range some[i].After(core.ArcOf(page)) {
			w.stretches = append(w.stretches, stretch{rest, core.ScanFrom(rest)})
		}
		if core.ScansWithin(page.Next, core.ArcOf(page)) {
			w.stretches = append(w.stretches, stretch{core.ArcOf(page), page.Next})
		}
		for _, entry := range page.Entries {
			if countsAsKey(entry.Result) == 1 && matches(w.pattern, entry.Key) && (w.kind == "" || w.kind == typeName(entry.Result)) {
				w.found = append(w.found, entry.Key)
			}
		}
	}
	return w, nil
}

func parseScan(args []string) (w walk, count int64, refusal failure) {
	w, count = newWalk("*", ""), ringcohort.MaxTxnKeys
	for option := range slices.Chunk(args, 2) {
		valid := len(option) == 2
		switch name := strings.ToLower(option[0]); {
		case valid && name == "match":
			w.pattern = option[1]
		case valid && name == "type":
			w.kind = strings.ToLower(option[1])
		case valid && name == "count":
			if count, valid = integer(option[1]); !valid {
				return w, 0, notAnInteger
			}
		default:
			valid = false
		}
		if !valid || count < 1 {
			return w, 0, syntaxFailure
		}
	}
	// Libraries put a reply's keys into one MGET or DEL.
	return w, min(count, ringcohort.MaxTxnKeys), checkPattern(w.pattern)
}

func checkPattern(pattern string) failure {
	if len(pattern) > ringcohort.MaxKeyBytes {
		return "TOO_LARGE a pattern is at most 1 KiB"
	}
	return ""
}

func scan(ctx context.Context, s *session, args []string) any {
	cursor, err := strconv.ParseUint(args[0], 10, 64)
	if err != nil {
		return badCursor
	}
	w, count, refusal := parseScan(args[1:])
	if refusal != "" {
		return refusal
	}
	if saved, known := s.walks.Get(cursor); known && saved.pattern == w.pattern && saved.kind == w.kind {
		w = saved
	} else if cursor != 0 {
		return badCursor + ": it is too old, another gateway's, or of another MATCH or TYPE"
	}
	for steps := 0; len(w.found) == 0 && len(w.stretches) > 0 && (steps == 0 || steps < 4 && len(w.stretches) < arcsAtOnce); steps++ {
		if w, err = s.advance(ctx, w); err != nil {
			return err
		}
	}
	given, next := w.found[:min(len(w.found), int(count))], uint64(0)
	s.walks.Remove(w.earlier)
	if w.found, w.earlier = w.found[len(given):], cursor; len(w.found)+len(w.stretches) > 0 {
		next = 1 + rand.Uint64N(1<<52) // some clients keep it in a float
		s.walks.Add(next, w)
	}
	return []any{strconv.FormatUint(next, 10), replyOfKeys(given)}
}

func replyOfKeys(keys []string) []any {
	reply := make([]any, len(keys))
	for i, key := range keys {
		reply[i] = key
	}
	return reply
}

// walkAll gives each step a timeout of its own.
func (s *Server) walkAll(ctx context.Context, pattern string, visit func(keys []string) error) (err error) {
	ctx = callers.With(ctx, nil) // it keeps no page
	for w := newWalk(pattern, ""); len(w.stretches) > 0 && err == nil; w.found = nil {
		if w, err = s.advance(ctx, w); err == nil {
			err = visit(w.found)
		}
	}
	return err
}

func keysMatching(ctx context.Context, s *session, args []string) any {
	if refusal := checkPattern(args[0]); refusal != "" {
		return refusal
	}
	all, bytes := []any{}, 0
	if err := s.walkAll(ctx, args[0], func(keys []string) error {
		some := replyOfKeys(keys)
		if all, bytes = append(all, some...), bytes+sizeOf(some); bytes > maxReplyBytes {
			return errLongReply
		}
		return callers.Charge(ctx, sizeOf(some))
	}); err != nil {
		return err
	}
	return all
}

func flush(ctx context.Context, s *session, args []string) any {
	switch {
	case len(args) > 0 && !strings.EqualFold(args[0], "sync") && !strings.EqualFold(args[0], "async"):
		return syntaxFailure
	case !s.AllowFlush:
		return failure("DENIED this would delete all of the app's keys, those of its other interfaces too: start the gateway with --allow-flush")
	}
	if err := s.walkAll(ctx, "*", func(keys []string) error { return s.deleteAll(callers.With(ctx, nil), keys) }); err != nil {
		return fmt.Errorf("%w (some keys may have been deleted: run it again)", err)
	}
	return ok
}

func (s *Server) deleteAll(ctx context.Context, keys []string) error {
	var deleting errgroup.Group
	deleting.SetLimit(8)
	for some := range slices.Chunk(keys, ringcohort.MaxTxnKeys) {
		var txn ringcohort.Txn
		for _, key := range some {
			txn.Ops = append(txn.Ops, ringcohort.Op{Kind: ringcohort.OpDelete, Key: key})
		}
		deleting.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, s.timeout)
			defer cancel()
			_, err := s.client.Do(ctx, txn)
			return err
		})
	}
	return deleting.Wait()
}
