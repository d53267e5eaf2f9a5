# R1720: an uplink's speed is learned late

**Fixed.** A voter could take minutes to learn that its uplink is fast, or has slowed, so a busy arc can keep a slow coordinator for that long. Its requests wait longer meanwhile. Nothing is lost.

**Concerns** apps.

**How it showed.** In ringstress's `newuplinks`, seven real voters' lines fall to 10 Mbit/s, but for one at 100. The role had not moved after 120 s, and in a longer run it moved after 270. The median write took 157 ms, against 98 on fast lines, and all were saved.
In `uplinks` the peers start on those lines. Three runs took over 120 s, 90 and 1.5, each on a later commit. In the last two, the role took 62 and 76 s to leave a peer without UDP.

**Cause.** A peer times its uplink once a minute, and its figure falls by a quarter at most each time, since other traffic makes a line look slow. The link's pacer had the right rate within 3 s.
A quiet voter also reads too low: a line of 100 Mbit/s read as 11, and a minute later as 20. Probably its probes wait in that pacer, which was still at its first guess of 8. A simulation of 19 voters, with no jitter or loss, did not show this half.

**Fix.** A fall is believed at once if the link's pacer has slowed too. A figure that has risen by three quarters is measured again after 15 s, since the pacer was still probing. That second half has no test, and `newuplinks` was not run again.

**Test.** `TestTheRoleLeavesAnUplinkThatHasSlowedWithinTwoMinutes`.
