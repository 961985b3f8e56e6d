# Admitted cases of MPI, OpenSHMEM and Devito that stay as they are

**Found by** a model that read the manual and the journal of 3db911ab. There are no scripts, and no fix was built. Each costs time, and gives no wrong result to a program that follows the manual.

| Case | Why it stays |
|---|---|
| An MPI job with `--restarts` uses no relays | A relay carries nothing of MPI's, which [then hung](cut-that-only-mpi-crosses.md). |
| A rank inside MPI is killed 1.5 s after a failure, with no error | It makes no call that could return one, and MPI's calls cannot be interrupted. |
| `SHMEM_TEAM_SHARED` has other sizes after a restart with guests | The standard makes it the PEs that share memory, and guests do not share it with their former team. `--max-guests 0` keeps the sizes. |
| A Devito run with an unseeded model begins again | Its checkpoint is of another model, so resuming would be wrong. Its restarts are bounded, as `python.FailingAgainUnderNewNames` shows, though the manual once said otherwise. |
| `halyard.devito` has been tried with one version of Devito | It refuses an exchange that it does not know. Other versions have not been run. |

No outside suite of OpenSHMEM tests has been run on this version.
