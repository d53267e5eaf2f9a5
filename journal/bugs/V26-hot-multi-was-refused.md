# V26: a rate limit in `MULTI` was refused at 20 hits a second

**Fixed.** A tester of everyday cases sent `MULTI`, `INCR`, `EXPIRE`, `EXEC` for one key through one gateway, 80 ms from the ring. About 260 of 300 failed.

Each `EXEC` read the key and then checked its version, so they defeated each other. A `MULTI` of only writes that need no read is now sent without one. Other transactions that write the same keys, and watch none, share a draft, as scripts already did.
A lone `DEL` or `LREM` stays by itself, since only there do appends not hold it up.

`TestOneGatewaysWritesToAHotKeyDoNotDefeatEachOther` shows it. The cost is that those who share a draft share its unknown outcome. Separate gateways, and transactions whose keys only overlap, still contend and retry.
