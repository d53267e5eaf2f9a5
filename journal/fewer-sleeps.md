# Fewer sleeps

At the peak a real peer took about 60 ms of CPU a second, and slept 670 times. Go's scheduler and monitor thread were 22% of that, signatures 19%, and the log's writes and syncs 11%.
The goal was half. **We reached 0.86.**

## What each change gains

These are `home-storm` with no storm or churn, on 40 real peers. The builds of a row ran at the same time, on a 32-core EPYC VM that other work kept busy. Figures are ms of CPU a second.

| Seed | f3b3159 | The new lab, with the old log and alarm | All of it |
|---|---|---|---|
| 21 | 59.8 | 63.4 | 53.2 |
| 22 | 58.7 | 58.2 | 48.2 |
| 23 | 62.4 | 65.2 | 54.4 |

So the product's own share is 0.83, and the lab's changes gain nothing. A later window of a longer run gave only 0.91 (63.8 to 58.2). Some of a direct write's work is done by the kernel's own threads, which these figures leave out.

| Change | One run side by side | Sleeps a second |
|---|---|---|
| The lab delays packets and syncs with the kernel's timers, and looks at a busy socket only every 30 ms | 75.5 to 84.4 | 673 to 978 |
| Then a direct log, whose writer waits in the call | 76.7 to 73.8 | 882 to 848 |
| **Or one whose write ends by itself** (`logfs`) | 76.7 to 65.3 | 882 to 641 |
| Or that, with calls that the runtime does not hear of, and no trail on the mark | 76.7 to 58.8 | 882 to 404 |
| **The loop's alarm is the kernel's** (`nap`) | not measured alone | about 475 |
| **One thread, where there were eight** | 70.2 to 55.7 | 1,093 to 477 |

The lab always ran peers on one thread, so the last gain is only the volunteers'. A peer now has one until it uses 40% of a core for a second, and then all until ten seconds have passed under 20%. A phone's app, and Windows, keep the runtime's default.

The first row surprised us. Our reading is that the lab's many Go timers kept the monitor in naps of 10 ms, in which a system call does not wake it. Without them each sync does, and it then polls every 20 µs: 13% of the CPU, against 5%.
A volunteer's peer has no such timers, so the lab had been hiding a real cost.

## The direct log

The fastest variant is unsafe. A call that the runtime does not hear of keeps its thread, so a hung disk would stop the whole process, and its warning too. Its first version also met a full disk at the sync, where the ballast cannot help, and panicked.
`logfs` sets room aside as it takes the bytes, and is used only on ext4, where overwriting needs no more. We did not build `io_uring`, which containers often forbid, or a later write of the sync mark, which would hide a lost log.

`go test -tags disks -run Ext4 ./internal/store` cuts off, fills and freezes an ext4 of its own. It needs root and a loop device. It cannot show that a real disk honours a durable write.

A new log is filled with zeros ahead of its writes, so that a sync changes no metadata. In its first minute a peer therefore writes 580 kB/s, against 445. Once logs are reused it writes 458, against 508.

## What real peers added to the waits

With no storm, real peers had a write p99 near 590 ms where the simulator had 374, even on an idle machine. We had blamed the CPU. But their logs showed that no coordinator ever passed its role for lack of uplink, as three of four did in the simulator.
The real lab lifted the links' limits in the warm-up. Peers timed their uplinks then, and a measure falls by only a quarter each minute. So coordinators on 10 Mbit/s stayed.

| One run side by side | Read p50, p99 | Write p50, p99 |
|---|---|---|
| f3b3159 | 193, 296 | 306, 587 |
| With fewer sleeps | 191, 282 | 299, 545 |
| And limits in the warm-up | 184, 252 | 284, 397 |
| The simulator, at f3b3159 | 180, 220 | 276, 374 |

On seeds 21 to 23 the write p99 went from 475, 1,520 and 495 to 393, 1,450 and 402. We did not trace the second. That mends the lab, and not the product: a volunteer whose uplink really shrinks still takes minutes to believe it.
A preload of over 100 kB a peer still has no limits.

## Throughput

A coordinator sends a heartbeat before each copy of a long message, and that evicted the one cached frame. So it encoded a large block once for each voter: 7 to 10% of its CPU, with its other encoding.
And in a backlog the newest requests went first, so resolutions waited while their keys stayed locked. They now have a queue of their own, in order. A card that uses both queues gets half a turn in each.

These are `ringlab versus` with 4,096 in flight and two threads, in two rounds of 5 s. The second had a busier machine.

| A second; p99 in ms | Puts | Transfers | Gets |
|---|---|---|---|
| f3b3159 | 25,127 and 18,108 | 5,912 and 3,744; 3,672 and 4,313 | 138,594 and 82,985 |
| Now | 26,145 and 17,837 | 6,361 and 4,036; 1,711 and 2,167 | 155,220 and 99,125 |
| ec1a25e, just after the first round | 25,011 | 6,551; 1,546 | 177,425 |

Of what gets still lack, we found that a voter hashes each query twice, since `safety` takes no hash on trust, and that a client does more for each. `GOGC=400` gave no steady gain.
Beside etcd, in one run each on that busy machine, with the setups of the manual's table: puts 1.5 times (31,570 to 20,610, and etcd refused a fifth of its own), transfers 1.4 (4,036 to 2,973) and gets 1.3 (190,027 to 147,839). The goals are 2, 4 and 2.
A voter's profile is flat. Its largest part is the kernel's copying of Pebble's tables, at 11% of a put. Writing those directly would make the loop read them back from the disk.

## What holds the rest

A peer checks 373 signatures a second, makes 73, sends 187 packets and syncs 28 times. With one wake-up for each packet and sync, that is a floor of 18 ms/s, and we are at 2.9 times it.
Signatures now take 17%, sleeping 18%, the log 9%, Pebble's reads and writes 10%, and the lab's delaying of packets 5%. All of it follows the number of rounds: 15 blocks and 23 read rounds a second in an arc, for 6 writes and 30 reads.
Half needs fewer rounds, and so do the goals for bytes sent and written, which have not moved.

| Not taken | Why |
|---|---|
| Longer gaps between rounds | 7 to 11% less CPU, for medians 20 ms longer |
| Holding a ballot's acknowledgement for 70 ms | 2%, and the simulated storm's p99 rose from 387 to 401 ms |
| Tables for fellow voters' keys | 1%, for hand-written curve code |
| One goroutine for socket, disk and timer | On one thread, goroutines already share one sleep |

## A phone

In the simulator, a phone on Wi-Fi that votes in one arc sends 25 to 31 MB an hour at the peak, and receives 96 to 124. From three minutes after the load it sends and receives about 1 MB an hour each.
Two of the four arcs then made no block in 400 s, and the others 18 and 20, which we did not trace. None of this was cut.
