# S17: no real peer could be metered

**How it showed.** The manual said that a peer on a metered link offers nothing, but only the lab could say that a link was metered.

**Fix.** `ringcohort peer --metered` and `--no-metered`, and `SetMetered` for phones, which change links while they run. The home remembers it.

**Test.** `TestAMeteredPeerOffersNothingUntilItIsToldOtherwise`.

**Cost.** An older release refuses a home's settings while they say `metered`.
