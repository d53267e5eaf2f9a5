# Arcs keep invented ids for good

An id such as `invoice 17` has no date, so [no clock can make it safe](bugs/R67-new-client-both-clocks.md) once arcs forget it. Of bounded room, serving every new id, and never applying one twice, only two can hold. We gave up the first.

| Option | Verdict |
|---|---|
| Refuse ids with no date | Breaks every app that follows the manual |
| Keep the whole outcome | About 160 bytes at each position, and every sweep would pass over them all |
| A filter of fixed size | Once it fills, it refuses new ids at random. A split cannot divide it |
| Keep only those that applied | A resend that slept could apply after its first sending was told `check_failed` |
| **Keep 44 bytes, apart from the memos, when the outcome is dropped** | Chosen. A gigabyte of quota holds 22 million, and a member's default budget 227,000 |

An app that gives such an id to 8 writes a second, each on one key, adds 30 MB a day, and cannot free it. Its way out is `NewRequestID`, which leaves nothing.

**Room.** The record replaces a larger memo, so making it needs no check. But memos may overdraw a quota, and would then pass it further every 91 minutes. So a write under such an id is `full` once the keys alone are past the overdraft, unless it frees as much as it leaves.

**Telling the arc.** Arcs see only blinded ids, so the client must say which are invented.

| Where | Verdict |
|---|---|
| In the id, or an op | A resend between 0.4 and this release would look like another request |
| A new field | An arc of rules 6 could not decode the attempt, and so never end one that another arc had an intent for |
| **A high bit of `Born`** | Chosen. It adds no byte. Rules 6 read it as a far date, which any app could always send, and honest clients never send it there |
