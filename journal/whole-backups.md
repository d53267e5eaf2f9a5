# Knowing that a backup is whole

**Problem.** An export that was cut at a line's end imported with exit 0. JSON Lines has no end. Programs that read today's exports
must keep working, and one of them is the first release's `import`, which refuses unknown members and lines without a key.

| Where the checksum goes | Verdict |
|---|---|
| A last line | Breaks readers, and a cut removes it, leaving what looks like an old export |
| A first line | Breaks readers |
| A member of the first line | Passes `jq`, but not a strict reader |
| A second file | Nothing for a pipe, and it gets left behind |
| White space after the first and last lines' JSON | Chosen: every JSON reader skips it |

It is odd to look at, and an editor that trims lines removes it. The file is then like an old export, and `import` warns that nothing shows
it to be whole. CRC-32 is enough, since whoever can change the file can change any checksum. A file that has lost both ends has lost both marks.

**Restoring.** `--overwrite` merges, so after a payment to a newer account a total of 100 came back as 160. Every import now scans, and
reports the keys that the file lacks. `--replace` deletes them before it writes, since that may be what makes room under a quota.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

`device --backup` makes a file that can do that, but not write. Its thief could hold writes back for a twentieth of the time. There is no snapshot for a limited or `--read-only` device, or an app whose quota has no room to keep what changes. The export then reads the busy keys,
up to 128 and 4 MiB, in one transaction. It exits 75, and writes nothing, if other keys change or a long list is edited in each of 20 rounds.

`--live` reads each key at an instant of its own and holds nobody back, but may catch half of a transaction. It exits 75 if a list of several pages keeps being edited.

An export leaves out, with a warning, keys that a device has spoilt. It fails and writes nothing if the app file may be to blame: if it can read
no key, or if a newer file has a secret that it lacks.

`export --out FILE` replaces the file only when it has finished, and refuses while another export to it runs. If interrupted, it leaves
`FILE.partial`, which is sealed. The same command then scans again, but fetches no unchanged list. It needs disk for three times the export.

| A partial export | Holds |
|---|---|
| `--allow-missing` | All but the arcs that are out, or have a key locked by the outage. If there are any, it exits 75 |

Its first line says what it lacks, and `import --replace` refuses it. A whole export in its way is kept as `FILE.whole`, or as `FILE.unchecked` if there is one already and no checksum bears the newer out.

In an app with members, an export exits 4 if a currency does not sum to 0 or an account is missing, as after a lossy recovery or during a restore. It says so in its first line, and keeps the whole one in the same way.
`--replace` takes it only with `--edited`, and puts the difference in the account `ffffffffffffffff`.

Before `--replace` or `--overwrite` drops anything, the file must fit the quota beside all that may stay or be wasted. Otherwise the import ends `full`, and changes nothing.

| Counted beside the file | How much |
|---|---|
| Kept request ids, loans' records, unreadable keys, and keys that stay | What they take now |
| New loans' records, in a ring of several arcs | Up to 6 KiB for each arc |
| Room that arcs do not lend | Up to a sixteenth of the share of each arc that gets almost none of the file |

If it is refused, get a larger quota, or import into a new app. Do not empty an app with members to make room: that ends their rights, and no import gives those back. `--overwrite` skips the check with a limited device, or while an arc is out.

It then reserves room in each arc for what the app will have there and for the records of its writes. That takes 30 s if it is over 4 MiB more than now. What it deletes stays its own, however full the holders become. If they have no such room, it ends `full` and changes nothing: add capacity, or delete keys that the app can do without. A plain import reserves nothing.
An import that stops keeps the room for a day, for its rerun. Once a `--replace` has checked its file, it takes over from any other that had got so far, which then stops for good. No check foresees that the app writes meanwhile.

The ring remembers each write for 91 minutes, at the quota's expense. An import of very many small keys near the quota waits for that, more than once if need be, and says so. It also waits for loans.

The first and last lines of an export end in a checksum, spelt in tabs and spaces so that JSON readers ignore it. A file without one is imported
with a warning. CRLF, blank lines, and UTF-8 or UTF-16 with a byte-order mark are fine.

| Command | Keys that differ | Keys that the file lacks |
|---|---|---|
| `import FILE` | Stay. It writes the rest, names some, and exits 4 | Stay. It counts them, and names up to 10,000 |

`--replace` changes nothing if the app has unreadable keys, since the app file may be wrong. `--unreadable` deletes them too.
Nor does it if the app file may not write all of the backup, or if that may not fit.
Add `--edited` for a file that you changed on purpose, or to `--replace` with one that is empty, or has neither a checksum nor a last newline. A file of one line always needs one of those.

An import is not one transaction: start the app after it has finished. One that the ring stops answering exits 76 if it has changed anything. To resume, run it again. It skips keys that already match, and
continues a long list from its last whole batch, unless something else has written to it since. Versions and item ids are new.
An interrupted import's last writes can land for a minute of the ring's serving, and then change only keys that are still as it read them. So wait for that minute before you import another file, or start the app without resuming.

Both commands keep up to 1 MiB under way for each arc, and 32 MiB in all, as far as the link bears (timings). Their memory grows only with an app's members and its longest list. An import needs room in `TMPDIR` for its file, and both need about 70 bytes there for each key. On links below 5 Mbit/s, large values may need a longer `--timeout`.
