# R42: a running client never found an arc that was recovered from its standbys

**Showed.** On other seeds of [W3](W3-holders-without-a-statement.md)'s test, every peer in the app's file was among the lost voters. The arc served again, and the client got `unavailable` for good.

**Cause.** A holder names all its public members, and the courier kept only the voters' addresses.

**Fix.** It keeps the standbys' too. Lookups already try a sample of all that it knows.

**Test.** `TestARunningClientFindsAnArcThatWasRecoveredFromItsStandbys`.

**Cost.** Up to 7 more addresses for each arc that a client uses.
