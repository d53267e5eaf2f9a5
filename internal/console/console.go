// Package console keeps a server's terminal or log reader from ever blocking or ending it.
package console

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"time"
)

const (
	queuedLines = 1024
	flushWait   = time.Second
)

// Detach makes the default log one that never waits, and ignores the signals that a lost terminal or
// reader sends. The caller flushes the writer before it exits.
func Detach(level slog.Level) *Writer {
	signal.Ignore(terminalSignals...)
	w := NewWriter(os.Stderr)
	slog.SetDefault(slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: level})))
	return w
}

// Writer passes lines on as fast as they are taken, and drops those that find its queue full.
type Writer struct {
	queue   chan func()
	to      io.Writer
	dropped atomic.Int64
}

// NewWriter starts a Writer, which lasts as long as the process.
func NewWriter(to io.Writer) *Writer {
	w := &Writer{queue: make(chan func(), queuedLines), to: to}
	go func() {
		for next := range w.queue {
			next()
			if dropped := w.dropped.Swap(0); dropped > 0 {
				fmt.Fprintf(to, "ringcohort: %d lines were dropped, because the log was not being read\n", dropped)
			}
		}
	}()
	return w
}

func (w *Writer) Write(line []byte) (int, error) {
	line = bytes.Clone(line)
	select {
	case w.queue <- func() { _, _ = w.to.Write(line) }:
	default:
		w.dropped.Add(1)
	}
	return len(line), nil
}

// Flush waits a moment for the queued lines to be taken.
func (w *Writer) Flush() {
	flushed := make(chan struct{})
	go func() { w.queue <- func() { close(flushed) } }()
	select {
	case <-flushed:
	case <-time.After(flushWait):
	}
}
