# A survey ended with 0 and no image

**Found by** a model tester of 3db911ab, whose part was `tasks`, with `rtm-survey-ends-with-0-and-no-image` and `stack-only-cannot-find-the-tasks-shots`. A later model tester, of the operator's tools, added `rtm-survey-with-more-tasks-ends-with-no-image`.

**Cause.** The shots' folder is named by a digest of the inputs. Tasks that came to different digests, by a symbolic link, a file's date or the number of tasks, filled different folders, and none saw all the shots.

**Fix.** Each task marks which folder its command uses, and is refused if the same command has another that is unfinished or of another size.
The error of `--stack-only` now asks for `--shots`.

**Tried and undone.** Not resolving links let the hosts agree. But a model tester then pointed a link at other traces of the same sizes and dates, and got the old image.

**Not covered.** A `--shot-dir` that the hosts do not share still gives no image.

**Tests.** `migration.SplitSurveys`. **Cost.** One empty file for each command.
