package client

import (
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Checked is how far the check of a file with no checksum has got, for the next client to go on from.
// Commands, and devices that cannot write an attestation, would otherwise begin again at each start.
type Checked struct {
	Sound    bool `json:"sound,omitzero"`
	Readable bool `json:"readable,omitzero"`
	// Began is when the search did.
	Began wire.Time    `json:"began,omitzero"`
	Left  []Unsearched `json:"left,omitempty"`
}

// Unsearched is the keys after a cursor, up to a position.
type Unsearched struct {
	After string `json:"after"`
	Last  uint64 `json:"last,string"`
}

// CheckName tells this file's Checked from that of a file with any other secrets. It is empty if there is none to keep.
func (c *Client) CheckName() string {
	if v := c.vetting; v != nil && !v.thorough && v.scope != ownGroups {
		return c.keys.digest("check", v.evidence.secrets).String()
	}
	return ""
}

// Checked needs a CheckName. It is empty if the next client must begin afresh.
func (c *Client) Checked() Checked {
	v := c.vetting
	if v.sound || v.wasEmpty || len(v.evidence.foreign) > 0 {
		return Checked{Sound: v.sound && v.lasts()}
	}
	checked := Checked{Readable: v.evidence.readable, Began: v.began}
	for _, s := range v.stretches {
		if s.kind == wire.OpScan {
			checked.Left = append(checked.Left, Unsearched{s.from.String(), uint64(s.last)})
		}
	}
	return checked
}

// ResumeCheck takes what was kept under the CheckName, before the first request.
func (c *Client) ResumeCheck(checked *Checked) {
	v := c.vetting
	if checked.Sound {
		v.evidence.attested = true
		v.pass()
		return
	}
	// Another file may since have written to the part that was searched.
	if now := wire.TimeOf(c.host.Now()); v.scope != wholeApp || len(checked.Left) == 0 || now < checked.Began || now > checked.Began.Add(searchLife) {
		return
	}
	v.stretches, v.evidence.readable, v.began = nil, checked.Readable, checked.Began
	for _, left := range checked.Left {
		from, _ := parseCursor(left.After) // a bad one is the ring's start
		v.add(from, ring.Position(left.Last))
	}
}
