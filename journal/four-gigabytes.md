# A real arc of 4 GB, on separate hosts

## The question, written before the run

Every large run has only declared its data. Does an arc of 19 voters and 13 standbys that really holds 4 GB serve through a storm, copy at its line's speed, and lose nothing?
Its 32 holders need over 128 GB of disk, which one machine here lacks. It takes 32 hosts, three more for newcomers and one for the client. Two cores each will do.

The first run's load stalled, which was [BL1](bugs/README.md). Does its fix end the stalls on such hosts? Only the simulator has shown that. The same load runs again, on 32 hosts and the client's.
