package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/backup"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

type exportCommand struct {
	appFlags
	Out  string `placeholder:"FILE" help:"Write to FILE, not standard output. If interrupted, the same command carries on from FILE.partial."`
	Live bool   `help:"Read each key once, without looking for one instant. Under load the copy may hold half of a transaction."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	return c.withApp(func(app *ringcohort.App) error {
		return c.connect(app, func(client *ringcohort.Client) error {
			export := backup.Export{
				Client: client, Versions: backup.VersionsOf(client),
				Source: fmt.Sprintf("%x in %x", app.Grant.Card.App[:], app.Ring[:]), Live: c.Live, Progress: keyProgress("read"),
			}
			write := c.toFile
			if c.Out == "" {
				write = c.toStdout
			}
			keys, err := write(ctx, export)
			if err == nil {
				fmt.Fprintf(os.Stderr, "exported %d keys\n", keys)
			}
			return err
		})
	})
}

func (c *exportCommand) toStdout(ctx context.Context, export backup.Export) (keys int, err error) {
	if export.Spool, err = os.CreateTemp("", "ringcohort-export-"); err != nil {
		return 0, err
	}
	defer discardFile(export.Spool)
	return export.Run(ctx, os.Stdout)
}

// toFile replaces an earlier export only with a complete one.
func (c *exportCommand) toFile(ctx context.Context, export backup.Export) (keys int, err error) {
	if info, err := os.Stat(c.Out); err == nil && info.IsDir() {
		return 0, txnjson.Invalid("%s is a directory: give --out a file's name", c.Out)
	}
	if export.Spool, err = os.OpenFile(c.Out+".partial", os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return 0, err
	}
	defer export.Spool.Close()
	err = safefile.Replace(c.Out, safefile.Secret, func(out io.Writer) (err error) {
		keys, err = export.Run(ctx, out)
		return err
	})
	if err == nil {
		discardFile(export.Spool)
	}
	return keys, err
}

type importCommand struct {
	File string `arg:"" optional:"" default:"-" help:"An export. By default, standard input."`
	appFlags
	Overwrite bool `help:"Replace keys that exist with other contents."`
}

func (c *importCommand) Run(ctx context.Context) error {
	return c.withClient(func(client *ringcohort.Client) error {
		// The file is read twice, which a pipe cannot be, and must not change in between.
		file, err := os.CreateTemp("", "ringcohort-import-")
		if err != nil {
			return err
		}
		defer discardFile(file)
		if _, err := interruptible(ctx, func() (int64, error) { return c.copyInput(file) }); err != nil {
			return err
		}
		report, err := backup.Import(ctx, client, file, c.Overwrite, keyProgress("imported"))
		if err != nil {
			return err
		}
		if len(report.Kept) > 0 {
			return txnjson.Errorf("check_failed", "wrote %d keys and found %d already there, but left %d alone that exist with other contents, such as %q: pass --overwrite to replace them",
				report.Written, report.Unchanged, len(report.Kept), report.Kept[:min(len(report.Kept), 5)])
		}
		if report.Written+report.Unchanged == 0 {
			fmt.Fprintln(os.Stderr, "warning: the input is empty, which is also what a failed export leaves")
		}
		return c.show(report, "wrote %d keys and found %d already there\n", report.Written, report.Unchanged)
	})
}

func (c *importCommand) copyInput(to io.Writer) (int64, error) {
	if c.File == "-" {
		return io.Copy(to, os.Stdin)
	}
	from, err := os.Open(c.File)
	if err != nil {
		return 0, err
	}
	defer from.Close()
	return io.Copy(to, from)
}

func discardFile(file *os.File) {
	file.Close()
	os.Remove(file.Name())
}

// keyProgress reports on standard error, at most once a second.
func keyProgress(verb string) backup.Progress {
	last := time.Now()
	return func(done, total int) {
		if time.Since(last) >= time.Second {
			last = time.Now()
			fmt.Fprintf(os.Stderr, "%s %d of %d keys\n", verb, done, total)
		}
	}
}
