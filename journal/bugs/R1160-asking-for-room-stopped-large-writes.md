# R1160: a device that only asked for room stopped large writes

**Fixed** before any release. Two small messages a second to each voter, from any one device of an app, failed all of that app's writes of over 64 KiB. Two apps together failed half of everyone else's.

**Concerns** apps.

**Cause.** A clearance held its place whether or not its write came, and within an app the latest deadline went first. The asker chose both its size and its deadline.

**Fix.** A card that sends nothing, or under half of what it asked for, is doubted for 20 s. It is cleared as before, but until its write arrives it holds up only other such cards.

An owner can make devices without limit, so two owners could still do it with new cards. A card's app is therefore doubted too, and its other cards then hold up only apps that are doubted as well.

**Tests.** `TestClientsThatAskForRoomAndDoNotUseItStopNoLargeWrites`, `TestAppsThatAskForRoomWithEverNewDevicesStopNoLargeWrites`.

**Cost.** After one device's lapse, its app's large writes keep no place against other apps for 20 s. That was not measured.
