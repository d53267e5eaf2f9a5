# T5: an app made coordinators disagree with their voters

**How it showed.** 100 small messages deposed 11 coordinators, and stopped the arc for minutes.

**Cause.** An unsigned entry could carry any card. `Fill` ran each resolution with its own card's quota, and `Pack` joined them under the first.

**Fix.** Admission refuses an unsigned step with any grant.

**Tests.** `TestAnAppCannotMakeCoordinatorsDisagreeWithTheirVoters`.

**Cost.** None.
