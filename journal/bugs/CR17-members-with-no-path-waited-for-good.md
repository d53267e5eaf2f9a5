# CR17: two members with no path to each other waited for good after a reboot

**Found by** a tester of the core, on real processes behind Linux's NAT and miniupnpd. [K3](K3-old-disks.md)'s wait caused it.

**Showed.** Two voters of four shared a home whose router does not loop its own address back. Both rebooted, and the arc refused everything for the 150 s that it was watched, 3 times of 3. Version 0.4 served in 2 s.
So it was when two phones on IPv4 restarted beside a voter that advertised an IPv6 address.

**Cause.** A voter that doubts its disk, and hears no seated majority, needs every member's word. It asked each directly, and nothing is relayed to a public peer.

**Fix.** After a second it also sends its two questions through a member that has answered, a different one each time. That member passes the signed answers back. What counts as a member's word is unchanged.

| Option | Why not |
|---|---|
| Relay to a public peer that is silent | A link has one session. A relayed one that never opens would keep the direct address from being tried, and one that does would stay when the path returns |
| Need only "not halted" from every member, beside f + 1 seated voters | That still has to be passed on, and weakens the wait |

**Tests.** `TestVotersWithNoPathToEachOtherServeAfterAPowerCut` and `TestTheWordThatAMemberPassesOnSavesAWrite` failed before. `TestAMemberPassesOnLittleOfAFlood` fails without its bound.

**Cost.** One new kind of message, which version 0.4 skips, so both the member in between and the one that is asked must run this release.
A member's word that it has no copy is not signed, and is not passed on. One that is both wiped and out of reach is waited for until it has copied the arc.
