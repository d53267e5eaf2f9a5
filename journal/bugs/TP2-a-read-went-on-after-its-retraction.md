# TP2: a read that had been taken back could still succeed

**Found by** a tester, minutes after [taking back](../taking-back.md) was built. No release had it.

**Showed.** A lying coordinator ran an audit's retraction without its secret, and played the secret later. A transfer then passed between the audit's two arcs, and its sum was 1, not 0.

**Cause.** A read's yes counts as final for other arcs, so the client took it to mean that it was too late. But a read's yes never becomes firm. The model has only writes, where `WORD_AFTER_BACK` is the same fault.

**Fix.** Only a firm or applied yes ends a retraction.

**Test.** `TestAReadThatWasTakenBackIsOfOneInstant`.
