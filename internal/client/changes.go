package client

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A page ends before a locked key, so in a busy group each may have a sequel. After uncutAfter of those, a reader has the group's locks drained.
	uncutAfter    = 2
	maxUnfinished = 1024
)

// Changes is a page of what has happened to a group since a cursor.
type Changes struct {
	// Entries has each key that was written, as it is now.
	Entries []Entry
	Deleted []string
	// Unreadable has the keys that were written, and are left out of Entries.
	Unreadable []Unreadable
	Cursor     string
	// More is whether another page is ready. If not, the reader's copy is the group at one instant.
	More bool
	// Reset says that the cursor was too old, and that this is a first page: drop the copy.
	Reset bool
}

func (c *Changes) empty() bool {
	return len(c.Entries)+len(c.Deleted)+len(c.Unreadable) == 0 && !c.More && !c.Reset
}

// logCursor is a place in a group's change log. A reader first lists the group, and then follows the log from where it ended at the first page.
type logCursor struct {
	Group   wire.ID
	History uint32
	Height  uint64
	After   wire.ID
	Listing bool
	// Own is the version of the key that is the group's name.
	Own uint64
}

// lacksLog reports whether the group had only its own key, whose value every page then brings again.
func (l logCursor) lacksLog() bool { return l.Height == 0 && l.Own != 0 }

// String ends in a checksum, since a mistyped height would pass over changes.
func (l logCursor) String() string {
	data, _ := binary.Append(nil, binary.BigEndian, l) // its size is fixed
	return base64.RawURLEncoding.EncodeToString(append([]byte{0}, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))...))
}

func (c *Client) parseLogCursor(group, text string) (logCursor, *Error) {
	id := c.keys.group(groupOf(group))
	from := logCursor{Group: id}
	if err := cmp.Or(checkGroup(group), c.permit(group, id, false)); err != nil || text == "" {
		return from, err
	}
	data, _ := base64.RawURLEncoding.DecodeString(text)
	if _, err := binary.Decode(data[min(1, len(data)):], binary.BigEndian, &from); err != nil || from.String() != text {
		return from, Errorf(CodeInvalid, "%.100q is not a cursor that a page of changes gave", text)
	}
	if from.Group != id {
		return from, Errorf(CodeInvalid, "the cursor belongs to another group than %q", group)
	}
	return from, nil
}

// Changes reads a page of a group's changes since a cursor. The empty cursor gives all of its keys.
func (c *Client) Changes(group, since string, limit int, values bool, timeout time.Duration, done func(Changes, error)) (cancel func()) {
	from, err := c.parseLogCursor(group, since)
	if err != nil {
		return later(c, done, err)
	}
	read, asked := c.changes, c.host.Elapsed()
	if values && from.lacksLog() {
		read = c.changesIfAny
	}
	if size := c.changePages[from.Group]; values && limit >= 0 {
		limit = min(cmp.Or(limit, DefaultPageItems), size.limit())
	}
	return read(group, from, limit, values, timeout, func(page changed, err error) {
		if values {
			c.fitChanges(from.Group, c.host.Elapsed()-asked, timeout, page.More)
		}
		if len(c.unfinished) >= maxUnfinished {
			clear(c.unfinished)
		}
		if c.unfinished[from.Group]++; !page.More {
			delete(c.unfinished, from.Group)
		}
		done(page.Changes, err)
	})
}

// fitChanges keeps a size for each group, since a timeout may be its arc's doing, or its own large values'.
func (c *Client) fitChanges(group wire.ID, took, timeout time.Duration, full bool) {
	size := c.changePages[group]
	size.fit(took, timeout, full)
	if delete(c.changePages, group); len(c.changePages) >= maxUnfinished {
		clear(c.changePages)
	}
	if size != (pageSize{}) {
		c.changePages[group] = size
	}
}

// changed is a page, and its cursor.
type changed struct {
	Changes
	next logCursor
	// void is set, and nothing else, if the cursor is of no use, as after a recovery.
	void bool
}

