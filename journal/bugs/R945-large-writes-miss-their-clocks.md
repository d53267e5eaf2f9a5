# R945: a large write that met an expiry came too late for its clocks

**Fixed.** With 19 voters on 2.4 Mbit/s uplinks, a write of 60 kB with a ttl took 46 s and ended over ten terms. With no ttl it took 5.8 s.

**Concerns** apps.

**Cause.** A write of up to 64 KiB goes inside its proposal, which then took over 3 s to reach a super-majority. Voters refuse a block whose fast clock is that old.

**Fix.** A write that is larger than a block, and names an expiry or goes to an arc that has any, is spread first, as larger ones are. It now takes 3.1 s, and later ones 1.9 s. On 32 Mbit/s it takes 0.7 s in place of 0.5 s.

**Limit.** With 19 voters that all have about 1 Mbit/s, a write of 30 kB can still arrive too late, and fail until the clocks have been spread. Such a cohort fails some with no ttl too ([R233](R233-one-megabit.md)).

**What failed.** Adding the expected time on the way to the fast clock gained nothing. A coordinator has not yet measured its uplink when the first such block fails.

**Test.** `TestALargeWriteThatMeetsAnExpiryEndsNoTermOnSlowUplinks`.
