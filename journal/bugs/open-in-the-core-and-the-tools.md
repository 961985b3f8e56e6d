# Bugs of relays, rejoining and the tools that have had no attempt

**Found by** model testers of 3db911ab and of its fixes. The causes come from reading the code.

| Script | What happens | Cause |
|---|---|---|
| `relay-is-called-only-at-its-first-address` | No relay works once the first of two networks has died | It listens at one address |
| `task-kills-healthy-ranks-that-rejoin` | A healthy process loses its private memory | A task that waits has no placement |
| `python-rejoin-uses-up-ulimit-v` | A rejoin lacks addresses | Python keeps each incarnation's heap mapped |
| `late-answer-when-own-firewall-rejects` | An answer takes up to 3.7 s | Unknown |
| `first-put-to-a-debugged-rank-times-out` | With no failure timeout, a first put to a stopped local rank times out | The first contact has its own deadline |
| `rehearsal-fails-a-right-script-of-two-programs` | A right script fails its rehearsal | Both programs get one scratch folder |
| `seismic-interleave-resumes-on-no-odd-number-of-ranks` | Interleaved shots refuse some numbers of ranks | The check ignores `--interleave` |
