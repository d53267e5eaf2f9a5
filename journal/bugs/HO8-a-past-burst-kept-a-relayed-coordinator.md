# HO8: a past burst kept the role with a coordinator that needs relays

**Found by** `TestAPublicVoterGetsTheRoleBack`, once other fixes had moved its timing. The role came back after 69 s, and 60 are allowed.

**Cause.** The coordinator asked the public voter for room for its peak load, in an arc that had been idle since. The answer was no until that peak was forgotten.

**Fix.** A coordinator that only dials out asks by its present load.

**Cost.** An arc with rare bursts may be led from a slower uplink than before. That was not measured.