// changesIfAny first checks that there are any, which costs far less than a page.
func (c *Client) changesIfAny(group string, from logCursor, limit int, values bool, timeout time.Duration, done func(changed, error)) (cancel func()) {
	deadline := c.host.Elapsed() + timeout
	var stop func()
	stop = c.changes(group, from, 1, false, timeout, func(page changed, err error) {
		if err != nil || page.empty() {
			done(page, err)
		} else {
			stop = c.changes(group, from, limit, values, deadline-c.host.Elapsed(), done)
		}
	})
	return func() { stop() }
}

func (c *Client) changes(group string, from logCursor, limit int, values bool, timeout time.Duration, done func(changed, error)) (cancel func()) {
	op := wire.Op{Kind: wire.OpList, Name: wire.Name{Group: from.Group, Key: from.After}, Amount: wire.WantChangedNames, Awaits: from.Own}
	if values {
		op.Amount = wire.WantChanges
	}
	if !from.Listing {
		op.Item = from.Height
	}
	if c.unfinished[from.Group] >= uncutAfter {
		op.TTL = wire.WantUncut
	}
	deadline := c.host.Elapsed() + timeout
	var stop func()
	open := func(d courier.Delivery) (changed, error) { return c.openChanges(group, from, d) }
	stop = askListing(c, op.Name.Position(c.keys.app), op, limit, timeout, open, func(page changed, err error) {
		if !page.void {
			done(page, err)
			return
		}
		stop = c.changes(group, logCursor{Group: from.Group}, limit, values, deadline-c.host.Elapsed(), func(page changed, err error) {
			page.Reset = err == nil
			done(page, err)
		})
	})
	return func() { stop() }
}

func (c *Client) openChanges(group string, from logCursor, d courier.Delivery) (page changed, err error) {
	begun, history := from != logCursor{Group: from.Group}, c.historyOf(d.Cohort, wire.Name{Group: from.Group}.Position(c.keys.app))
	if begun && from.History != history {
		return changed{void: true}, nil
	}
	found, next := &d.Answer.Ops[0], from
	next.History, next.After, page.More = history, found.After.Key, found.More
	switch {
	case found.Item != 0:
		next.Height = found.Item
	case from.Listing:
		// Earlier pages may be out of date. No log is as low as 1 but one that has no change yet.
		next.Listing, next.Height, page.More = found.More, max(from.Height, 1), true
	default:
		page.Reset = from.Height != 0 || from.Own != 0 && found.More
		next.Listing, next.Height, next.Own = found.More, found.Version, 0
	}
	if found.Item == 0 && !next.Listing {
		next.After = wire.ID{}
	}
	strays := slices.ContainsFunc(found.Keys, func(key wire.Listed) bool { return key.Name.Group != from.Group })
	if strays || found.More && next == from || found.Item != 0 && (from.Listing || found.Item < from.Height) {
		return page, errStrays(d)
	}
	for i := range found.Keys {
		listed := &found.Keys[i]
		if listed.Name.Key == from.Group {
			if next.Own = listed.Version; next.Own == from.Own && !page.Reset {
				continue
			}
		}
		switch entry, err := c.keys.entry(listed); {
		case listed.Kind != wire.KindAbsent && err != nil:
			page.Unreadable = append(page.Unreadable, Unreadable{Blinded: blindedText(listed.Name), Key: entry.Key, Err: err})
		case listed.Kind != wire.KindAbsent:
			page.Entries = append(page.Entries, entry)
		case err == nil:
			page.Deleted = append(page.Deleted, entry.Key)
		case listed.Name.Key != from.Group: // the reader may know it by a name that has since been spoilt
			return changed{void: true}, nil
		}
	}
	if from.Own != 0 && next.Own == 0 && !page.Reset {
		page.Deleted = append(page.Deleted, groupOf(group))
	}
	page.next, page.Cursor = next, next.String()
	return page, nil
}
