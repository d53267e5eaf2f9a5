# N2: a session's table of messages escaped the bound

**Showed.** After a million tiny messages a session kept 36 MB uncharged, and each further packet took up to a second.

**Cause.** A Go map never shrinks, and raising the floor walked all of it.

**Fix.** Two B-trees: assemblies, each charged, and the last 16,384 delivered ids. Raising the floor pops only what lies below it. We did not bound `Behind`: a long copy beside many votes passes any such bound honestly, and older peers would not respect one.

**Tests.** `TestASessionKeepsNoMemoryThatItIsNotChargedFor`, `TestAPacketCostsLittleTimeWhateverCameBeforeIt`, `TestRaisingTheFloorCostsLittleTime`. The last two measure the thread's processor time.

**Cost.** A message over 16,384 behind may be delivered twice, which links always allowed.
