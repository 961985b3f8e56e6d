# A rank that was short of memory corrupted its heap, or aborted

**Found by** a model, testing 37323776: `full-memory-corrupts-the-heap-under-openssl` and `full-memory-aborts-a-rank-that-is-called`.

Both had one cause: an object that an allocation had failed in was used again. The rank leaves the job at such a failure, but it still runs destructors, and still polls.

## Under OpenSSL

**How it showed.** At its first long put on a path, a rank with no free addresses had 120 bytes of zeros written past a block on the C heap. That changed the program's own data, or ended in "free(): invalid next size".

**Cause.** OCB keeps a table that grows with the longest message. OpenSSL notes the larger size before its `realloc`, and wipes that size when the context is freed.

**Fix.** A context whose call has failed is neither used again nor freed. Growing the table when the key is set would only have moved the failure there.

**Test.** `OpenSslDeathTest.WritesPastNoBlockWhenItsTableCannotGrow`, which gives OpenSSL a heap with margins.

**Cost.** About a kilobyte is lost with each such path, in a process that has left its job.

## When it is called

**How it showed.** With 1 to 8 KB left, a rank that a peer called aborted with "halyard: bug: ... seals_taken_".

**Cause.** The exception left the proven handshake in the table, so the socket's next event concluded it again.

**Fix.** An exception ends the handshake. Two more places there had the same mistake. A socket was watched before it was in the table, and an ended call stayed in the table if the report of its failure threw.

**Test.** `ConnectionManagers.EndAHandshakeWhosePathFindsNoMemory`. It costs nothing.
