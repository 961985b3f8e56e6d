# Drains were promised the same room, or moved ranks that cannot be replaced

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `two-drains-one-spare` both drains got the one spare, and in `drains-end-the-job-with-0` each host was promised room on the others. In `drain-moves-mpi-rank`
a rank that uses MPI was killed. Every command exited with 0, and the job was gone.

**Cause.** The coordinator answered each question about room as if no other host were leaving, and kept no note of its answer. Nobody looked for MPI.

**Fix.** A drain reserves a departure in the placement. It is granted only if no rank is left without a host that would have had one otherwise, when all the reserved departures are
carried out. That is checked again just before the ranks are stopped, since a spare can fail meanwhile. A host whose ranks have spoken PMI refuses a drain, and a notice to it ends the job.
No such drain ever worked: MPI has no way to take a replacement, which would wait in `MPI_Init` for ranks that have passed it. The manual at `1ca4a8b` said that no rank which uses MPI is replaced.

**Tests.** `moves.Refusals`, and `Departures` in `spares`.
The cases of two drains, of the last host and of MPI fail against the library and launcher of `1ca4a8b`.

**Cost.** A reservation is a version of the placement, and so is giving one up.
