# Ctrl-C did not end a blocked call under asyncio

**Found by** the developers, who had listed it by `1ca4a8b`.

In a program that used `asyncio` or `signal.set_wakeup_fd`, Ctrl-C did nothing to a collective call or an exchange (K42).

**Cause.** The binding hears signals through Python's one wake-up descriptor, which those take. And `asyncio.run` has a handler of its own, which only cancels a task.

**Fix.** Each call that waits for other ranks borrows the descriptor, and passes what arrives on to its owner. The handler of `asyncio.run` counts as a wish to interrupt.

**Cost.** Two system calls in each such call on the main thread, and a Python wrapper: about a microsecond.

**Tests.** The two about `asyncio` and the wake-up descriptor, in `python.Interrupts`.
