# T15: one busy app stopped another on home uplinks (also G8)

**Showed.** 60 to 180 kB a second from one app, as puts or as unsigned probes, cost another app most of its writes, with about 15 changes of term a minute.

**Cause.** The least block took longer to send than a timeout. An app was heavy only by one block's bytes. A full uplink counted as crawling. All probes and resolutions shared one lane.

**Fix.** Smaller blocks and bounded relays (see L4 and L2). An app is heavy by its bytes over two timeouts. Unsigned steps take turns by sender. A turn is allowed its broadcast, up to two timeouts.
In a busy arc a block may take twice as long, and an entry may wait until it is due (see G2).

**Tests.** `TestAGreedyAppDoesNotStarveAnotherOnHomeUplinks`, `TestOneDeviceDoesNotStarveAnotherAppOnHomeUplinks` and `TestOneSendersUnsignedStepsDoNotBacklogAnothers`.

**Cost.** A liar that pads its blocks can crawl at about 2 s a commit and stay. A censor in a busy arc lasts about 11 s, by the deadlines.

**Failed.** Leaving probes untimed while they fill the blocks passed the tests, but a coordinator can make probes up, and so censor the real ones.
