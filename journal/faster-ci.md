# A faster CI

## The problem

`.ci/run` was one queue of eight steps, and took 37 to 43 minutes on 32 cores. Most of its steps left most cores idle, and in the widest one the simulations starved the rings that run in real time.

## The options

| Option | Verdict |
|---|---|
| Fixed sets of cores for simulations, real rings and the race detector | Not built. Each set idles once its own work ends, and the sizes suit one machine |
| Simulations, models and linters at the scheduler's idle priority, beside the real rings | **Chosen.** A real ring takes a core from them at once, and no core idles |
| Real rings and the race detector at the same time | Not tried. They would starve each other, and share 300 blocks of ports |
| Deal a package's tests among several processes | **Chosen** for those with many tests that run in turn. The command's take under 5 minutes on a full machine |
| The command's tests in `testing/synctest` under the race detector | Not built. It is the next step |
| Cheaper simulations | Two profiles were flat, with a tenth in the collector. They now run with `GOGC=200`, whose gain was not measured |

## What is left

The goal of 15 minutes is missed. With some other work on the machine, the simulations ended after 19 minutes, and the tests that need a quiet machine add up to five. `liars`, `simrun`, `simring` and `node` are the largest parts, and `simrun` ran alone for the last two minutes.

## Marks

A mark of an open bug now names some text of the failure that it expects. Within an hour that showed three marked tests which had begun to fail elsewhere.
