# Three defects that a reading found

Each was reproduced before it was fixed.

## A member that leaves the checkpoint loop a step early

It waited in the loop's last poll. The others waited for its strip, or in a collective call, and so never came to the poll that would have shown the mismatch.

| | |
|---|---|
| Send the halo's notice of departure, as finalize does | On paper only. A program may go on using the halo after the loop, and a notice that is taken back can race with the next one. |
| **The member that has finished looks at its own counters** | Chosen. A strip for an exchange that it has not started proves the mistake. It sends nothing, and costs a step nothing. |

It also makes one collective call of a kind of its own, which mismatches any other. No member can start an exchange after the loop while another still
looks, since the loop's barrier comes later.

## `SHMEM_TEAM_SHARED`

Each PE worked the team out alone, so one with a lower `ulimit -v` was alone in a team that the others waited in. A rank that had moved to another machine
would have done the same. Asking for the team's size is not collective, so the PEs cannot agree when it is first used. They now agree in `shmem_init` and in each
recovery, by one all-reduce with a word for each host.

Mapping every local heap at start-up would cost the square of the host's PEs, so a PE does that only under a limit on address space. Otherwise it tries the next PE's.

## A writer that is stopped in a sparse static array

The owner maps the file privately and writes to each page, so that it no longer follows the file. With 3 GiB of untouched variables that took 3,078 MiB.
Holes could not simply be skipped, since the stopped writer may yet fill one.

| | |
|---|---|
| Map anonymous zeros over the holes | On paper only. Another thread's first write to such a page could fall between finding the hole and replacing it, and be lost. |
| Each writer records the range that it is writing | On paper only. It needs a record for each thread, and stores on every put. |
| **A writer reads from each page before it enters its guard** | Chosen. The file then has every page that a stopped writer can reach. |

For a word that its owner polls, that read can be one more cache miss, which was not measured. So it is made only when the variables exceed 32 MiB.
