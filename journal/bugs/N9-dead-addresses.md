# N9: clients and new files were left with dead addresses

**Showed.** A busy client was stranded after seven peers moved one by one. `device` and `invite` wrote files that never found the ring.

**Cause.** A coordinator that serves a client sends no addresses, and a new one for a working voter was thrown away. The commands copied old lists.

**Fix.** A client asks each arc's coordinator once a minute while it uses it. A working voter's new address is kept aside, and tried when it stops answering, so a false hint displaces nothing that works. `device` adds the remembered peers. `admit` and `invite` take `--via`, and without an answer say that their addresses may be dead.

**Tests.** `TestABusyClientFollowsPeersThatMoveOneByOne`, `TestNewFilesAreGivenLiveAddresses`.

**Cost.** One lookup a minute for each arc in use, and now for eight at most. A steward whose every remembered peer has moved needs `--via`.
