# Slow is not dead

**Nothing that a peer does about silence may grow with the delay that it causes.**

## The problem

At 156 to 200 peers on each 8-core host, rings collapsed with no fault. Handshakes and dials filled the cores, or copies began.
[One machine shows it](../experiments/starved/README.md): 150 real peers that need 2.7 cores are kept to one for 30 s. They answered 1 to 5%, and needed 10 to 20 s more once they had their cores back.
With two thirds of what they need they still answered about 90%. The collapse begins where answers take over 2 s, since every rule about silence then applies at once.

Each process counted what it did, and all were profiled together.

| A peer's second | Calm | After 20 s on one core | Why |
|---|--:|--:|---|
| New sessions dialled | 0.1 | 1.9 | one that was silent for 7 s was replaced |
| Frames sent over TCP | 2.5 | 17 to 20 | after 2 s of silence messages took any connection, and queued there without bound |
| Pings and their replies | 1.8 | 7 to 9 | witnesses, retries, roll calls and news, after each false verdict |
| Live peers called dead | 0 | 0.7 to 1.3 | an idle peer answers at once, which seemed to prove that the network was well |
| Placement's signed questions | 0 | 2 to 3.7 | those verdicts |
| Clients' TCP dials, in all | 150 | 300 | they dial when packets go unanswered |

The 45 peers that accept connections were the ones that starved. Handshakes took nearly half of their time, beside the loop, whose turns then lasted seconds.

**The 58 connections that each peer kept** all came from the start. A peer that had heard no answer for 3 s could dial without limit, and one that only dials out kept each connection for 15 minutes.

## The rules

| Where | Rule |
|---|---|
| `link` | A silent session is kept for 2 minutes, not 7 s. A peer that has forgotten it says so, and a healed cut needs no handshake |
| | Dials for silence are always rationed, until a new connection opens while no packet is answered. Each silence that ends by itself uses up a dial |
| `transport` | A connection's handshake begins only when the loop has just taken an event within 100 ms, and one at a time. Its caller times out, which is no sign of a crash |
| | A peer closes a connection that it dialled and has not used for 15 s, if packets reach the same peer |
| `overlay` | *Slowness* is how late 5 of the last 16 peers' answers came, or its own rounds. An answer counts for 10 s, and not if its peer was down meanwhile. Rounds, witnesses and verdicts wait that much longer |
| `placement` | Silence counts only beyond twice that, and questions are that much further apart |
| `handoff` | A copy that can wait goes up to eight times slower while its holder's timers are late. Only a unit test has measured that |

## What it gains

**The reactions are bounded, but a ring with under half of the CPU that it needs still answers little** ([J24](bugs/J24-too-little-cpu.md)). The shares are of reads and of writes.
Other work loaded the machine, and its cores' speed varied between runs. "Before" is cbb1196b, so "after" has the work on overload and carriers too. Seed 21 has these rules alone.

| 150 real peers | Seed | While short: before | after | The next 10 s: before | after |
|---|---|---|---|---|---|
| On one core, with a need of 2.7 | 21 | 3%, 1% | 9%, 1% | 65%, 53% | 71%, 62% |
| | 41 | 6%, 3% | 22%, 12% | 50%, 52% | 54%, 46% |
| | 42 | 4%, 2% | 12%, 2% | 65%, 66% | 89%, 84% |
| On two, with nearly twice the load | 43 | 40%, 11% | 69%, 38% | 97%, 95% | 100%, 98% |
| Started on one core, and kept there for 40 s | 31 | none | none | 57%, 33% | 83%, 79% |

From 10 s after the cores came back, every run with these rules answered everything. Without them, two runs of seven did not. All 150 come up on six cores, as they did before.

| A peer's second, 15 to 25 s into the shortage (seed 21) | Before | After |
|---|--:|--:|
| New sessions dialled | 1.5 | 0.01 |
| Frames sent over TCP | 16 | 2.3 |
| Pings and their replies | 9 | 3.5 |
| Live peers called dead | 0.9 | 0.15 |
| TCP connections kept, once the ring is idle | 56 | 9 |

What is left is spread thin: clients' packets and lookups, rounds of reads and the kernel. A coordinator needs ten times a voter's CPU, and the kernel gives every busy process the same.

An idle peer that holds no arc takes 1.45 ms of CPU a second here, with the lab's own ten wake-ups, and sends 3.6 packets. Traffic already stands in for pings, and that was not cut further. About half of those packets keep routers' mappings open.

## What failed, and wrong guesses

- **That peers' own dials were the trouble.** They made 0.2 a second. With the rules of `link`, `overlay` and `placement` alone, reactions halved and the ring still answered nothing: the clients' handshakes were enough.
- **That every late answer shows slowness.** Those that had waited out a cut of 7 s delayed the next verdicts for 20 s, and one arc in 300 seeds then settled in 61 s.
- **That any open connection proves a network without UDP.** A peer whose few correspondents all stall has one too, and then dialled them all. It must be a new one.
- **Slowing a starved peer's whole clock** would stretch every wait at once. It was not built: deadlines and the check for a stepped clock read it, and an idle peer on a starved host is not late itself.
- The sessions' new rhythm moved `TestAnUploadOverTCPKeepsAThirdBesideACopy` to a seed that fails, as 6 of 32 did before and 9 then. The pacer took one overflow of the other upload for its line's speed. Its count of losses now fades, and 5 fail.
