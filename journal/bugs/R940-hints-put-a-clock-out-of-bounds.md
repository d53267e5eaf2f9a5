# R940: false hints put an honest voter's clock out of bounds

**Fixed.** With f liars and one honest clock that was 90 s fast, writes with a ttl ended over 20 terms in two minutes. Without a ttl they ended none.

**Concerns** apps.

**Cause.** After two failed terms a coordinator suits every hint. Liars hinted that they were five minutes behind, so the block's slow clock was more than six behind the honest voter's, which refused it.

**Fix.** The slow clock is at most a minute behind the coordinator's. A voter that is further behind refuses the block's time anyway.

**Test.** `TestFalseHintsCannotPutAnHonestClockOutOfBounds`.
