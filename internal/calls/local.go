package calls

import (
	"context"
	"iter"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/local"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// openLocal gives the number by which the page names the copy.
func (c *Client) openLocal(a arguments) (any, error) {
	l, err := c.db.Local(a.Group, a.Dir)
	if err != nil {
		return nil, err
	}
	c.copies = append(c.copies, l)
	return len(c.copies), nil
}

func (c *Client) onLocal(ctx context.Context, name string, a arguments) iter.Seq2[any, error] {
	var l *ringcohort.Local
	if a.Copy >= 1 && a.Copy <= len(c.copies) {
		l = c.copies[a.Copy-1]
	}
	if l == nil {
		return one(nil, local.ErrClosed)
	}
	switch name {
	case "local.get":
		return one(txnjson.GetLocal(l, a.Key))
	case "local.find":
		return one(txnjson.FindLocal(l, a.With))
	case "local.queue":
		return one(txnjson.QueueLocal(l, a.Txn))
	case "local.status":
		return as(txnjson.LocalStatusOf)(l.Status())
	case "local.watch":
		return each(txnjson.LocalStatusOf, l.Watch(ctx))
	case "local.dismiss":
		return one(nil, l.Dismiss(a.ID))
	case "local.sync":
		return one(nil, l.Sync(ctx))
	}
	c.copies[a.Copy-1] = nil
	l.Close()
	return one(nil, nil)
}

// closeCopies waits for them, since the page stops the Go client once it has closed.
func (c *Client) closeCopies() {
	for _, l := range c.copies {
		if l != nil {
			l.Close()
		}
	}
}
