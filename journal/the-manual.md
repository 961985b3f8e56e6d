# The shape of the manual

**The problem.** A model that tried Halyard as a new user said that the README alone would make it walk away. Two thirds of the README's 1,556 words were known issues, and those recurred in three other pages.
`checkpoints.md` and `cluster.md` gave each recipe together with all its exceptions. `docs/` had 40,000 words by `wc -w`, which counts code and a table's bars, and the aim was 24,000.

## The first try, which missed

| Option | Result |
|---|---|
| Keep in the README only what can lose data or be wrong with status 0, and list the rest once, by symptom | Chosen. The README came to about 900 words. |
| Put the recipes first, and move the exceptions to two reference pages | Chosen. Three pages fell from 7,500 words to 3,600. The total did not fall, and stood at 41,347. |
| Cut what the headers, `--help` and the messages already say | Done for those three pages, where it gave a few hundred words. |
| Move the whole reference out of `docs/` | Not done. It would meet the count, and shorten nothing. |

It concluded that the excess was rules, so that only a simpler product could have a shorter manual. That was a wrong guess, made from the three pages that repeat the headers least.

## The second try

Every page was written again, beside the headers and the `--help` of its subject. A sentence stayed if a user would act differently for knowing it, and neither of those said it.

| Pages | Before | After |
|---|--:|--:|
| Tutorials | 8,441 | 4,971 |
| How-to pages for a program | 6,865 | 3,704 |
| How-to pages for running jobs | 8,753 | 4,060 |
| The two pages of rules | 4,386 | 1,732 |
| The rest of the reference | 6,017 | 4,404 |
| Promises, limits, known issues and the audit | 5,421 | 3,334 |
| The index and the architecture | 1,464 | 1,458 |
| **All** | **41,347** | **23,663** |

**Not all of that is deletion.** These words only moved, so the honest saving is smaller than the count:

| To | Words | What |
|---|--:|---|
| The journal, for an hour | 3,500 | Thresholds, orders of preference, cases whose message names the cure, and the examples' SEG-Y conventions |
| [The benchmarks' guide](../bench/README.md) | 880 | The JSON's keys, the event log's events, and three tables that compare Halyard with itself |
| Headers, docstrings and `--help` | 370 | Details of single calls and columns |

About 300 more were only the bars of tables that lost a column. So about 12,600 words are gone for good.

**The first of those went back into the manual,** as [Finer points](../docs/finer-rules.md). They are rules that a user can meet, three pages had to link to them, and the journal is not kept true of today's product.
So `docs/` has about 27,000 words, and **the aim of 24,000 is missed** by that one page. Only a product with fewer rules would remove it.

| Cut | Why it could go |
|---|---|
| Tables of a structure's options, and of one call in three languages | The headers describe each option, and the names follow one pattern |
| Tables from a message to its cure | The message names the cure |
| Three whole programs: the tutorial's third, and Python's first and third | Each repeated another. The tests ran them, so `documents.Programs` now runs three fewer, and checks four fewer excerpts. |
| `limits.md` | Its rows are now the conditions in `semantics.md`, or stand beside their subject. Those that the README also had are there only. |

The program for `halyard_file_open` and the one for a pair of functions were cut too, and then put back, since a recipe that the tests run is worth its 130 words.
The changelog fell from 5,173 words to about 2,400. Its gains are ten lines, and of older versions only the upgrade steps remain.

**The cut had weakened promises,** which only a comparison with the pages before it showed. The design's promises had lost clauses, as had those on memory and on a failed quiet. The limits had become conditions of every promise,
and so **Status** read as held, though its known issues were not fixed. The words and that verdict are back. The other pages have had no such comparison.

**What it costs.** No newcomer has tried the shorter manual.
Its claims were compared with the headers and `--help`, and its programs run, but the rules were not each tried again.

**A find on the way.** Running 0.2.0's manual, built with 0.2.0, on the new library showed that [Fortran programs crashed](bugs/fortran-soname.md#again-before-030). Its twelve programs in C and Python passed, and Devito's was not run.
