# R15: three ways for the pull of a true lineage to fail

**How it showed.** By reading [L1](L1-whole-lineages.md)'s fix, and then in a test of each.

| Case | Cause | Fix |
|---|---|---|
| An app's devices name a true cohort, and send no page. The peer that named it too is never asked | the latest sender had the next turn, and six misses ended the pull | peers come before clients |
| The asker lacks over 12 MiB of checkpoints, and no page can be sent | a page carried them all | it carries as many as any other message |
| The sender lacks the asker's checkpoint, and its first page ends before that one's anchor | the asker did not name its anchor | it does |

**Test.** `TestSilentClientsCannotTakeEveryTurnOfAPull`, `TestAPageFitsAMessageHoweverManyCheckpointsTheAskerLacks`, `TestASenderThatLacksTheAskersCheckpointBeginsFromItsAnchor`.

**Cost.** 32 bytes in each request. Eight keys can still take all of the clients' room to wait. Another client's resolution that cites an unknown cohort is then left to the voters' finishers.

**What failed.** Nothing else was tried.
