# V41: sixty readers of one list killed a gateway

**Fixed.** With 1 GiB, a gateway died when 60 slow callers each fetched a list of 10 MB.

**Cause.** Nothing counted what it held for callers.

**Fix.** Each request, watch and Redis connection has an account, and all share an eighth of the process's memory. The client charges it for each page as that arrives, so a list, a sorted page and a script are bounded alike.
Bodies, waiting commands and replies count too. Past the limit a call gets `unavailable`, or `too_large` if it would pass it alone. A watch is ended, and so is a Redis connection whose command has no room. The first 64 KiB of each is free, so small calls go on.
The same 60 callers now get 13 answers and 47 refusals, with 619 MB resident.

Reserving each read's worst case beforehand would have let only 64 run at once with 1 GiB. Waiting for room could deadlock readers that each hold half a list.

**Tests.** `TestCallersPastTheGatewaysMemoryAreRefusedUntilOthersHaveRead`, for HTTP and for Redis.

**Cost.** The largest list needs a gateway with over 2 GiB, or paging. A page is counted only once it has arrived. What a running script makes, and the script cache, keep their own limits.
