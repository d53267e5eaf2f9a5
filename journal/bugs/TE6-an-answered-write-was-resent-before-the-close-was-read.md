# TE6: an answered write of a pipeline was resent before the close was read

**Fixed.** [TE2](TE2-a-resend-was-read-before-the-close.md)'s fix asked only about writes that were still running. If a later command stalled, 6 of 150 resent pipelines applied their first write twice.

**Fix.** A write's socket is asked about until its caller sends more, or has idled for 0.5 s. Stopping at the pipeline's last reply was not enough: that can cross the close, as it did for 2 writes in a run of 55 pauses. A closed connection that a resend has overtaken begins nothing more.

**Test.** `TestAResentPipelineThatIsReadBeforeTheCloseRepeatsNoAnsweredWrite`.
