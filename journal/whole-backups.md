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
