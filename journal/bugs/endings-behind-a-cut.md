# An ending does not cross a cut

**Found by** a model that read the manual of 3db911ab, which admitted both cases. There is no script.

**How it shows.** A launcher that is cut off as the job ends exits with 1, though the job has succeeded. And [an abort](late-abort.md) on a host that is cut off does not end the job, which restarts without that host.

**Why there is no fix.** In each pair, the side that must decide hears just the same.

| It hears nothing, and | It hears nothing, and | So it must |
|---|---|---|
| the others have succeeded | the others have failed | not exit with 0 |
| a rank there has aborted | that host has crashed | restart |

Keepers that lingered would cover only a cut that heals within their wait, and would add that wait to every job that has lost a host for good. They [do linger](return-at-the-end.md) once a lost host has been heard. The restarted rank repeats its work, so a lasting reason to abort makes it abort again.
Ranks could pass an abort on as well as launchers, but they lie behind the same cut.

Such a launcher first tries for `HALYARD_REJOIN_TIMEOUT`, even once the cut has healed: the others' machines refuse its calls just as a firewall would.
Three cases of the audit's `silence_at_the_last_barrier` allow it only 75 s, and fail. They passed while a refusal was taken for the job's end, which ended healthy jobs.

**Tests.** `known_bug.spares.CutOffAtTheEnd` and `.LateAbort`, with controls that have no cut.
