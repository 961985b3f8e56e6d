# Two tests of returning hosts failed now and then

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** `spares.Returning` failed on a loaded machine (K45). With 50 ms between two of its kills it failed 6 times of 8.

**Cause.** Both faults were the tests'. One killed a cut-off host's two ranks in turn, so the second could see the first go and change what its launcher did. The other took for granted that
no host stalled for long enough to be replaced, besides the six that it paused, and then found the indices dealt differently.

**Fix.** The first stops both ranks before it kills them. The second pauses whichever machine holds the index in question, and repeats that if a stall has undone it. In a run with no stall it makes
the same six pauses, and all its assertions are as they were. A further takeover fails it, unless that host's ranks found by their own clocks that they had been paused.
