# R68: an app's large gets stopped its small ones

**How it showed.** While devices asked for a photo 100 times a second, 32 of the same app's 50 small gets timed out. Before reads had debts, none did.

**Cause.** Each large get was run, put off by the window, and charged as waste. All of an app's gets shared that debt, and the large ones were first in line.

**Fix.** A voter remembers which gets had large results (`reads/large.go`). More of those wait for the window without being run, and have a debt of their own.
At first it missed a query whose small results add up, and 31 of 50 small gets still timed out beside an album of 64 values. It now remembers those too, by their first get and their length.

It came back when votes grew by 9 bytes for [R440](R440-clocks-restored-too.md): 2 of 50 small gets failed, and the first guess was timing alone. A trace showed the coordinator refusing 77 one-key reads in 3 s, all
for lack of room: the albums that waited for the window had filled the app's 8 MiB. An app's large gets and listings now count against its small gets only as another app's would (`reads/room.go`).
Holding them to two thirds of the app's room was tried first, but then a round no longer made room for the next.

**Tests.** `TestAnAppsSlowReadsLeaveRoomForItsSmallGets`, `TestAnAppsLargeGetsDoNotStopItsSmallOnes`, `TestAnAppsLargeBatchesDoNotStopItsSmallGets`.

**Cost.** Up to 16,384 names for each arc.

**What is left.** The first get of each large value or batch is still charged to all of the app's gets if it is put off: 30 ms for 1 MiB. Its size is unknown until it has been read.
