# An object was made though there was no handle for it

**Found by** a review of the code.

**How it showed.** By reading. With 131,072 objects alive, each further `halyard_context_create` returned `HALYARD_NO_RESOURCES` and kept a context. A group, a grid or a halo object was kept likewise, and a
halo object then kept its group from being destroyed.

**Cause.** The handle was taken after the object had been made.

**Fix.** It is taken first (`NewHandle`), and giving it to the object cannot fail. It costs nothing.

**Test.** `collective.NoHandle.NoObjectIsLeftBehind`.
