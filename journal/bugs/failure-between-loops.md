# One death at the end of a loop ended the job

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `failure-between-two-loops`: all ended with `HALYARD_MISMATCH`. So did finished work, if the only refusal came from a replacement that had skipped the loop. K39.

**Cause.** The failure let some members through the loop's last barrier and held others back, and they then restored different objects.

**Fix.** A member that enters that barrier already knows that every body has ended well. After a recovery the members compare loops, and such a member ends its loop if the others have moved on.

**Not done.** A replacement that enters a loop which has ended is still refused, as the manual says. Letting it through would give a wrong result to a program whose next loop starts from this one's memory.

**Cost.** One more all-reduce in each recovery.

**Test.** `checkpoint.Loops`.
Its case there fails against the library and launcher of `1ca4a8b`.
