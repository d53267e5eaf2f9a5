# The client's leg

**The problem.** A read takes two round trips, 170 ms, and should take under 300 ms at p99. Over TCP a lone lost packet adds 280 ms,
and a read is about four packets, so at 1% loss the tail is lost before anything else goes wrong. A new connection adds two round trips,
and with 4,096 arcs a client has none to most coordinators.

## Options

All figures are from the simulator: `scenarios/short-storm.json`, 400 peers, 32 arcs, seed 1, in milliseconds. The three columns ran on
one commit, with the leg switched in a build made for the purpose. A limit of 8 links for 32 arcs stands for 1,024 links and 4,096 arcs.

| | One connection | Two connections (944424c) | Datagrams |
|---|---|---|---|
| Read of a value, p99 | 448 | 248 | 242 |
| All reads, p99, calm and storm | 533, 483 | 515, 454 | 461, 420 |
| Write p99 / p99.9, calm | 851 / 2,430 | 708 / 2,560 | 691 / 1,580 |
| A new client's first read, p50 / p99, calm | 607 / 1,300 | 605 / 1,240 | 262 / 636 |
| Longest outage | 2,720 | 3,090 | 2,010 |
| With 8 links: reads answered | 54% | 37% | 100%, p99 468 |

Two connections cure loss as well as datagrams do, in ten lines. They do nothing for a new client, have the voters sign every read
twice, and make a shortage of links worse. That shortage was a collapse and not a slowdown: a client closes links on which answers
are due, and its retries then want more links. It remains for a client without UDP. QUIC and routing over the overlay's links were not
built: one still needs a handshake with each new coordinator, and the other adds hops to every request.

Datagrams won, at the cost of a package, a second port rule, and no forward secrecy for what a holder could see anyway.

## What shaped them

- **Proving the address is free.** A reply is several times its request, so the rule against amplification seemed to call for
  padding everything. But the coordinator needs a round trip to its voters anyway, and a token makes its own round trip meanwhile.
  Only a first lookup is padded.
- **Parity, not copies.** A three-packet answer with one of parity is lost about 6 times in 10,000, for a third more bytes.
- **The acknowledgement is a failure detector.** With parity, silence is seldom chance. The client knows of a dead coordinator in
  1.5 round trips, and hands one write to every voter at once, where they used to start timing one after another. A write that meets a
  powered-off coordinator takes 1.53 s (`TestLostCoordinatorIsReplaced`); it took about 2.6 s.
- **Any voter may gather a read.** The first plan for a coordinator that ignores listings was to send a get as a transaction beside
  them. That fails: it can serve the get and go on ignoring the pages. A proof is q signatures whoever collects them, so other voters
  now do. That and the earlier alarm took the p99.9 of reading a value from 1,620 ms to 349 ms.
- **One state machine** serves the simulator and the sockets, so the simulated windows, padding and fallbacks are the real ones.
  On real processes, with 40 peers, reads of values had a p99 of 211 ms.
- `box.Precompute` panics on a key of small order, which any stranger can send. A test's start-up found that; keys are checked first.

## Cost on loopback

Streams move to links, so there should be none. On a busy shared machine, in alternate runs:

| | Links only | With datagrams |
|---|---|---|
| `ringlab versus`, puts a second, 1,024 in flight | 10,425 and 14,008 | 10,510 and 13,909 |
| The load generator's CPU for each, µs | 99 and 108 | 139 and 120 |
| `BenchmarkLeg`, CPU for a read with 1 in flight, µs | 716, 618, 643 | 848, 635, 610 |
| With 1,024 in flight | 41, 36, 43 | 40, 35, 43 |

## The wrong guess

The reads' tail was taken to be TCP's. Datagrams alone moved the p99 of all reads only from 604 to 555 ms. A fifth of the reads are of
accounts, and 11% of those took over 300 ms behind transfers' intents. That, and no longer the network, stood between 460 ms and the goal:
see [reads-past-intents.md](reads-past-intents.md). Nothing here was run with more than 32 arcs, where a lookup takes more hops.

