# R111: the status page showed old data as fresh, and a mistyped token locked it

**How it showed.** In Chromium, 40 s after its gateway was frozen, the page still said "up to 0 s old" with no warning. A token typed in a Cyrillic layout gave "the gateway does not answer", and after a reload there was no field for another.

**Cause.** Its requests had no timeout. `fetch` throws at a header that is not Latin-1, which the page took for a dead gateway.

**Fix.** Requests end after 15 s, and the token is sent as UTF-8.

**Test.** `TestThePageSaysThatItsGatewayHasFallenSilent` and `TestThePageAsksAgainForATokenThatNoHeaderCanCarry`.

**Cost.** None.

**What failed.** Nothing else was tried. The page cannot look up the keys `.` and `..`, which a browser takes out of any path.
