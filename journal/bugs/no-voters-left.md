# In a job of over 127 hosts, the last voter's exit ended the other groups

**Found by** the developers, who had listed it as a limit by 3db911ab. It breaks Apart. **Open** in part.

**Cause.** During an alert a lease needs a majority of [the voters](../ten-thousand-hosts.md#the-ranks-detector-a-sample-of-voters). Once their ranks have all gone there is none.
So the first short pause ended every process. After a lost host the alert never ends, and they went at once.

**Fix.** With no voters nobody can give a verdict, so no process can be out without knowing it. A process then holds its lease from its observers, and keeps up no alert for the failed.
Every process hears when the alert was last raised. All leave if that goes on for longer than a pause of 1.5 s explains, so a cut is answered in time and leaves no two sides.

The first try began that as soon as no voter was living. But a side that is cut off can have none by its own verdicts, and `membership_sim few-voters 1145` then had two sides.
Now every verdict must have been confirmed first, and the process must not be in doubt.

12,000 seeds of `few-voters` passed with that, and 6,000 of a cut among the voters' exits. On 200, 254 and 1,000 simulated hosts, all the rest outlived a lost host, those exits and a pause.
A further lost host ended them within 2.34 s. It has not run on real processes.

**What is left.** That further loss still ends all the groups, though a crash does not. Either side of it may be the smaller, and only a vote could tell. Letting both go on was tried before, and gave two sides.

**Tests.** `NoVoters.*` in `membership`, and `known_bug.loss_with_no_voters`.

**Cost.** None.
