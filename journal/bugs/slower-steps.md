# Slower steps stopped the checkpoints, and a member that ended early hung the job

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** After quick first steps nothing was saved, and a notice went unheard: `slower-steps-stop-checkpoints`. A member that made fewer steps waited for ever if the others waited for its signal or its part of a
save: `early-end-hangs`, `early-member-hangs-signal-waits`. K9.

**Cause.** The members compared notes only at steps that they had fixed in advance, and which they might never reach.

**Fix.** Each poll has a deadline, of twice its period. A background thread then tells the others how many steps its member has begun, and the poll is made at the step after the greatest count. A member at the loop's
end gives its count at once, and a greater one is a mismatch.

**Cost.** A second thread and all-reduce for each poll, about four a second, and one atomic addition for each step. When a deadline passes, the next step waits for that all-reduce.

**Tests.** `checkpoint.Loops`.
Against the library of `1ca4a8b`, neither that case nor the one of a member that ends early had finished after a minute.
