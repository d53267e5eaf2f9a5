# Dial-back and port mapping

Only a peer that others can dial coordinates, and that needed a port opened by hand. In `lanternfield` 14% of the peers have one, and as many again have a router
that would open one if asked. Nothing checked `--advertise` either, so a peer with a dead address took one of the seats kept for public voters.

A trial against miniupnpd mapped a port in 45 ms by NAT-PMP, and in 2 s by UPnP. Its router also claimed an address that it did not have, which is why the check came first.
The manual has the rules: [who is public](../docs/design/overlay.md#who-is-public), and [routers](../docs/design/links.md#routers).

## How a peer is dialled back

| Option | Verdict |
|---|---|
| A ping on the helper's own socket | The asker's router lets it in as a reply, so it proves nothing |
| A datagram from a new port | A router that filters by address alone lets that in too |
| A request on the ordinary link | Its source may be forged or moved, and a denial would not show that the helper can itself be dialled |
| **Two new TLS connections** | Chosen. The first proves the asker's host, and the asker sees the second itself, so no liar can say yes. It costs four ends of a handshake for each public peer, every 5 to 10 minutes |

The price is that a port open for UDP alone counts as closed. Such a peer could never be joined through.

A helper dials only the host that asked. That leaves out a machine whose connections leave by another address: one with two, a tunnel, or both IP versions.
Refusing those would have cost working rings their coordinators. They check that the address leads to themselves or is of the other version, and are then believed.

## When an address is taken back

Checking afresh at every start was the first idea. A ring that is founded or restarted then has no public peer until the checks end, and every cohort is wrong about its voters.
So the verdict is stored, and founders and older homes begin as public. Each rule below was taken out in turn, to see its test fail.

| Without | What happens |
|---|---|
| the stored verdict | a restarted peer is not public |
| a super-majority, twice | three liars among nine public peers make honest ones flap |
| lately lost neighbours in the draw | a peer that is cut off with three liars loses its address |
| "untestable" needing no denial | liars make a closed peer public |
| believing a peer that dials in | the last public peer never returns after losing its disk |
| the same, for a mapping that comes back | a ring of mapped homes loses public peers if its routers start later than its machines. The first version had this fault |

With a third of the public peers lying, one check refutes an honest peer about once in 180,000, if the honest helpers all answer. That is computed, not measured.
A cut that lasts over an hour, with three liars and nobody else public on a peer's side, does refute it until the cut heals.
A coordinator that gave up its address while running was replaced after 17 s, in one simulated run.

## Libraries

UPnP is `huin/goupnp`, NAT-PMP `jackpal/go-nat-pmp`, and the default route `jackpal/gateway`. PCP is one request, written out in about 100 lines.
Tailscale's mapper is made for one UDP port, and its module needs a newer Go. NetBird's `go-nat` could not be fetched, and so was not judged.

goupnp's own search goes out on every interface, and fetches whatever address an answer names. Ours uses its parts, on the router's interface, with an HTTP client that dials only the router.
A router that takes only permanent mappings keeps one after a crash, until the peer next stops cleanly.

## Keeping tests away from real routers

| Option | Verdict |
|---|---|
| A flag or a variable in every test and tool | The next test forgets it |
| Off inside test binaries | `dev`, `versus` and ringstress run the real program |
| **Ask only after a handshake with a peer of the ring at an internet address** | Chosen. No ring on one machine has such a peer. It is also right for users: a ring within a home opens no port |

A home that has had a mapping asks at once, or a ring of such homes could not restart. One founder must still open a port by hand.

`TestARingWithinOneHomeSendsItsRouterNothing` counts the packets at a router. `TestHomesBehindRealRouters` runs real peers in eight homes, behind Linux's NAT and miniupnpd, so ringstress has no trial of its own.
Both run in namespaces with no way out. No router from a shop was tried. If a router does not loop its outside address back, others in the same home cannot dial a mapped peer, as with a port opened by hand.

## What it gains

This is `lanternfield` cut to its first 100 s, with 320 peers and seed 1, once with its `mapping` classes and once with that word taken out. Simulated founders begin with their mappings,
and the simulator's dial-back is a model of the two connections. The rules that judge it are the product's.

| | Without mapping | With |
|---|---|---|
| Public peers | 14% | 28% |
| All writes answered: calm; storm | 26%; 33% | 47%; 96% |
| All reads answered: calm; storm | 82%; 83% | 90%; 99% |
| Apps in arcs that `serves` found unserved, of 1,460 | 443 | 76 |

The p99 of writes is still infinite. Month-old lineages still fill the busiest uplinks, and are 638 of the 913 kB/s that a peer sends when calm.

## The rules in detail

The manual has the idea. These are the finer rules and limits, as they stood after the first run of 40,000 real peers. The code has the present numbers.

| When | The peer |
|---|---|
| It has met a peer at an internet address, and has no address or an advertised one that is blocked | asks. So a ring on one machine or one private network never does |
| Every minute | renews its 10-minute lease, and follows a new outside address or network |
| It stops cleanly | removes the mapping, and asks for the same one as soon as it starts again |
