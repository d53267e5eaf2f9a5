# R380: after an outage, a dead client's keys stayed locked for a quarter of it

**Found by** a tester of the core, on real peers.

**Showed.** A transaction locked a key in a sound arc while its other arc was out, and its card expired meanwhile. After an outage of 300 s the key stayed locked for 75 s more.
The app had over 1 MiB of overhead in the arc that came back.

**Cause.** Without the card a finisher can only probe. An outage is a leap, so until that settles the probe's no needs a mark, and [U4](U4-hearsay.md)'s fix refused it one.

**Fix.** Under rules 5 a probe's marks have an account of their own for each app, of 1 MiB (`txn/probed.go`). They neither need the app's room nor take any of it.
A mark stays in that account when a later step prolongs it, or a captured arc could move one lot after another to the app's charge.

**Tests.** `TestAProbeGetsAFinalNoAfterAnOutageWhateverTheAppStores` and `TestTheMarksOfProbesAreBoundedAndTakeNoneOfAnAppsRoom`.

**Cost.** A captured arc can store 1 MiB more for each app in an arc whose leap has not settled. If it fills an app's account, or about 8,000 of the app's own attempts do, the rest wait for the leap as before.

**What was weighed.** One floor for all of an app's ids needs no room, but a captured arc could set it during a false leap, and so stop the app when time went back.
