# A Ctrl-C that had been caught interrupted the next call

**Found by** a tester of the clients.

**How it showed.** A rank caught `KeyboardInterrupt` in its own code, and then waited in a barrier for half a second. It resigned, and got a second `KeyboardInterrupt`, in 6 of 10 runs.

**Cause.** The thread that hears of signals looked at the main thread only once it had the GIL. That was when the next call had begun.

**Fix.** A call that waits for other ranks first discards the signals that came before it, and counts itself. That thread resigns only the call during which it read the signal.

**Test.** `test_a_signal_that_has_been_caught_does_not_interrupt_the_next_call` in `python.Interrupts`.

**Cost.** One more system call in each such call on the main thread, for which it lets go of the GIL once more. That was not measured.
