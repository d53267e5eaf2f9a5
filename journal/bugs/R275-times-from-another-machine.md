# R275: a `.clocks` file from another machine could let a resend apply twice

This came with the fix of [R210](R210-commands-with-a-slow-clock.md).

**How it showed.** A sighting from a clock three hours slow was given to a simulated client with a true clock, aged as a machine with a longer uptime would age it.
That client made a resend, and stopped both of its clocks for three hours. The write applied twice. That trial is not kept, since the fix lies above the simulated code.

**Cause.** A sighting's age is the lesser of the growths of the uptime and the wall clock. After a restore to another machine, or in a shared directory, both can be too large. The excess hid the sleep.

**Fix.** The file names the kernel's boot id, and is ignored under any other. A system with neither that nor an uptime counts no time as passed, as before.

**Test.** `TestTimesFromAnotherMachineAreNotUsed`, which fails without the comparison.

**Cost.** A slow clock is refused once more for each arc after a restart. Two machines with slow clocks that share the file replace each other's times.

**Since [the stop for rules 8](../one-stop.md),** every arc keeps invented ids, so no such command is refused. The second file went, with its own tests.
