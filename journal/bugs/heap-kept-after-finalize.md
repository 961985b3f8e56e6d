# Heap blocks kept their memory after halyard_finalize

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** By reading (K50), in a program whose variables are shared, as in OpenSHMEM.

**Cause.** The variables stay mapped from the segment's file, and so does every page of that file, those of the heap too.

**Fix.** `halyard_finalize` punches the heap out of the file, once the final barrier has passed. It does not if `keep_memory` is set, or if another thread is still in a call.
Nor does it if it has failed: the first fix did, and a peer that was still reading through a pointer would have seen zeros before any error.

**Tests.** `SharedData.KeepsNoHeapBlockInMemoryAfterFinalize` and `SharedData.KeepsTheHeapForPeersPointersIfFinalizeHasFailed`.
