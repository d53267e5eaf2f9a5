# N18: connections took the store's descriptors (also L7)

**Showed.** With 4,096 open files, a device's idle connections ended a peer with "too many open files". So did a thousand honest clients at 1,024.

**Cause.** The bound on links ignored the limit, and handshakes, dials and retired links were not counted.

**Fix.** `transport/budget.go` derives a number of sockets from `RLIMIT_NOFILE`, less 640 for the store. Every accept and dial takes a place first, and closing gives it back. Dials, handshakes, closing links and revoked callers have an eighth each, so none starves the rest.

**Tests.** `TestConnectionsLeaveTheStoreItsFiles`, `TestTheBudgetFollowsFromTheMachine`. A thousand real clients under 1,024 files were all answered, and no peer had over 227 open.

**Cost.** At 1,024 files a peer keeps 192 connections and dials 48 at once. Clients beyond that dial again.
