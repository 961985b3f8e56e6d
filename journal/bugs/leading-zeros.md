# `--tasks 0100` ran 64 tasks

**Found by** a model that tested 37323776 from outside, as `leading-zero-is-read-as-octal`.

**Cause.** CLI11 reads a leading zero as octal. We dropped such zeros from options whose type is `INT`, but giving an option a placeholder for the help replaces its type, and nearly all have one.

**Fix.** They are dropped from every option whose placeholder stands for a number. **Test.** `cli.Spellings`. **Cost.** None.
