# A restart failed once rank 0 had read from an open pipe

**Found by** the developers, who had made it a limit.

**How it showed.** Under `cat data | halyard run`, any failure ended the job until the pipe had been read to its end.

**Cause.** The launcher kept what had been read, but gave it again only as a whole file.

**Fix.** On the same machine it relays those bytes again, and then the rest. Another machine cannot have the rest, so a move is still refused.

**Test.** `launch.Input`. Its test that such a restart fails now reads more than is kept.

**Cost.** None.
