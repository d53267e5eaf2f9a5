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

// Unsettled is what a stopped client has left of each file, by name. Its own writes have the empty name.
func (c *Client) Unsettled() map[string]Unsettled {
	files := map[string]Unsettled{}
	for name, writes := range c.driver.Unsettled() {
		files[name] = Unsettled{Ring: c.trust.Ring, App: c.keys.app, Writes: writes}
	}
	return files
}
