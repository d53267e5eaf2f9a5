# F9: `DELETE /v1/keys/why?` deleted `why`

**How it showed.** The request got 204, and removed another key.

**Cause.** The gateway refused unknown parameters, but an empty query has none.

**Fix.** A `?` that starts a query with no parameter, `?&` included, gets 400.

**Test.** `TestAKeyThatEndsInAQuestionMarkIsNotTakenForAnother`.

**Cost.** A client that ends every URL with `?` is now refused.

**What failed.** Nothing else was tried.
