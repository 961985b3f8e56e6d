# A move to a spare with another build began at step 0

**Found by** a model tester of 3db911ab, whose part was the tools. The script is `move-to-a-spare-with-another-build-starts-at-step-0`.

**How it showed.** The first member moved to a spare whose executable had another name. Every rank then began at step 0, with no word.

**Cause.** The store knows an object by its first member's program, which was taken anew in each incarnation.

**Fix.** In a restart whose members differ in their programs, the object is also looked for under another member's. A shared directory does not compare the programs of one job's incarnations.

**Test.** A case of `checkpoint.OwnRestarts`.

**What is left.** If all of a group's members move to the other build at once, and it has no `directory`, its work still begins again. That costs time, and no right answer. The store now warns of it (K26), if the record has a live checkpoint of that name and those arguments, and another case of `checkpoint.OwnRestarts` tests that.
It does not hand that checkpoint out: with no member left to compare with, another build looks just like a script's next program.
