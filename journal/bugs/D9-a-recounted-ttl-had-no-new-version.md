# D9: a ttl that was counted afresh gave its key no new version

**Fixed.** A reader of the design found it. After clocks were put back, watches, resumed exports and version checks all missed the key's new expiry.

**Cause.** They go by versions, and only the change log also looked at expiries.

**Fix.** Under rules 7 the key gets a new version.

**Tests.** `TestATTLThatIsCountedAfreshGivesItsKeyANewVersion`.

**Cost.** A write that checks the older version fails once.
