# GW8: a stopping gateway cut off a script, and then applied it

**Fixed.** A tester of the gateways paused the ring, sent two scripts for one key, and stopped the gateway. The second connection closed with no reply, and its script applied after that.

A script had one timeout to wait in line, and another to run. A shared draft now ends when its earliest waiter is due. Ending it at the latest would answer the others late, or while their writes were still being tried.

HTTP had the same fault for a request with a long `?timeout=`, which the stop now waits for. Watches end at once. The ports stay bound until the client has closed, so that no successor starts beside writes that are still under way.

`TestAScriptThatWaitsInLineHasOnlyOneTimeout` and `TestAStoppingGatewayKeepsItsPortAndAnswersALongRequest` show it. The cost is that a stop can take as long as the longest request asked for, up to 10 minutes.
