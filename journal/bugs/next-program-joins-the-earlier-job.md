# A script's next program joins the others' earlier job

**Found by** a model that read the code of 3db911ab.

**How it showed.** In `./a; ./b`, one rank's `a` is killed before its `halyard_init`. Its `b` then joins the other ranks' `a`.

**Cause.** The launcher never hears of that `a`, and the script ignores its status.

**Open.** A script that runs `b` on one rank and `a` on the rest is right, and the launcher sees the same of it. The library would have to report as it is loaded, which has not been tried. Write `./a && ./b`, or `set -e`.

**Test.** `known_bug.mixed_programs`, and `launch.Controls`.
