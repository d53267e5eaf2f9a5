# X2: a long Redis pipeline hung

**How it showed.** A client that sent 1,000 pairs of 20 kB before it read filled both sockets' buffers.

**Cause.** The gateway read no more while its replies were blocked.

**Fix.** It reads up to 64 MiB of commands ahead, and drops a client that takes no replies for a minute.

**Test.** `TestAPipelineThatIsSentWholeBeforeAnyReplyIsReadIsAnswered`.

**Cost.** Up to 64 MiB for each connection that has the password.

**What failed.** Nothing else was tried.
