# Apps that side with a censor keep a write from being timed (open)

**Shows.** Devices of two apps fill a voter's window with probes, and those of two more send theirs just before the first are answered. Another app's write is then never relayed or timed, so a coordinator can leave it out and stay.
Seen in one voter's mempool, and not tried on a whole arc.

**Cause.** A voter times only 32 KiB from apps, so that a flood cannot depose every coordinator. It forgets an app that has nothing pending, and among apps that have had no turn the newest goes first.

**Test.** `TestAppsThatTakeTurnsCannotKeepAnothersWriteFromBeingTimed` is marked.

**Not built.** Taking those apps in order of arrival would only delay the turn by up to 6 s for each two apps, which can outlast the write. A fix must remember each app's turns while it has nothing pending.
