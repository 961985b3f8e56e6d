# The shape of the manual

**The problem.** A model that tried Halyard as a new user said that the README alone would make it walk away. Two thirds of the README's 1,556 words were known issues, and those recurred in three other pages.
`checkpoints.md` and `cluster.md` gave each recipe together with all its exceptions. `docs/` had 40,000 words, counting code and tables, and the aim was 24,000.

| Option | Result |
|---|---|
| Keep in the README only what can lose data or be wrong with status 0, and list the rest once, by symptom | Chosen. The README has under 900 words. |
| Put the recipes first, and move the exceptions to two reference pages | Chosen. `checkpoints.md`, `cluster.md` and `spares.md` fell from 7,500 words to 3,600. The total did not fall, since each new page needs its introduction and links. |
| Cut what the headers, `--help` and the messages already say | Done for those three pages. It gave only a few hundred words: the headers describe calls, and the pages what a job does when something is missing, damaged or late. |
| Delete the exceptions | Not done. Each is behaviour that a user can meet, and [the audit](../tests/audit/README.md) knows only the manual and the headers. |
| Move the reference out of `docs/` | Not done. It would meet the count, and shorten nothing. |

**The aim of 24,000 words is missed,** and `docs/` has 41,000, with the known issues that left the README. A wrong guess was that most of the excess was repetition. Most of it is rules, so the manual will shrink when the product has fewer of them.
The first candidates are groups that go on without `--restarts`, the ways in which a command is known, and rank 0's input.
