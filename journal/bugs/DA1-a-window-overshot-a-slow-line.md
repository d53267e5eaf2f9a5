# DA1: a copy's window overshot a slow line

**Fixed.** On a slow line a receiver sometimes had over 12 fetches under way. That showed in 3 of 40 seeds at first, and in 7 once other timing had changed.

**Fix.** One line in `handoff/window.go`. No seed of the 40 shows it now, and copies are as fast.

**Tests.** `TestTheWindowStaysSmallOnASlowLine`.
