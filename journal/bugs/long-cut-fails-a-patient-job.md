# A long cut failed a job whose failure timeout was longer still

**Found by** the outside check of the promises.

With `HALYARD_FAILURE_TIMEOUT` at `60s` or `off`, a host was cut off for 35 s, and the job ended just after the cut had healed. Every rank finalized well. But every launcher exited with 1,
and said that it had lost a host before its ranks were known to have ended well (P46, P95).

**How it showed.** `tests/audit/run_scripted.py FOLDER --cases 'launchers_are_as_patient-*-cut'`, with recovery in place: in three runs of four.

**Cause.** The launchers' limits did not follow the setting. A caller gave its hub up after 20 s of silence, and a hub its caller after 30 s, and each counted the other as lost 1.5 s later.
The job then failed if it ended before the next call came through.

**Fix.** They still give the connection up, since a new one gets through sooner than TCP would try the old one again. But after a silence they wait longer for each other, by as much as the failure timeout exceeds 2 s,
or by `HALYARD_REJOIN_TIMEOUT` if it is `off`. A connection that is closed or refused still means an exit, and gets 1.5 s. So a caller keeps a silent connection open until the hub has answered on another.

**Test.** `launch.Patience` stops a caller or a hub for 35 s, while the other hosts finish. `audit.PatientJob` runs the cases above. No test shows the need to keep the silent connection open.

**Cost.** None with the default timeout. With a longer one, a machine that vanishes before its ranks have joined or after they have finalized is noticed that much later: after 15 minutes with `off`.

A hub that has heard that every host is done still stays for only 3 s. So a launcher that is cut off [after it has reported, and until the others have gone](lost-host-counted-as-done.md), exits with 1 whatever the timeout.
