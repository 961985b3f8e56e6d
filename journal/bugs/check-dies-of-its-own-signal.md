# `halyard check` died of its own signal, and made no report

**Found by** running the suites with a preloaded library that puts threads to sleep at random system calls, for up to 0.5 s. `check.Hang` failed twice in its first few runs so, and had passed without it.

**How it showed.** One host of a job that hung was killed by `SIGINT`, where it should have judged its records and exited with 1.

**Cause.** Every host notices a hang at the same moment, and signals its own launcher. If another host had ended the job a moment earlier, the signal came after the launcher had removed its handler.

**Fix.** The injector holds that signal back whenever the launcher is not running, and discards one that is left at its end.

**Test.** `Injector.ThatEndsAHungJobWhichHasEndedAlreadyLeavesTheCommandToReport`, in `check`.

**Cost.** A Ctrl-C in the instant between the launcher's end and the injector's is lost.
