# A real arc of 4 GB, on separate hosts

**19 voters with 4.1 GB each answered every request of a storm, and all 2.4 million records were read back right.** Loading them stalled for up to 56 s, which was [a bug](bugs/BL1-a-bulk-load-stopped-an-arc.md). No whole copy was timed.

## The questions, each written before its run

1. Every large run has only declared its data. Does an arc of 19 voters and 13 standbys that really holds 4 GB serve through a storm, copy at its line's speed, and lose nothing?
   Its 32 holders need over 128 GB of disk, which one machine here lacks. It takes 32 hosts, three more for newcomers and one for the client. Two cores each will do.
2. The first run's load stalled. Does the fix end the stalls on such hosts? Only the simulator has shown that. The same load runs again, on 32 hosts and the client's.

## The first run

The build was 3900143d, with default settings and one peer on each VM of two cores. Other tenants took up to a quarter of a host's CPU. Packets could have 60,000 bytes, which flatters a lossy line.

    experiments/real-data/hosts.sh prepare DIR HOST:PORT...     # then `start` on each host
    records fill --app DIR/app.json --to 2400000 --batch 20 --group 20 --in-flight 128
    records live --app DIR/app.json --to 2400000 --group 20 --rate 50 --reads 200 --for 440s
    records verify --app DIR/app.json --to 2400000 --group 20 --in-flight 2048

The load took 991 s, with 2 ms between hosts. Of its tries, 2,863 timed out and 120,000 were saved. Every peer was restarted once on the way, to turn on its debug log. A home then took 4.5 to 6.3 GB.

For the storm, lines had 100 Mbit/s, 80 ms and 1% loss. The coordinator, two more voters and a standby were killed for good within a minute, and three newcomers joined. A fifth holder lost its disk, and a sixth was away for a minute.

| | Measured | Goal |
|---|---|---|
| Requests answered | all 110,045, and none wrongly | |
| Writes' p50; p99; slowest, ms | 414; 873; 1,751 | |
| The median write of each 10 s: before; while copies ran; at the end | 394 to 414; 365 to 540; 342 to 353 | 3 times the calm one |
| The slowest write when the coordinator died | 1.75 s | |
| All 19 seats filled with live voters | 24 s after the storm, and 4 s after the sixth holder went | 60 s |
| The voter that missed a minute was current | after 8 s, as a standby | 5 s |
| The first bytes for the holder that lost its disk | within 6 s | 10 s |
| Read back | 2,400,000 of 2,400,000 | |

- **No copy of the whole arc ended in the 5.5 minutes left.** A standby took each seat, so every copy was one that trickles. The goal of 1.3 times the line's time stands [only at 680 MB](copies-in-parts.md).
- The arc changed epoch seven times: three for voters, and four as the dead standbys lost their places one by one. At each, a copy under way asks again for what it lacks, and its count of bytes starts again.
- `health` named a full uplink, and later a starved host, during the load.

## The second run

The build was 0d7aa314, on other hosts and with packets of 1,500 bytes. The load ran for eight minutes, to 2.5 GB.

| The load | Records a second | Tries that timed out | The slowest write, s | The worst 10 s, writes |
|---|--:|--:|--:|--:|
| Before the fix | 2,421 | 2.3% | 56 | 0 |
| After it | 3,043 | 0.24% | 8.2 | 407 |

The stalls are gone, but a bulk load on slow machines still has writes that need a second try. The first row includes the restart, and the hosts differ, so the rates say little.

## Wrong guess

That the stall came from slow voters falling ever further behind, while terms churned. Term 137 was only about six changes, and the cause was the size of blocks.
