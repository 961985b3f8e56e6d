# Threads could lose or mix a trace's entries

**Found by** the developers, who had listed it by `1ca4a8b`.

The last part of K47. Two threads that issued operations at the same instant took the same place in the status page's ring of events. That affected `halyard trace`, and the last event in `halyard top`.

**Fix.** A thread claims its index with an atomic add, and its slot by a stamp. It passes over a slot that a preempted thread is still writing. A reader takes only the slots whose
stamp is right both before and after the copy.

**Test.** `Page.ThreadsThatRecordAtOnceLoseNoEventAndMixNone`.

**Cost.** Two locked instructions for each operation, on a line that a process's threads share. The page is 8 KiB larger, and has a new revision.
