# A rank in no group had a working group's member evicted

**Found by** the review of `1ca4a8b`, which wrote the script.

Their hosts were cut from each other, and no data passed between them (`coordinator-cut-breaks-worker-group`, K85).

**Cause.** The member had released its connection in the world's tree, but the other end did not know, and still counted on it.

**Fix.** Datagrams say that their sender has released the receiver. The pair then counts only while data stalls. `IdleCut.*` shows it.

**Cost.** For that pair a cut is answered from the first write that meets it, as it already was at the member's end.
