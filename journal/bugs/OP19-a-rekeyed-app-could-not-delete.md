# OP19: after a rekey, an app with members that was over its quota could not delete

**Found by** a tester of the operators' tools, on real processes.

**Showed.** A delete was `denied`, since renewing its group's secret was `full`.

**Cause.** A delete sealed its key's name, which needs the group's new secret. Renewing that makes each grant 16 bytes larger.

**Fix.** In a group that awaits renewal, a delete carries no name. Arcs never used it.

**Test.** `TestAnAppThatIsOverItsQuotaDeletesAndIsRestoredAfterARekey` failed before.

**Cost.** A delete no longer renews its group. The next other write does, or `accept`.
