# Suspicions about the core that have no fix, or are no fault

**Found by** model testers of 3db911ab, and a model that read its journal. Each was judged by reading the code, and nothing was built.

| The case | Why it stays |
|---|---|
| Without `--restarts`, a cut of about 3 s during `halyard_init` ends the job | Until it heals it is the same as a lost host, for which that call is due its error within 3 s. A program that has had the error has left its start, and running it again is what `--restarts` asks for. `audit.CutBeforeInit` demands the answer. |
| A first packet that takes over about 2 s costs a rank | For that long the route is the same as a cut. Opening a group's routes when it is made would not cover puts between any two members, which is what `halyard_connect` is for. `known_bug.first_contact_across_a_slow_route` shows it, and [the opposite choice](recovery-across-a-cut.md) costs 60 s. |
| `HALYARD_CAUSE_OWN_ERROR` names a rank that is not fenced | That rank has not failed, as the cause says, and its other groups go on. Fencing it would end them, against Apart. So its puts to the program's memory still land. |
| While hosts were silent, a rank with seven peers held 219 descriptors | Each unanswered ping is a socket. They are limited to an eighth of `ulimit -n`, and are closed when the silence ends. |
