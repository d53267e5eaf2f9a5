# N4: compressed answers took eight times what was counted

**Showed.** A peer counted 67 MB and kept 481 MB.

**Cause.** A frame was compressed in place and kept its capacity.

**Fix.** A frame that has shrunk is copied. Each queued frame is also charged 128 bytes.

**Tests.** `TestAnswersThatCompressWellStayWithinTheBoundOnMemory`.

**Cost.** One copy of each frame that compresses well.
