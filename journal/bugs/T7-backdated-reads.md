# T7: a read-only device stopped all writes to a key

**How it showed.** Two reads a second that claimed to be from 1970 let 0 of 28 writes through.

**Cause.** Age settles conflicts, the sender picks it, and read locks share, so the key was never free.

**Fix.** Under rules 5 no reader joins other readers' locks while a request waits for the key. A write across arcs, which is refused and does not wait, leaves that claim too. Age still decides who gets a free key, so audits are not starved.

**Tests.** `TestAReadOnlyDeviceCannotStopWrites`.

**Cost.** A write can still wait for one abandoned read's finisher, about 2 s.
