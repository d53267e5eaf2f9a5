package main

import (
	"context"
	"os"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole"
)

type getCommand struct {
	Key verbatim `arg:"" help:"The key."`
	// Raw gives a value's exact bytes; the gain was not measured. It is off because a terminal needs the newline. Turn it on
	// to send a value to a file or a pipe. No journal entry covers it.
	Raw bool `help:"Print the bytes with no newline after them."`
	pageFlags
	appFlags
}

func (c *getCommand) Run(ctx context.Context) error {
	return c.withClient(func(client *ringcohort.Client) error {
		result, err := c.read(ctx, client, string(c.Key))
		if err != nil {
			return err
		}
		body, _ := txnjson.Raw(result)
		if !c.Raw {
			body = append(body, '\n')
		}
		if result.More && !c.JSON {
			defer c.tellSequel(result.Items)
		}
		return c.show(txnjson.Got(string(c.Key), result), "%s", body)
	})
}

// asLine quotes a name that could pass for another, or act on a terminal. Any device may have chosen it.
func asLine(key string) string {
	if strings.ContainsFunc(key, unicode.IsControl) || !utf8.ValidString(key) || strings.HasPrefix(key, `"`) {
		return strconv.Quote(key)
	}
	return key
}

type watchCommand struct {
	Key   verbatim `arg:"" help:"The key, which need not exist yet."`
	Group bool     `help:"KEY is a group: print its changes, as the changes command does."`
	Since string   `placeholder:"CURSOR" help:"With --group: begin at this cursor."`
	appFlags
}

func (c *watchCommand) Run(ctx context.Context) error {
	return c.withClient(func(client *ringcohort.Client) error {
		if c.Group {
			return c.watchGroup(ctx, client)
		} else if c.Since != "" {
			return txnjson.Invalid("--since goes with --group")
		}
		// A watch waits out an absent ring in silence, so say at the start if there is none.
		if _, err := client.Do(ctx, whole.VersionOf(string(c.Key))); err != nil {
			return err
		}
		for result, err := range client.Watch(ctx, string(c.Key)) {
			if err != nil {
				return err
			}
			body, _ := txnjson.Raw(result)
			if !result.Found {
				body = []byte("(absent)")
			}
			if err := c.show(txnjson.Got(string(c.Key), result), "%s\n", body); err != nil {
				return err
			}
		}
		return nil
	})
}

type locateCommand struct {
	Key verbatim `arg:"" help:"The key, which need not exist."`
	appFlags
}

func (c *locateCommand) Run(ctx context.Context) error {
	return c.withClient(func(client *ringcohort.Client) error {
		at, err := client.Locate(ctx, string(c.Key))
		if err != nil {
			return err
		}
		const below = "\n             "
		return c.show(at, "position     %s\narc          %s\nepoch        %d\ncoordinator  %s\ncohort       %s\nstandbys     %s\n",
			at.Position, at.Arc, at.Epoch, at.Coordinator, strings.Join(at.Cohort, below), strings.Join(at.Standbys, below))
	})
}

type verifyCommand struct {
	File     string    `arg:"" help:"A file that --receipt wrote."`
	Currency *verbatim `placeholder:"C" help:"Fail unless it is of a payment in this currency."`
	appFlags
}

func (c *verifyCommand) Run(context.Context) error {
	return c.withApp(func(app *ringcohort.App) error {
		receipt, err := os.ReadFile(c.File)
		if err != nil {
			return err
		}
		verified, err := ringcohort.VerifyReceipt(app, receipt, c.options()...)
		if err == nil && c.Currency != nil {
			err = verified.InCurrency(string(*c.Currency))
		}
		if err != nil {
			return err
		}
		return c.show(verified, "valid: %v\n", verified)
	})
}
