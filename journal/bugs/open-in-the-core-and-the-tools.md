# Bugs of relays, rejoining and the tools that have had no attempt

**Found by** model testers of 3db911ab and of its fixes. The causes come from reading the code. Only the first has an expected failure, `known_bug.rehearsal.OtherWords`.

| Script | What happens | Cause |
|---|---|---|
| `rehearsal-passes-a-result-that-changes-its-words` | After a loop, a restart prints a result with other words, and the rehearsal passes | Only lines that differ in numbers are paired |
| `upgraded-inner-loop-starts-afresh-in-silence` | An upgraded inner loop starts at step 0 | It is looked for only under the name with the outer step |
| `upgraded-checkpoint-dir-starts-afresh-in-silence` | So does a job on an upgraded `--checkpoint-dir` | The upgrade lifts the refusal, but the store cannot read its result |
| `busy-relay-evicts-healthy-ranks` | A relay with a full link costs a healthy rank | Only acknowledgements count as progress, and they queue behind data |
| `relay-is-called-only-at-its-first-address` | No relay works once the first of two networks has died | It listens at one address |
| `prompt-rejoin-times-out`, `two-hosts-cannot-rejoin`, `rejoin-refused-after-failed-finalize`, `task-kills-healthy-ranks-that-rejoin` | A healthy process loses its private memory | Its deadline or its launcher gives it up |
| `rejoin-beside-a-thread-keeps-its-port`, `python-rejoin-uses-up-ulimit-v` | A rejoin lacks a port, or addresses | The old incarnation's are kept |
| `is-out-says-no-after-a-long-pause` | `halyard_is_out` says 0 just after a long pause | It does not confirm the lease |
| `sum-has-other-bits-on-other-hosts` | A sum's last bits depend on the hosts | The tree follows the hosts |
| `late-answer-when-own-firewall-rejects` | An answer takes up to 3.7 s | Unknown |
| `first-put-to-a-debugged-rank-times-out` | With no failure timeout, a first put to a stopped local rank times out | The first contact has its own deadline |
| `why-calls-a-healthy-job-deadlocked` | `halyard why` reports a deadlock if a launcher answers late | It takes one survey |
| `rehearsal-fails-a-right-script-of-two-programs` | A right script fails its rehearsal | Both programs get one scratch folder |
| `seismic-interleave-resumes-on-no-odd-number-of-ranks` | Interleaved shots refuse some numbers of ranks | The check ignores `--interleave` |
