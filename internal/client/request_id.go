package client

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// RequestID names a write. One that a client draws carries its date, so that no resend can outlast the arcs' memory of it.
// Arcs see only the name, since the date is not known until an attempt is signed.
type RequestID struct {
	name string
	// date is nil if the app invented the id.
	date *commit.IDDate
}

// A drawn id is "rc", its date, "~" and a name that begins with 32 hexadecimal digits. In an app with members, "~m" and
// the sender's address follow, which is zeros for the owner. An app may add to the end.
const drawnDigits, addressDigits, dateDigits = 32, 16, 19

func beginsInHex(text string, digits int) bool {
	return len(text) >= digits && strings.Trim(text[:digits], "0123456789abcdef") == ""
}

// DrawnBy has a new id name its sender, in an app with members. Each one's ids are its own, so under another's file it
// would be a new request. Any goroutine may call it.
func (id RequestID) DrawnBy(c *Client) RequestID {
	if c.keys.members != nil {
		id.name += "~m" + c.keys.members.self.Member.String()
	}
	return id
}

func (id RequestID) checkSender(member wire.ShortID) *Error {
	sender, named := strings.CutPrefix(id.name[min(drawnDigits, len(id.name)):], "~m")
	if id.date != nil && named && beginsInHex(sender, addressDigits) && sender[:addressDigits] != member.String() {
		return Errorf(CodeInvalid, "only the member, or the owner, whose client drew the request id can send it: read the history instead")
	}
	return nil
}

// DrawID makes an id for DoFirst. The client corrects its date by the ring's time.
func DrawID(random wire.ID, now time.Time) RequestID {
	return RequestID{random.String(), commit.NewIDDate(wire.TimeOf(now))}
}

func parseID(text string) RequestID {
	head, name, _ := strings.Cut(text, "~")
	if digits, drawn := strings.CutPrefix(head, "rc"); drawn && beginsInHex(name, drawnDigits) && len(strings.TrimPrefix(digits, "-")) <= dateDigits {
		if ms, err := strconv.ParseInt(digits, 10, 64); err == nil && digits[0] != '+' {
			date := commit.NewIDDate(wire.Time(ms))
			date.Fix() // the caller has it
			return RequestID{name, date}
		}
	}
	return RequestID{name: text}
}

// DateOfID is the ring's time when an id was drawn, or zero if it does not say.
func DateOfID(id string) time.Time {
	if date := parseID(id).date; date != nil {
		return dateOf(date.Fix())
	}
	return time.Time{}
}

// String is what to resend with. It fixes the date, and may be called from any goroutine.
func (id RequestID) String() string {
	if id.date == nil {
		return id.name
	}
	return fmt.Sprintf("rc%d~%s", int64(id.date.Fix()), id.name)
}

// NewRequestID draws an id for a write that is yet to be made. It asks an arc for the time, unless the client is sure of that.
func (c *Client) NewRequestID(timeout time.Duration, done func(string, error)) (cancel func()) {
	draw := func() {
		now, _ := c.driver.RingTime()
		done(RequestID{host.NewID(c.host).String(), commit.NewIDDate(now)}.DrawnBy(c).String(), nil)
	}
	if _, sure := c.driver.RingTime(); sure {
		return c.host.After(0, draw).Stop
	}
	name := wire.Name{Group: host.NewID(c.host), Key: host.NewID(c.host)}
	if device := c.grant.Device; device != nil && len(device.Groups) > 0 {
		name.Group = device.Groups[c.host.Rand().IntN(len(device.Groups))]
	}
	return c.driver.Run(host.NewID(c.host), nil, []wire.Op{{Kind: wire.OpGet, Name: name}}, timeout, func(outcome commit.Outcome) {
		if len(outcome.Proofs) > 0 { // a member is denied, which shows the time as well
			draw()
		} else {
			done("", c.keylessFailure(outcome))
		}
	})
}

// wireID is what arcs know a request by.
func (c *Client) wireID(id RequestID) wire.ID {
	return txn.OwnID(&c.grant, c.keys.blind(useRequest, id.name))
}
