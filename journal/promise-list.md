# From 169 promises to 29

## The problem

At d20d084 `docs/promise-list.md` had 169 rows: every sentence of the headers and the manual that a test could check. No row could be withdrawn, and a row counted as broken
even if that took a mistake in the program. Sixty were broken. To mend them the library guessed at what programs meant, and the guesses became bugs of their own.

| Option | |
|---|---|
| Keep the rows, and reword those about recovery | 81 of them are reference or policy, or describe calls that are gone. A reader could not find the dozen that matter. |
| List only the contract's twelve | Nothing would say that a job recovers, or that a stranger is kept out. A job that always failed would keep all twelve but Apart. |
| **The contract, and what a program relies on in this design** | 29 rows. They have names and not numbers, so that one can go without leaving a hole. |

The numbers below, and elsewhere in this journal, are those of the list at d20d084.

## Rows that live on

| In | Old rows |
|---|---|
| Arrival | P1, P6, P9, P18 |
| Once | P2, P10 to P12, P20 |
| Scope | P3 |
| Fence | P13 |
| Release | P14 |
| Progress | P15 |
| Answer | P4, P25, P40, P42, P152 |
| Fencing | P5, P38, P81 |
| Exact | P75 |
| Saved | P77, P79, P80, P87, P89 |
| Status | P95, P97 |
| One side | P43, P114, P151 |
| Recover | P60, P106, P113 |
| Same result | P82, P83, P85 |
| Told | P39, P41 |
| Ending | P96, P98, P99 |
| Drain | P117 to P120, P153 |
| Resume | P88, P92, P156 |
| Foreign files | P90, P93, P154 |
| Full disk | P91 |
| Exchange | P63 to P65, P69 to P71 |
| Calls | P16, P17, P22 to P24, P26 to P29, P50 to P52 |
| Mistakes | P53, P66, P72, P73, P158 |
| Languages | P129, P138 |
| Strangers | P122 to P125, P128 |
| Other users | P126, P127, P169 |

Apart for tasks, Rejoin and Done once are new.

## Rows that were withdrawn

Where the behaviour remains, so do the audit's scripted cases for it. They test the manual.

| Old rows | Why |
|---|---|
| P7, P8 | They repeat P1 to P5 for other paths and sizes. The contract holds on every path and at every size, and the page of results says which were tested. |
| P21 | It described a quiet after a recovery. Errors are now never cleared. |
| P44, P45 | They said which end of a cut is evicted. Every rank now restarts, so a wrong choice costs only time, and keeping a healthy rank ranks below the 3 s. |
| P48 | Groups no longer recover by themselves. Apart is now promised for tasks. |
| P49, P157 | They promised that nothing hangs, even in a program that deadlocks by its own mistake. Answer and Ending keep what can be known. |
| P56 to P58, P160, P165 | `halyard_recover` is gone. |
| P59 | Set-up calls no longer go ahead alone. A failure in the set-up restarts every rank, which Recover covers. |
| P61, P62, P107 to P109, P161 | They described the replacement of single ranks, and each rank's own incarnation and restarts. Those now belong to the whole job. |
| P78 | It fixed the level at two hosts. The level now follows the job's size, and Saved promises what is reported. |
| P84 | It promised an error for a replacement in another loop, and for restarts without `halyard_init_resilient`. Neither is a mistake now. Mistakes covers the rest. |
| P104 | A live input is no longer replayed. The manual says which inputs can be read again. |
| P115, P116, P121, P162, P163 | They are the planner's policy on where ranks run. Recover promises that they do run. |
| P134 | `shmemx_recover` is gone. |
| P135 | It promised arrays of any Fortran type. A derived type may hold addresses, so it is now refused, or sent as bytes. |
| P139 | Python followed swapped entries by guessing, and guessed wrongly. A name is now fixed to one array. |
| P155 | On local disks a file that cannot be read is now rebuilt from shards, or passed over with a warning. It is still never removed. |
| P159 | A restore no longer saves again. The stores repair a checkpoint by themselves. |
| P19, P30 to P33, P35, P46, P47, P54, P55, P67, P68, P74, P86, P94, P164, P166, P167 | Each describes one call or option. That is reference, which stays in the headers and has the tests of its own suite. |
| P34, P36, P37, P76, P150 | They describe how the library uses its machine and its settings, which the manual says and a release may change. |
| P100 to P103, P105, P110 to P112, P168 | They describe the launcher's signals, output, start-up and schedulers. That is reference, in the manual. |
| P130 to P133, P136, P137, P140, P141 | They describe details of one binding, which its page has. Languages keeps the promise. |
| P142 to P149 | They are about tools, the example and packages, on which no program relies. Their own suites test them. |

## What went from the audit

| | Why |
|---|---|
| The parts "every pair" and "no room" | They showed that groups recover apart from each other (P48). |
| The demand that two pauses of 1.5 s in turn fail nobody | To those that wake first they are one silence of 3 s, which is now a stated limit. The fault is still dealt. |
| `known_bug.late_answer_after_a_cut_in_a_pause` | It passed whether or not its bug showed. A fault that ends before its verdict cannot be told from a delay, which is now a stated limit. |
