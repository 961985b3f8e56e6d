# A job gave up though each incarnation had saved

**Found by** a model tester of 3db911ab, whose part was `store`, with `job-gives-up-though-it-saves`. After 256 destroyed inner objects and a restart, no save of a new loop counted as progress.

**Cause.** Beyond the names that it keeps, the record guesses whether an object runs again. It guessed once, and for good.

**Fix.** There is no guess for an object outside all loops while only inner ones have lost their names. A guess ends once the object has outlived a restart.

**Test.** `History.ANewLoopMakesProgressAfterManyInnerOnesAndARestart`. **Cost.** Eight bytes for each name.
