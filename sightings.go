package ringcohort

import (
	"bytes"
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

// sightings is empty if the file is damaged, or is from another machine or start. Uptimes from there could
// overrate the time that has passed, and so hide a sleep.
func (m *memory) sightings() client.Sightings {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	boot := string(bytes.TrimSpace(id))
	if saved, err := jsonfile.Read[client.Sightings](m.path + sightingsSuffix); err == nil && saved.Boot == boot {
		return *saved
	}
	return client.Sightings{Boot: boot}
}

// recallSightings runs before the loop has any request.
func (m *memory) recallSightings(core *client.Client) { core.Recall(m.sightings(), uptime()) }

// saveSightings makes no file while the clock is right.
func (c *Client) saveSightings() error {
	old := c.memory.sightings()
	next := old
	c.loop.Call(func() { next = c.core.Sighted(old, uptime()) })
	if maps.Equal(next.Arcs, old.Arcs) {
		return nil
	}
	return jsonfile.Write(c.memory.path+sightingsSuffix, next, jsonfile.Public)
}

// uptime is 0 on a system that has no such file.
func uptime() time.Duration {
	var seconds float64
	data, _ := os.ReadFile("/proc/uptime")
	_, _ = fmt.Sscan(string(data), &seconds)
	return time.Duration(seconds * float64(time.Second))
}
