# A rank that was stopped inside `halyard_init` was reported late

**Found by** a model, testing 04cf411e.

**How it showed.** With no `--restarts`, one rank of three got `SIGSTOP` while it waited in `halyard_init`. The others were answered after 3.5 s, or after a minute if it was their second `halyard_init`.

**Cause.** The launcher excused a rank that had finalized, even once it had asked to join again. It also left 1.5 s for a verdict, which nobody gives on a rank that has never been heard.

**Fix.** The excuse ends when the rank applies again. Inside `halyard_init` the launcher waits only 0.4 s beyond the failure timeout. A stop that has grown long before the others came counts once they have. The answer now takes 2.4 s.

**Test.** `second-init-waits-a-minute-for-a-stopped-rank`, in `tests/open`.
