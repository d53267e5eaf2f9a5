# R333: the last of a quota was so slow to find that writes timed out

**How it showed.** On 4,096 arcs, `TestOneListCanUseMostOfAQuotaAndThenAnother` needed all ten of its retries ([R216](R216-freed-room-hard-to-find.md)). The author of the fix traced each search.

| Cause | Fix |
|---|---|
| Each search chose its lenders afresh, so with a tenth of the room left nine asks in ten missed | A client asks last the arcs that it has drawn on. It skips none, and drops that memory after 16 misses in a row |
| The records of some 30 loans took more than the margin, so nearly every write needed a second search | A search asks for that room too |
| A write that had borrowed all that one call may, and was refused once more, was `unavailable` at once | It is sent again first, since it may have overtaken its last loan's resolution |

**Tests.** That test, with its bar and retries unchanged. Over three seeds a list needs 0 to 3 retries, where it took 4 to 10, and takes 81 to 83% of the quota.
`TestAClientFindsRoomWhereItOnceFoundNone` guards against a stale memory. `TestAnArcThatIsCountingAfreshBorrowsOnceItHas` met the third cause once lenders came in another order.

**Cost.** A client keeps up to 16,384 arcs' names. A new client knows none, so the last room is as slow for it to find as before, but for the second search.
