# An upgrade, a rehearsal and `why` vouched for too much

**Found by** model testers of the operator's tools.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `upgraded-checkpoint-dir-starts-afresh-in-silence` | The upgrade lifted the refusal, though no store reads its result | A `--checkpoint-dir` with old files is always refused, with the cure | `archive.upgrade.FromC` |
| `upgraded-inner-loop-starts-afresh-in-silence` | Format 1 has no outer step in an inner loop's name | The inner loop is refused, since nothing says which step its files belong to | `OldFiles.AnInnerLoop...` |
| `rehearsal-passes-a-result-that-changes-its-words` | Only lines that differed in numbers were paired | Any line that only a restart after a loop prints fails the rehearsal | `rehearsal.OtherWords` |
| `why-calls-a-healthy-job-deadlocked` | One survey joined snapshots of different times | A deadlock needs the same waits in a second survey | `inspect.ManyHosts` |
| `seismic-with-a-model-file-resumes-on-no-other-ranks` | Its digest's object had no description, so other arguments were refused | It has one | Only the script |
