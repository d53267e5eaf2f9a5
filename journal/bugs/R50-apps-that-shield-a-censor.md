# R50: apps that sided with a censor kept a write from being timed

**Showed.** Devices of two apps filled a voter's window with probes, and those of two more sent theirs just before the first were answered. Another app's write was then never relayed or timed, so a coordinator could leave it out and stay.
Seen in one voter's mempool, and not tried on a whole arc.

**Cause.** A voter times only 32 KiB from apps, so that a flood cannot depose every coordinator. It forgot an app that had nothing pending, and among apps that had had no turn the newest went first.

**Fix.** A voter remembers the last turn of up to 8,192 senders, for its epoch. That alone left two ways round: small probes could take each bit of room as it came free, and the censor could free room only once the write had run out.
So the first in turn that finds no room is next in its window, and outlives its deadline as a timed write does.

**Tests.** `TestAppsThatTakeTurnsCannotKeepAnothersWriteFromBeingTimed`, `TestSmallProbesCannotKeepAWindowTooFullForAWrite`.

**Cost.** Each pair of such apps can still put the turn off by one due time, about 7 s. A voter may relay one more dead write for each window.
