# Slow is not dead

**Nothing that a peer does about silence may grow with the delay that it causes.**

## The problem

At 156 to 200 peers on each 8-core host, rings collapsed with no fault. Handshakes and dials filled the cores, or copies began.
[One machine shows it](../experiments/starved/README.md): 150 real peers that need 2.7 cores are kept to one for 30 s. They answered nothing at all, and needed about 20 s more once they had their cores back.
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
| `overlay` | *Slowness* is how late 5 of the last 16 peers' answers came, or its own rounds. Rounds, witnesses and verdicts wait that much longer |
| `placement` | Silence counts only beyond twice that, and questions are that much further apart |

## What failed, and wrong guesses

- **That peers' own dials were the trouble.** They made 0.2 a second. With the rules of `link`, `overlay` and `placement` alone, reactions halved and the ring still answered nothing: the clients' handshakes were enough.
- **That any open connection proves a network without UDP.** A peer whose few correspondents all stall has one too, and then dialled them all. It must be a new one.
- **Slowing a starved peer's whole clock** would stretch every wait at once. It was not built: deadlines and the check for a stepped clock read it, and an idle peer on a starved host is not late itself.
- The sessions' new rhythm moved `TestAnUploadOverTCPKeepsAThirdBesideACopy` to a seed that fails, as 6 of 32 did before and 9 then. The pacer took one overflow of the other upload for its line's speed. Its count of losses now fades, and 5 fail.
