# LK2: one message held a peer's loop for minutes

**Fixed.** A tester of links sent a `Submit` of 9 MB with a false signature, whose one entry had 45,000 reads and 65,536 hashes. The coordinator answered nothing for 150 s.

**Cause.** The gate copied the entry's header for each transaction, before anything had checked the size of either. Nor did anything bound the signatures that one message could have checked.

**Fix.** Sizes and counts come first.

| Check | Bound |
|---|---|
| A client's message | 1,024 transactions, as clients have always sent at most, and 16,384 signatures of evidence |
| A voter's relay | eight times that |
| An entry, before the gate looks at it | the limits of admission, now with a device's groups among them |
| A shortcut's certificate, which each vote copies | 8 KiB |

**Tests.** `TestAGateCopiesNoOversizedHeaderForEachTransaction`, `TestASubmitThatAsksForTooMuchWorkIsRefusedWhole`.

**Cost.** A coordinator checks each vote's form twice. That was not measured.
