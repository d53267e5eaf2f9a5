# R1: a pipelined write could overtake one of unknown outcome

**How it showed.** `SET k 1` ended as `OUTCOME_UNKNOWN`, the `SET k 2` behind it succeeded, and the first could still land last.

**Cause.** The gateway went on with commands that the client had sent without knowing of the doubt.

**Fix.** Writes and `EXEC`s that had arrived by then get `UNAVAILABLE`.

**Test.** `TestNoPipelinedWriteOvertakesOneInDoubt`.

**Cost.** Those writes must be sent again. A command still on its way when the doubt is reported counts as sent knowingly, like any request after an unknown outcome.

**What failed.** Closing the connection would cover those too, but stock clients answer that by sending the whole pipeline again.
