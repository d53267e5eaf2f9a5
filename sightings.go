package ringcohort

import (
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
)

// The times of arcs that are ahead of this machine's clock have a file of their own, since
// earlier releases refuse a memory with a field that they do not know.
const sightingsSuffix = ".clocks"

// recallSightings runs before the loop has any request. Close reports a bad file.
func (m *memory) recallSightings(core *client.Client) {
	if saved, err := jsonfile.Read[client.Sightings](m.path + sightingsSuffix); err == nil {
		core.Recall(*saved, uptime())
	}
}

// saveSightings makes no file while the clock is right.
func (c *Client) saveSightings() error {
	path := c.memory.path + sightingsSuffix
	old, err := jsonfile.ReadOptional[client.Sightings](path)
	if err != nil {
		return err
	}
	next := *old
	c.loop.Call(func() { next = c.core.Sighted(*old, uptime()) })
	if maps.Equal(next.Arcs, old.Arcs) {
		return nil
	}
	return jsonfile.Write(path, next, jsonfile.Public)
}

// uptime is 0 on a system that has no such file.
func uptime() time.Duration {
	var seconds float64
	data, _ := os.ReadFile("/proc/uptime")
	_, _ = fmt.Sscan(string(data), &seconds)
	return time.Duration(seconds * float64(time.Second))
}
