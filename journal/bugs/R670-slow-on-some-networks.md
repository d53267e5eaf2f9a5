# R670: some networks fell back to TCP

**Fixed.** Every write succeeded, but where a `put` took 0.3 s at a 40 ms round trip, these took longer.

| Network | A write took | Cause | Fix |
|---|---|---|---|
| Every peer's name got a new address | 8 to 10 s | an address was kept for a minute, even if it was silent | it is kept for a second. Only a dial or silence asks for it, so one constant went |
| A client with only IPv6, and names with both kinds of address | 0.8 s | the IPv4 address was always taken | it is taken only if there is a route to it |
| Peers advertised their second address, and the client had a firewall | 0.7 s | replies left from the first address | they leave from the one that was written to |

**Tests.** `TestANameThatIsDialledAgainIsLookedUpAgain`, `TestAMachineWithoutIPv4TakesANamesIPv6Address` and `TestAReplyLeavesFromTheAddressThatWasWrittenTo`.
Each tests the cause. The writes were not timed again.

**Limit.** Replies follow a second address only on 64-bit Linux whose kernel has IPv6. Elsewhere, give that address with `--listen`.
