# PC7: one coordinator's slow clock stopped members' payments out of its arcs

**Fixed.** The tester who checked the promises set one coordinator's clock 2 minutes slow. All 12 payments from its arc ended `outcome_unknown`.

**Cause.** An attempt is dated by the arc that is furthest ahead, and one that lags waits to be shown another's yes. A payee's arc votes last, so there was none to show.

**Fix.** Under rules 7, if another arc is to vote last, a deadline may be further ahead by the 6 minutes that arcs' times may differ.

**Tests.** `TestAPaymentMayBeDatedByThePayeesArcThoughThePayersLags`.

**Cost.** If its card is refused meanwhile, such an intent can last 7 minutes in place of one.

A payee's arc that stands further ahead, after a leap of its clocks has settled, is not helped.
