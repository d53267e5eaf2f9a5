# S8: a copy that a restart interrupted never ended (also K17)

**Showed.** A newcomer was switched off during its first copy, and was no longer wanted when it came back. It asked the voters for ever, `leave` never ended, and deleted values stayed on its disk past the promised 16 hours.

**Cause.** Only a visit ends a copy, and visits are in memory. After a restart they were made again only for holdings with a replica.

**Fix.** The node itself gives up any unfinished copy in which it has no place, 2 minutes after the last invitation or the start, or at the next upkeep if it is leaving. That covers every way of having a copy and no visit.
The data is released like any other, so it is a head start for a later copy, and is erased in time.

**Tests.** `TestAPeerThatRestartedDuringACopyCanLeave`, `TestACopyThatIsNoLongerWantedEndsAfterARestart`.

**Cost.** None.
