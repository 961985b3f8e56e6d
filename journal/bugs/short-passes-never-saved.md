# Nothing was saved if the steps began again within each interval

**Found by** a developer, who was reading the replay check.

**How it showed.** With `interval_steps` of 5, and passes whose steps went from 0 to 4, no checkpoint was ever taken (P86). A failure went back to the very start.

**Cause.** A step with the number of the latest checkpoint, or of the start, was taken to be that step.

**Fix.** It is not, once the numbers have gone back.

**Test.** `Checkpoint.SavesInEachPassThoughNoneIsLongerThanTheInterval`, in `checkpoint.calls`.

**Cost.** Those saves.
