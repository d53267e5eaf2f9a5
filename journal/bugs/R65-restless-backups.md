# R65: backup finishers never paused on a busy arc

**How it showed.** With one intent waiting for an arc that was out, the last voter's finisher asked for 219 votes in 20 minutes. Its pauses should have allowed 20.
So a long cut cost each voter what it cost the coordinator.

**Cause.** The pause was only an alarm, and every other intent's grace rang the same alarm.

**Fix.** A backup begins jobs at most once in its delay.

**Tests.** `TestABackupFinisherRestsBetweenTriesOnABusyArc`.

**Cost.** A backup that has just looked can leave a new intent for up to twice its delay.
