# When do two ranks run the same program?

In `./a; ./b`, a rank whose `a` died before it loaded the library [brought its `b` to the others' `a`](bugs/next-program-joins-the-earlier-job.md). No launcher can see that death, and a job whose ranks are meant to differ looks just the same.
So the difference is refused, and a job that means it says so.

## The choice

Each rank gives three 32-bit digests with its endpoint: of its program's path, of the file's size and first 256 KiB, and of its last name. Two ranks agree if the paths are equal, or the contents, or on different hosts the names.
A binding or a program may give `program` in the options of `halyard_init`. Python gives its script, and such a program has no rule of names, since a script has no builds and many are called `main.py`.

| Option | Why it was not taken |
|---|---|
| Paths alone | Hosts mount one program at different places |
| Contents alone | Each host may build for its own processor, and a rank that rejoins keeps its old build |
| Names alone | `wave/main` and `heat/main` on one host are not two builds |
| The whole file's digest | Every rank would read a static executable of hundreds of MB at every restart. The build id lies in the first page. |
| The arguments too | They may hold the rank, or a device |
| A vote in the first collective call, with contents read only on a difference | The ranks would have joined, and would leave by finalizing, after which an error restarts nothing. Refused by the launcher, they fail, and the script starts again and succeeds. |
| One rank's word allows a mixture | `coupled; ./b` would then let `b` into `coupled` |

`mpirun a : b` has said what it means. PMI-1 and PMIx give each process its program's number, and ranks are compared only within one. That number is asked for only after a difference has been found, so no other job pays a round for it.
An allgather callback has no such number, and needs the setting.

## What it costs

A job of several programs, such as a Python rank among C ones, needs `HALYARD_MIXED_PROGRAMS=on`. The table of endpoints grows by 16 bytes for each host, since a host's ranks are delta coded.
