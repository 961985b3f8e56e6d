# Saves were refused for memory that was free, and a limit went unseen

**Fixed.** Models found these, testing 37323776. 0.2.0 ran the first two, since it refused no save.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `missing-meminfo-refuses-every-save` | Under `ProcSubset=pid`, every save of over 1 MiB was refused with "0 MiB are free". | A figure that could not be read was taken for 0. | The machine's memory, less what is shared, is then the bound. `sysinfo` has no figure for the page cache, so its free memory would refuse as wrongly. |
| `cached-file-names-count-as-used-memory` | A set-up that looked for many files filled its control group with cached names, and every save was refused. | Only the page cache counted as free. | So does `slab_reclaimable`. Version 1 has no such figure, so the group's kernel memory counts, up to what the whole machine can drop. |
| `limit-above-the-container-is-not-seen` | The limit was on a group above the container's. The kernel killed a rank at each start, and no message spoke of memory. | Only visible groups were read. | Version 1's `hierarchical_memory_limit` is read too. |

The scripts ran on version 1. Version 2's part was not run.

**Cost.** A limited group takes up to three more small reads for each look, and an unlimited one of version 1 two fewer.

**Limit.** Version 2 shows a container nothing of the groups above it. What its siblings use under a shared limit is not seen in either version.
