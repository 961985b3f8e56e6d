# Under cProfile every script was one program

**Found by** a model that read [the fix for commands](another-commands-state.md). A model tester's script is `python-scripts-under-a-profiler-share-a-checkpoint`.

**How it showed.** Under `python -m cProfile` or `-m trace`, a script resumed another's checkpoint that had the same `description`. Without the tool it was refused its own.

**Cause.** The script was taken from the module `__main__`, which is the tool's.

**Fix.** It is the innermost code on the main thread that runs under the name `__main__`. The tool and its options count as arguments, since a driver's may matter.

**Test.** `checkpoint.UnderTools`.

**Cost.** None.
