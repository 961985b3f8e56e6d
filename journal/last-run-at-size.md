# Release 0.3 at full size

## The questions for real machines

[The last run at size](where-the-time-goes.md) had 3,920 ranks, and came before this round's changes to the data path, the coder of checkpoints and the set-up. Its checksums were compared only through two faults, and it tried neither packet loss nor fifty lost hosts.
One machine cannot hold 4,096 ranks of the solver, and a step, a save and a restart each wait for the slowest of hundreds. So we ask, of the released code:

1. With a host lost each minute, how much of the time is useful? How soon does the job step again after that, a killed rank, a notice, and fifty hosts at once? Is the **final** checksum a calm run's?
2. What do the exchange and the solver make beside 48d5a931 and the floor, in turn? And at 0.1% loss?
3. Where does the time go now?
4. On parts of the same machines: what does the solver make over its twin on MPICH, what is useful with four ranks on a host, and which is the largest job that holds 200 steps a second?

We ask for 572 two-core machines: 512 hosts of eight ranks, and sixty spares. Starting 1,000 would leave the budget eight minutes for all of this. The scripts are first tried on one machine, and then on a dozen.
