package ringcohort

import (
	"reflect"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
)

// recallCheck runs before the loop has any request. Each set of secrets has its own file, so clients never have to merge one.
func (m *memory) recallCheck(core *client.Client) {
	if name := core.CheckName(); name != "" {
		m.checkPath = m.path + ".check-" + name
		core.ResumeCheck(m.checked())
	}
}

// checked is empty if the file is missing or damaged.
func (m *memory) checked() *client.Checked {
	if saved, err := jsonfile.Read[client.Checked](m.checkPath); err == nil {
		return saved
	}
	return new(client.Checked)
}

func (c *Client) saveCheck() error {
	if c.memory.checkPath == "" {
		return nil
	}
	old := c.memory.checked()
	next := *old
	c.loop.Call(func() { next = c.core.Checked() })
	if old.Sound || reflect.DeepEqual(next, *old) {
		return nil
	}
	return jsonfile.Write(c.memory.checkPath, next, jsonfile.Public)
}
