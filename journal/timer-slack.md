# Timer slack

After each ordinary system call, Go's monitor thread polls every 20 µs for as long as the process works. [Fewer sleeps](fewer-sleeps.md) took away the calls that it could, and sleeping and waking were still a sixth of a peer's CPU.
Linux lets a thread's sleeps end late by its *slack*, which is 50 µs by default. **A peer now has 1 ms,** so the monitor polls about once. The loop's alarm is a kernel timer, which has no slack.

## What it gains

These are `home-storm` with no storm or churn, on 20 real peers in narrow arcs. It is one run, whose four rings shared four cores of a machine that was otherwise full, so their waits say little. The ring with 2 ms refused six writes in an outage of 4 s, which we did not trace.

| Slack | CPU, ms/s | Sleeps a second |
|---|---|---|
| 0.05 ms | 33.7 | 226 |
| 0.5 ms | 32.0 | 175 |
| **1 ms** | 31.4 | 180 |
| 2 ms | 30.8 | 151 |

A prototype with 2 ms gave 40.3 against 43.6, on 40 peers and a quieter machine.

**The cost** is that on one thread, a goroutine that blocks in a system call keeps the others waiting until the monitor has looked twice: up to 2 ms, where it was 0.15. On ext4 the log's writes do not block. That is why we took 1 ms and not 2. Its effect on [throughput](one-beat.md#on-loopback) is not settled.

## Setting it

A thread takes its slack from its maker, and the monitor is made before any of our code runs.

| Way | Verdict |
|---|---|
| Write each thread's `timerslack_ns` in `/proc` | It needs `CAP_SYS_NICE` |
| `TimerSlackNSec` in the unit | Taken, but it reaches neither containers nor a shell |
| **Set it, and start the program again** | Taken, for the `peer` command alone. An app's process, a gateway and a phone are left as they are |

The second start happens in an `init` function, since only the first thread keeps the signal that a parent has asked for at its death. It uses the path that the process was started by, which keeps its name, and only if that leads to the running file.
A slack that is not the kernel's default is somebody's choice, and stays. If anything is refused, the peer carries on without.
