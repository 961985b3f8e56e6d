# A warning stopped the rank's network

**Found by** a model, testing 04cf411e. An earlier one had suspected it by reading.

**How it showed.** A rank printed to a reader that had paused, over a link that damaged 1% of its packets. At the eighth damaged record it "was paused for too long", and the job ended with 1.

**Cause.** The warning about the link went to `stderr` with the agent's lock held, and so waited for the stream and its full pipe. The warning about address space did the same.

**Fix.** The agent gives its warnings to a thread of their own, which does not use the stream. If no thread can be had, the warning is dropped.

**Test.** `damage-warning-stops-the-network`, in `tests/open`.
