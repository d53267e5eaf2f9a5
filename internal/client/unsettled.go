package client

import (
	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Unsettled is the file in which one client leaves its writes of unknown outcome for later ones to withdraw.
type Unsettled struct {
	Ring   wire.Hash               `json:"ring"`
	App    wire.ID                 `json:"app"`
	Writes []commit.UnsettledWrite `json:"writes"`
}

// RecallUnsettled takes in such a file, before any request. It reports false for one that is not this client's to settle.
func (c *Client) RecallUnsettled(name string, saved *Unsettled) bool {
	return saved.Ring == c.trust.Ring && c.driver.RecallUnsettled(name, saved.App, saved.Writes)
}

// Unsettled is what a stopped client has left of each file, by name. Writes that were never noted have the empty name.
func (c *Client) Unsettled() map[string]Unsettled {
	files := map[string]Unsettled{}
	for name, writes := range c.driver.Unsettled() {
		files[name] = c.NoteOf(writes)
	}
	return files
}

// NoteOf is the file for some of this client's writes.
func (c *Client) NoteOf(writes []commit.UnsettledWrite) Unsettled {
	return Unsettled{Ring: c.trust.Ring, App: c.keys.app, Writes: writes}
}

// UseNotebook has a client that has had no request yet note each write before it is sent.
func (c *Client) UseNotebook(book commit.Notebook) { c.driver.UseNotebook(book) }