## Large answers

A client cannot know that a get is large. On 10 Mbit/s uplinks a 1 MiB value takes a second, five times a read's usual wait, so the
client asked every voter and each sent it. Five such gets, 10 s apart, sent 54 copies and changed the coordinator 11 times. A voter
now says that a large answer is coming, and they send 5 copies and change nothing.

Saying so as soon as a read was queued made overload worse: of 450 gets of 100 kB in 40 s, 129 were answered, against 236 with no word at
all. Asking other voters is what spreads that load over their uplinks. So the word goes only with the round that proves the answer.
Near an uplink's limit it is then no clear gain: of 450, 800 and 1,600 such gets, 215, 250 and 1,134 were answered with it, and 168, 459 and
950 without. With 1 MB every second, 36 of 40 were answered with 7 changes of coordinator, against all 40 with 2.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

A client learns where an arc's voters listen when it finds the arc, keeps that between runs, and asks the coordinator again once a minute while it uses it, but no more than 8 arcs a minute.
A new address for a voter that has been answering is tried only once that voter keeps the client waiting.

### When the coordinator fails

| Sign | The client |
|---|---|
| No acknowledgement, or a refused connection | asks the next two voters at once, and gives every public voter one write to time the coordinator by |
| No proof within the usual time, or for a read within half its timeout, or for a small write within about a quarter | asks the next two voters, then all once, then two at a time, and looks the arc up again if they are silent. At most 16 reads and 16 writes a second do so in one arc |
| A voter's word that an answer of 64 KiB or more is coming | waits 1.6 s more for each MB, 3 s at most. It does so once for each read, and not for a voter whose last such word proved false |
| A receipt that says "wait" | ignores any that is no newer, and after 1 s sends the entry to other voters too |

Any voter that is sent a read gathers its proof, so reads and listings do not wait for a new coordinator. It takes up to 256 reads
every 50 ms, or every 250 ms while the coordinator is still proposing, with at most two rounds open, and none while it cannot reach a super-majority.

### The retry budget

It turns *thrifty* while more than two arcs have late requests and over an eighth of its requests are late, which one failover or a storm does not cause, and in an [upheaval](upheaval.md).
It then earns far fewer retries, sends each to one voter, and looks an arc up again only if no voter has shown life. A first sending is always free.
With the budget empty, a retry is put off until its next turn, or until an arc whose every voter was asked in vain answers again.

After a timeout the client probes the arc, unless that said it was overloaded. Once 10 s of probes have gone unanswered, it refuses requests for that arc unsent until one is answered, unless their timeout is longer than any that has failed there. A refusal, or another arc's return, repeats the probe, at most once a second.

### Overload

An arc has only as many writes and reads in its rounds as it has shown that it finishes in good time. The rest wait at the coordinator, where apps take turns, and an app with a backlog there is refused more.
A late request must cost little, or lateness would feed itself. So a redirect names one voter, and on a full uplink parity stops, and lookups' answers and second receipts go last.

| Who | Refuses | While |
|---|---|---|
| A coordinator | writes and probes, but no withdrawal or last vote | over a second of work has kept waiting ahead of the app's, or three seconds in a burst. An older write is allowed less |
| A coordinator | reads | over a second of them would go before the app's next |
| A voter | reads | the app's answers need over 240 ms to leave |
| A voter | clearance for a large write | it has as many as it lately passed on in 1.5 s |
| A client | any request, unsent, as `unavailable`. Up to 1,024 first wait a quarter of their timeout, or half just after a change of coordinator | the arc is refusing or takes a third of the timeout, and has two more of its requests than it lately served in a third of the timeout, or after a refusal a sixth across arcs. An arc that has refused nothing is allowed twice that, and 32 more |

For 2 s after a refusal, a client retries there only as often as it is answered, plus once a second. One retry in 5 s goes to two other voters, in case that was a lie.

- Without UDP, a client that is busy in more arcs than its sockets allow closes connections on which answers are due.
