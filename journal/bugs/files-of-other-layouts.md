# Ranks got each other's blocks, and arrays were exchanged

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `resume-on-other-hosts-mixes-blocks` and `add-pointer-shuffles-arrays` resumed with the wrong data, where a refusal is promised.

**Cause.** Only `halyard_checkpoint_add_grid` recorded a block. Arrays that follow pointers are packed last, but were listed in the order in which they were added.

**Fix.** A file records the block of every grid that the process has at its first restore, and lists the arrays as they are packed.

**Cost.** Files are refused after a change of placement even if the grid's data is not in them.

**Tests.** `checkpoint.OneDirectory`.
Every case of it fails against the library and launcher of `1ca4a8b`.
