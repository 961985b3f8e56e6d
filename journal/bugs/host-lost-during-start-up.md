# A host that was lost during start-up ended the job

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `host-lost-before-init`, `host-lost-in-init` (K96): with restarts and a spare, `halyard_init_resilient` failed at the healthy ranks, at once or after the start-up timeout.

**Cause.** A takeover needed the ranks' verdicts, and there are none on a rank that no observer has heard yet.

**Fix.** Until then the hubs' word stands in. A launcher whose ranks have yet to join says so every second, and a hub that misses it for 4 s names it. The coordinator then asks it, as for any accused host, and a
majority decides. The spare's ranks start with the job, or as replacements if the lost host's endpoints are in the table; the coordinators then have those processes evicted.

With no spare, a survivor that is given guests sends its part of the table again, and the hub waits until each part has as many ranks as the placement gives its host.

The campaign of short jobs then killed a hub half-way through sending the table. So once a host is lost, a launcher with no table asks the others for theirs.

A host that is lost between two jobs of one program is not replaced: its program would start again from its first.

**Test.** `launch.StartUp`.

**Cost.** With `--restarts`, no spare and no room for guests, a job that loses a host before its ranks have met ends 20 s later than it did. A launcher that is stopped for 6 s while other hosts' ranks wait in `halyard_init` loses its index.
