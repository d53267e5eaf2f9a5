# TE6: an answered write of a pipeline was resent before the close was read

**Fixed.** [TE2](TE2-a-resend-was-read-before-the-close.md)'s fix asked only about writes that were still running. If a later command stalled, 6 of 150 resent pipelines applied their first write twice.

**Fix.** A write counts as running until its whole pipeline is answered. A closed connection that a resend has overtaken begins nothing more.

**Test.** `TestAResentPipelineThatIsReadBeforeTheCloseRepeatsNoAnsweredWrite`.
