# A wait for any condition passed over an earlier one that held

**Found by** a tester of the core.

**How it showed.** A peer set `result`, fenced, and set `done`. `halyard_wait_any` on `{result, ..., done}` gave `done` in up to 166 of 20,000 rounds over shared memory, so a loop that takes results until it is done lost the last.
`halyard_test_any` did the same.

**Cause.** One pass over the words, during which both writes landed.

**Fix.** When a condition holds, those before it are read again, until none of them does.

**Test.** `Race.AWaitForAnyNeverPassesOverAWriteThatWasFencedEarlier`, in `agent.race`.

**Cost.** A call that gives index *i* reads *i* more words.
