# A replacement joined the wrong job

**Found by** the review of `1ca4a8b`, which wrote the script.

**Open until `d20d084`.** In part: a job that nothing tells from an earlier one replaces no rank, and a first job with no name takes any replacement. No design can do either, as shown below.

**How it showed.** `replacement-joins-wrong-job`: a rank crashed in a program's second job. Its replacement's first `halyard_init` joined that job, and a sum mixed the two phases.

**Cause.** Nothing said which of the program's jobs a `halyard_init` was meant for.

**Fix.** Each call has a key: a digest of `HALYARD_JOB_NAME`, or else of the command line and the return addresses. The launchers gather the keys with the endpoints, and pass them to spares.
A replacement is let into a later job only with one of its keys, and only if none of those was an earlier job's. Any other is killed before it has joined. Ranks are moved only in a job with a name, since
until a replacement has come nothing shows that the program skips.

Two earlier fixes refused programs whose replacements skip what has ended, and which had worked. The first replaced no rank in any later job. The second counted only addresses in the executable, so the jobs of a
Python script or of a shared library all looked alike. Python now gives its own lines. A library's addresses count where the executable's do not tell the jobs apart, since libraries may differ between hosts.

A review then upgraded a library between two runs of one command. The jobs' addresses now differed, and the replacement's *first* run was let into the second job. A rebuilt executable had always done the same.
So a place counts only against a place in the same build, by its build id, or by a script's text.

## Why no design can do the rest

Each half is a pair of programs whose replacements cannot be told apart when the library must decide. One needs a yes, and a yes gives the other a wrong answer.

**Jobs from one loop, with no names.**

    for (i = 0; i < 2; ++i) { if (ended(i)) continue; init(); work(i);   finalize(); }
    for (i = 0; i < 2; ++i) { if (ended(i)) continue; init(); work(n++); finalize(); }

In the second job both replacements have read the same files, hold the same memory, and call from the same place. The first then does the second job's work, and the other does the first's. Their calls differ only in
data, which the library cannot judge. So looking at the stack, or at what the process has read, would not help either. `spare-keeps-first-jobs-table` and `replacement-joins-wrong-job` are such a pair as far as
their calls show, and the wrong answer is the worse of the two. Only the program can say which it is, by one `setenv`. With that line, the first script's guest goes home in the second job.

**A replacement that skips a job which still runs,** because the program noted it as ended before `halyard_finalize` had returned.

    if (!exists(mark)) { init(); first(); finalize(); }        init(); second(); finalize();
    if (!exists(mark)) { init(); first(); finalize(); exit(); } init(); first();  finalize();

The second program is right: its mark says to resume, by another path. The two differ only in what the survivors will do once this job is over, and the job cannot end before the replacement has been let in.
The tests run such a pair from one executable. Refusing every path that no rank of a first job has come by was tried: it ended the wrong sum, and the right program with it, so it was undone.
Nor can the run be failed afterwards. The survivors usually go on to a second job that the replacement has left behind, which ends it with status 1. But if the replacement has noted that one as ended they skip it,
and the two runs are alike to the end. With names the replacement is refused at once.

**Test.** `launch.LaterJobs`, `JobKeys.*`, `python.Recovery`, `collective.Unreplaced.ALaterJobTakesNoReplacement`. What is left: `known_bug.unnamed_jobs_in_a_loop` and `known_bug.unnamed_job_skipped_too_soon`.

**Cost.** A new setting, the option `call_path` for bindings, and 24 bytes for each rank in what is gathered.

**Removed** by [restarting every rank](../restarts.md). With `--restarts` a process has one job, and no process joins a running one. `launch.LaterJobs` is the test.
