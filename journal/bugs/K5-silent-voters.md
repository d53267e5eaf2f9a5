# K5: `revoke` destroyed an arc that was silent at that moment

**Showed.** With an arc's four voters stopped, `revoke` of all four exited 0 with no `--accept-outage`, and the arc's keys were gone.

**Cause.** The census saw only the cohorts that had answered.

**Fix.** While an arc [that it may concern](../large-checkpoints.md#revocations) does not prove that it serves, drafting and the last signature refuse any key that may hold or have granted a seat. Exempt are an app's or device's file that has the private key, and an app in the register. `Draft.Unseats` is set for every other key, since it may be seated by the time of the last signature.

**Tests.** `TestRevokingTheVotersOfASilentArcIsRefused`.

**Cost and limits.** While an arc is out, revoking a peer near it, or a key that is not in the register, takes `--accept-outage`.
