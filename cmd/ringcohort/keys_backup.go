package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/backup"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

type exportCommand struct {
	appFlags
	Out string `placeholder:"FILE" help:"Write to FILE, not standard output. If interrupted, the same command carries on from FILE.partial."`
	// Live gets an export in one pass where no single instant can be found; the time saved was not measured. It is off because
	// the copy can hold half of a transaction. Turn it on if the app's keys do not depend on each other. See
	// journal/export-at-one-instant.md.
	Live bool `help:"Read each key once, without looking for one instant. Under load the copy may hold half of a transaction."`
	// Group needs only that group's arc, and a card for it. It is off because the file is then no backup of the app. Turn it on
	// to save or move one group. See journal/partial-exports.md.
	Group *string `xor:"part" placeholder:"G" help:"Export only the keys of this {group}."`
	// AllowMissing saves what can be read during an outage. It is off because the file then lacks keys. Turn it on while an arc
	// is out. See journal/partial-exports.md.
	AllowMissing bool `xor:"part" help:"Leave out arcs that cannot be read, list them in the file, and exit 75."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	defer runtime.KeepAlive(make([]byte, slackBytes))
	return c.withApp(func(app *ringcohort.App) error {
		client.WithRecords(app)
		return c.connect(app, func(client *ringcohort.Client) error {
			var group string
			if c.Group != nil {
				if group = *c.Group; group == "" {
					return txnjson.Invalid("a group's name cannot be empty")
				}
			}
			progress := newKeyProgress(os.Stderr)
			exported, err := c.write(ctx, backup.Export{
				Client: client, App: app, Live: c.Live, Group: group, AllowMissing: c.AllowMissing, Progress: progress.show, Phases: progress.begin,
				Approve: func(exported backup.Exported) error { return checkComplete(ctx, client, app, exported) },
			})
			if err != nil {
				return err
			}
			warnOfUnreadable(exported.Unreadable)
			if p := exported.Partial; p != nil && len(p.MissingArcs) > 0 {
				return txnjson.Errorf("unavailable", "exported %d keys, but the file %s", exported.Keys, p)
			} else if p != nil && p.Flaw != "" {
				return txnjson.Errorf("check_failed", "exported %d keys, but the file %s", exported.Keys, p)
			}
			fmt.Fprintf(os.Stderr, "exported %d keys\n", exported.Keys)
			return nil
		})
	})
}

// checkComplete tells a device's junk from data that only another app file can read.
func checkComplete(ctx context.Context, client *ringcohort.Client, app *ringcohort.App, exported backup.Exported) error {
	unreadable := len(exported.Unreadable)
	if unreadable == 0 {
		return nil
	}
	recorded, lacked, err := newestSecret(ctx, client, app)
	if err != nil {
		return err
	}
	newer := slices.ContainsFunc(exported.Unreadable, func(u ringcohort.Unreadable) bool { return errors.Is(u.Err, ringcohort.ErrNewerSecret) })
	switch {
	case lacked || newer && !recorded && !app.RecordsRekeys:
		return txnjson.Errorf("denied", "nothing was exported: %d keys cannot be read, and a newer app file may be able to read them. "+
			"Export with the newest file, or if this is it, delete them: `ringcohort list GROUP` names them", unreadable)
	case exported.Keys == 0 || app.Checksum == "" && unreadable > exported.Keys:
		return txnjson.Errorf("denied", "nothing was exported: this app file can read %d of the app's %d keys, so one of its secrets may be wrong. "+
			"Compare it with another copy", exported.Keys, exported.Keys+unreadable)
	}
	return nil
}

// write replaces an earlier export only with a complete one.
func (c *exportCommand) write(ctx context.Context, export backup.Export) (exported backup.Exported, err error) {
	if c.Out == "" || c.Out == "-" {
		return exportToStream(ctx, export, os.Stdout)
	}
	draft, err := beginOutput(c.Out)
	if err != nil {
		return exported, err
	}
	defer draft.Discard()
	if draft.Path() == "" {
		return exportToStream(ctx, export, draft)
	}
	lock, err := safefile.LockFile(c.Out, 0)
	if errors.Is(err, safefile.ErrNoLocks) { // two exports must not share a spool, so this one cannot be resumed
		if exported, err = exportToStream(ctx, export, draft); err == nil {
			err = commitExport(draft, exported)
		}
		return exported, err
	} else if err != nil {
		return exported, err
	}
	defer lock.Close()
	partial := draft.Path() + ".partial"
	if export.Spool, err = safefile.OpenWorking(partial); err != nil {
		return exported, err
	}
	defer export.Spool.Close()
	if exported, err = export.Run(ctx, draft); err != nil {
		return exported, err
	}
	if err := commitExport(draft, exported); err != nil {
		return exported, err
	}
	export.Spool.Close() // Windows removes no open file
	os.Remove(partial)
	return exported, nil
}

func commitExport(draft *safefile.Draft, exported backup.Exported) error {
	if exported.Partial != nil {
		if err := keepWhole(draft.Path()); err != nil {
			return err
		}
	}
	return draft.Commit()
}

// keepWhole moves a whole export out of a partial one's way. It may be the last copy of the missing keys.
func keepWhole(path string) error {
	old, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	whole, intact := backup.IsWhole(old), backup.IsIntact(old)
	if old.Close(); !whole {
		return nil
	}
	if _, err := os.Lstat(path + ".whole"); !intact && !errors.Is(err, os.ErrNotExist) {
		fmt.Fprintf(os.Stderr, "note: no checksum bears out the last export, which is kept as %s.unchecked\n", path)
		return os.Rename(path, path+".unchecked")
	}
	fmt.Fprintf(os.Stderr, "note: the last whole export is kept as %s.whole\n", path)
	return os.Rename(path, path+".whole")
}

func exportToStream(ctx context.Context, export backup.Export, out io.Writer) (backup.Exported, error) {
	spool, discard, err := safefile.Scratch()
	if err != nil {
		return backup.Exported{}, err
	}
	defer discard()
	export.Spool = spool
	return export.Run(ctx, out)
}

type importCommand struct {
	File string `arg:"" optional:"" default:"-" help:"An export. By default, standard input."`
	appFlags
	// Overwrite lets an import go over keys that exist; the gain was not measured. It is off because it destroys newer values,
	// and it merges: a ledger of 100 came back as 160. Turn it on to put back some keys and keep the rest. See
	// journal/whole-backups.md.
	Overwrite bool `help:"Replace keys that exist with other contents."`
	// Replace restores the app exactly, so that its totals are the file's; the gain was not measured. It is off because it
	// deletes every key that the file lacks. Turn it on to go back to a backup. See journal/whole-backups.md.
	Replace bool `help:"Make the app exactly the file: overwrite, and delete the keys that the file lacks."`
	// Edited lets a changed file in, and lets Replace use one that is empty or may be cut short; the gain was not measured.
	// It is off because a damaged file looks the same. Turn it on if you made the change yourself. See
	// journal/whole-backups.md and journal/bugs/R313-cut-inside-the-first-checksum.md.
	Edited bool `help:"Accept a file that was changed after its export."`
	// Unreadable lets a restore clear junk, or what a lost secret sealed; the gain was not measured. It is off because sound keys
	// look the same to a mistyped app file. Turn it on once the file is known to be right. See journal/bugs/R359-mistyped-file-in-use.md.
	Unreadable bool `help:"With --replace, also delete keys that the app file cannot read."`
}

// slackBytes are never touched, and let that much more garbage wait. An import or export keeps little and drops much, so it would
// otherwise spend a fifth of its CPU on collecting. See journal/backups-at-size.md.
const slackBytes = 24 << 20

func (c *importCommand) Run(ctx context.Context) error {
	defer runtime.KeepAlive(make([]byte, slackBytes))
	return c.withRecords(func(client *ringcohort.Client) error {
		// A read of a terminal or a pipe heeds no interrupt, so it goes through one of our own.
		file, input := io.Pipe()
		defer file.Close()
		defer context.AfterFunc(ctx, func() { input.CloseWithError(ctx.Err()) })()
		go func() { input.CloseWithError(c.copyInput(input)) }()
		progress := newKeyProgress(os.Stderr)
		report, err := backup.Import{
			Client: client, Overwrite: c.Overwrite, Replace: c.Replace, Edited: c.Edited, Unreadable: c.Unreadable,
			Progress: progress.show, Phases: progress.begin,
			Ripening: sync.OnceFunc(func() { fmt.Fprintln(os.Stderr, "waiting 30 s or more for the holders to promise the room") }),
			Waiting: sync.OnceFunc(func() {
				fmt.Fprintln(os.Stderr, "waiting for room: the ring remembers each write for about 90 minutes, and that counts against the quota. "+
					"The import carries on by itself, and is quicker with a larger quota")
			}),
		}.Run(ctx, file)
		if err != nil {
			return err
		}
		return c.conclude(report)
	})
}

func (c *importCommand) withRecords(body func(*ringcohort.Client) error) error {
	return c.withApp(func(app *ringcohort.App) error {
		client.WithRecords(app)
		return c.connect(app, body)
	})
}

func (c *importCommand) conclude(report backup.Imported) error {
	switch {
	case report.Written+report.Unchanged+report.Expired+len(report.Kept) == 0:
		fmt.Fprintln(os.Stderr, "warning: the input is empty, which is also what a failed export leaves")
	case !report.Checked && !c.Edited:
		fmt.Fprintln(os.Stderr, "warning: the file has no checksum, so nothing shows that it is whole")
	}
	if report.Flaw != "" {
		fmt.Fprintf(os.Stderr, "warning: in the file, %s. If a currency had to be written, the account %s has any difference\n", report.Flaw, backup.Suspense)
	}
	warnOfUnreadable(report.Unreadable)
	text := fmt.Sprintf("wrote %d keys and found %d already there", report.Written, report.Unchanged)
	if report.Expired > 0 {
		text += fmt.Sprintf(", skipped %d that have expired", report.Expired)
	}
	if c.Replace {
		text += fmt.Sprintf(", and deleted %d", report.Deleted)
	}
	if report.Withheld > 0 {
		text += fmt.Sprintf("; %d passes, rights and accounts have been removed, reset or lowered since the export, and stay so: see `ringcohort member list`", report.Withheld)
	}
	if len(report.Kept) > 0 {
		text += fmt.Sprintf(", but left %d alone that exist with other contents, such as %q: pass --overwrite to replace them", len(report.Kept)+report.MoreKept, someOf(report.Kept))
	}
	switch others := fmt.Sprintf("; %d other keys remain that the file lacks, such as %q", len(report.Others)+report.MoreOthers, someOf(report.Others)); {
	case report.Partial != nil && !report.OthersKnown:
		text += fmt.Sprint("; the file ", report.Partial)
	case !report.OthersKnown:
		text += "; this device cannot see whether other keys remain"
	case len(report.Others) > 0 && c.Replace:
		return txnjson.Errorf("check_failed", "%s%s, which were written meanwhile: stop the app, and import again", text, others)
	case len(report.Others) > 0:
		text += others + ": pass --replace to delete them"
	}
	if len(report.ToReset) > 0 {
		text += fmt.Sprintf("; reset the members %q, who now have the file's addresses", report.ToReset)
	}
	if report.MembersKept {
		text += "; its members and accounts were left out, since the app has others"
	}
	if len(report.Kept) > 0 || report.MembersKept {
		return txnjson.Errorf("check_failed", "%s", text)
	}
	others := make([]txnjson.Name, len(report.Others))
	for i, key := range report.Others {
		others[i] = txnjson.NameOf(key)
	}
	c.showDone(struct {
		Written   int            `json:"written"`
		Unchanged int            `json:"unchanged"`
		Expired   int            `json:"expired,omitzero"`
		Withheld  int            `json:"withheld,omitzero"`
		Kept      []string       `json:"kept"`
		Deleted   int            `json:"deleted"`
		Others    []txnjson.Name `json:"others"`
		More      int            `json:"more_others,omitzero"`
	}{report.Written, report.Unchanged, report.Expired, report.Withheld, report.Kept, report.Deleted, others, report.MoreOthers}, text)
	return nil
}

func someOf(all []string) []string { return all[:min(len(all), 5)] }

// warnOfUnreadable names each key that was left out, and the way to be rid of it.
func warnOfUnreadable(keys []ringcohort.Unreadable) {
	for _, u := range keys {
		if kind, _ := client.BlindedRecord(u.Blinded); kind != 0 {
			fmt.Fprintf(os.Stderr, "warning: left out a record of members or accounts that cannot be read: %v. See `ringcohort member list`\n", u.Err)
		} else if u.Key != "" {
			fmt.Fprintf(os.Stderr, "warning: left out the key %q, or those of its items that cannot be read: %v\n", u.Key, u.Err)
		} else {
			fmt.Fprintf(os.Stderr, "warning: left out a key that cannot be read: %v. To remove it: ringcohort delete --blinded %s\n", u.Err, u.Blinded)
		}
	}
}

func (c *importCommand) copyInput(to io.Writer) (err error) {
	from := os.Stdin
	if c.File != "-" {
		if from, err = os.Open(c.File); err != nil {
			return err
		}
		defer from.Close()
	}
	_, err = io.Copy(to, from)
	return err
}

// keyProgress reports on standard error, at most once a second.
type keyProgress struct {
	out          io.Writer
	verb         string
	began, shown time.Time
}

func newKeyProgress(out io.Writer) *keyProgress { return &keyProgress{out: out, shown: time.Now()} }

func (p *keyProgress) begin(verb string) { p.verb, p.began = verb, time.Now() }

func (p *keyProgress) show(done, total int) {
	if time.Since(p.shown) < time.Second {
		return
	}
	if p.shown = time.Now(); total == 0 || done == 0 {
		fmt.Fprintf(p.out, "%s %d keys\n", p.verb, done)
		return
	}
	left := time.Duration(float64(time.Since(p.began)) * float64(total-done) / float64(done))
	fmt.Fprintf(p.out, "%s %d of %d keys, about %v left\n", p.verb, done, total, left.Round(time.Second))
}
