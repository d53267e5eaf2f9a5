package handoff

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxSenderUploads = 16
	maxFetchKeyBytes = 8 << 10
	uploadBurst      = 100 * time.Millisecond
	// urgentTurns of every urgentTurns+1 go to copies that a seat waits for.
	urgentTurns = 7
)

type upload struct {
	to      host.Addr
	fetch   *wire.CopyFetch
	arc     ring.Arc
	attempt wire.ID
	// urgent means that a seat waits for its copy.
	urgent bool
}

// LimitUpload caps the data that this peer sends for others' copies. 0 is no cap.
func (c *Copier) LimitUpload(bytesPerSecond uint64) { c.uploadLimit = bytesPerSecond }

func (c *Copier) onFetch(from host.Addr, fetch *wire.CopyFetch) {
	if len(fetch.Digests) > maxDigests*digestBytes || len(fetch.Start)+len(fetch.End) > maxFetchKeyBytes {
		return
	}
	s, l := c.findLease(fetch.Cohort, from.ID)
	if s == nil || s.height != fetch.Height {
		c.sendBulk(from, &wire.CopyPiece{Salt: fetch.Salt, Gone: true})
		return
	}
	arc, queued := s.cohort.Arc.Arc, 0
	c.uploads = slices.DeleteFunc(c.uploads, func(u upload) bool {
		return u.to.ID == from.ID && u.arc == arc && u.attempt != l.question.Nonce // it would throw those pieces away
	})
	for _, u := range c.uploads {
		if u.to.ID == from.ID {
			if u.fetch.Salt == fetch.Salt {
				return
			}
			queued++
		}
	}
	if queued >= maxSenderUploads {
		return
	}
	now := c.config.Host.Elapsed()
	if len(c.uploads) == 0 && c.uploading.wait(now) == 0 && c.trickle.wait(now) == 0 {
		clear(c.lastTurns)
	}
	c.uploads = append(c.uploads, upload{
		to: from, fetch: fetch, arc: arc, attempt: l.question.Nonce,
		urgent: s.cohort.Seat(from.ID) >= 0 || c.config.Awaits != nil && c.config.Awaits(arc, from.ID),
	})
	c.uploader.Within(c.uploading.wait(now))
}

// uploadNext serves one fetch, if any may go now.
func (c *Copier) uploadNext() {
	if c.serving {
		return
	}
	if next := c.nextUpload(c.config.Host.Elapsed()); next >= 0 {
		c.serve(next)
	} else {
		c.awaitUpload()
	}
}

func (c *Copier) awaitUpload() {
	now := c.config.Host.Elapsed()
	if slices.ContainsFunc(c.uploads, func(u upload) bool { return u.urgent }) {
		c.uploader.Within(c.uploading.wait(now))
	} else if len(c.uploads) > 0 {
		c.uploader.Within(max(c.uploading.wait(now), c.trickle.wait(now)))
	}
}

// nextUpload is a fetch of the kind whose turn it is, for the receiver that has gone longest without a piece, or -1.
func (c *Copier) nextUpload(now time.Duration) (next int) {
	next, urgent := -1, (c.uploadTurn+1)%(urgentTurns+1) != 0
	for i, u := range c.uploads {
		if !u.urgent && c.trickle.wait(now) > 0 {
			continue
		}
		best := c.uploads[max(next, 0)]
		if next < 0 || u.urgent == best.urgent && c.lastTurns[u.to.ID] < c.lastTurns[best.to.ID] || u.urgent != best.urgent && u.urgent == urgent {
			next = i
		}
	}
	return next
}

func (c *Copier) serve(i int) {
	u := c.uploads[i]
	c.uploadTurn++
	c.uploads, c.lastTurns[u.to.ID] = slices.Delete(c.uploads, i, i+1), c.uploadTurn
	piece, state := c.pieceFor(u.fetch)
	read := piece.Filler
	if c.serving = true; state == nil {
		c.sendPiece(u, piece, read)
		return
	}
	state.Aside(func() { piece, read = makePiece(state, u.fetch) }, func() { c.sendPiece(u, piece, read) })
}

func (c *Copier) sendPiece(u upload, piece *wire.CopyPiece, read uint64) {
	defer c.awaitUpload()
	now, sent := c.config.Host.Elapsed(), encodedBytes(piece)
	c.serving = false
	switch strain := c.strain(u); {
	case !u.urgent && (strain > 1 || c.trickle.on(now)):
		piece.Priority = wire.CopyTrickles
		c.trickle.spend(now, strain*max(timeFor(sent, c.trickleRate()), timeFor(read, trickleReadRate)), uploadBurst)
	case !u.urgent:
		piece.Priority = wire.CopyCanWait
	}
	c.sendBulk(u.to, piece)
	if c.uploadLimit > 0 {
		c.uploading.spend(now, timeFor(sent, c.uploadLimit), uploadBurst)
	}
}

// pieceFor gives the state to read, if the fetch is for records that may be sent, and otherwise the answer.
func (c *Copier) pieceFor(fetch *wire.CopyFetch) (piece *wire.CopyPiece, state kv.Snapshot) {
	piece = &wire.CopyPiece{Salt: fetch.Salt}
	wanted := kv.Range{Start: fetch.Start, End: fetch.End}
	switch s := c.findSnapshot(fetch.Cohort, fetch.Height); {
	case s == nil || s.state == nil:
	case fetch.Filler > 0 && c.config.Declared != nil:
		piece.Filler = min(fetch.Filler, bucketBytes)
	case len(fetch.End) == 0:
		piece.Data = s.manifestNamed(fetch.Start)
	// A snapshot is of the whole store, and only this arc's data may leave it.
	case slices.ContainsFunc(arcRanges(s.cohort), func(r kv.Range) bool { return inside(wanted, r) }):
		return piece, s.state
	}
	piece.Gone = piece.Filler == 0 && piece.Data == nil
	return piece, nil
}
