# A store with a slow disk had a healthy host replaced

**Found by** a developer, who saw it once under overload, and then by reading the store's clock.

**How it showed.** One host's disk took 0.3 s for each MiB, and `HALYARD_STARTUP_TIMEOUT` was 6 s. In four saves of four a host was [called sick](sick-holder-fails-every-save.md), and a spare took its ranks.

**Cause.** A store's clock left out its own delays only if they were long, and it was read before each input. A turn with many short writes thus counted in full, though the holders' answers lay unread until the next turn.
The store complained of them, and could not withdraw that before the next turn had ended. A busy holder was also asked only every 2 s, whatever the timeout.

**Fix.** A turn is one delay, and counts for at most a 32nd of the timeout. A holder is asked at least eight times in a timeout.

**Test.** `sick.BusyDisk`.

**Cost.** A store that is never idle needs eleven turns or more to complain of a holder that has really stalled.
