# One way to write a file

**Problem.** `export --out club.json` replaced an app's only keys. Two exports shared one spool and dropped most keys. A failed one left
its plain text behind. A rename also cut symbolic links, would replace `/dev/stdout`, and left root's files in a peer's home.

| Question | Options | Choice |
|---|---|---|
| What may be replaced? | Nothing without `--force`; only a file of the same kind; anything but a secret | The last. Nightly exports replace yesterday's, and a damaged settings file must be replaceable |
| What is a secret? | Mode 0600; parsing each kind; a pattern on the text | The pattern. Exports are 0600 too, and an app file that an editor broke is still the only copy |
| How does `accept` save an app file? | A second function that skips the check; the new contents must keep every secret | The second, so that there is no way round |
| Leftovers after a kill | Clean up at the next run; a file with no name until it is whole | `O_TMPFILE` on Linux. Elsewhere a hidden file, which holds text only during the last write |
| The spool, which must outlive a kill | Drop resuming; seal it | Sealed, with a key made from the app file's |
| The lock | A file with a process id; Pebble's `fcntl` lock; `gofrs/flock` | The last. It dies with its process, needs only read access, and also keeps two callers in one process apart |

`google/renameio` leaves Windows out, and no library that we know keeps owners, so the write is ours.
