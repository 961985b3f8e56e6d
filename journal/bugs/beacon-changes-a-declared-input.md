# A job's own beacon changes its declared input

**Found by** a model, testing 4b7de4a9.

**How it shows.** A job has `--input .`, and all its output and checkpoints elsewhere. Once two of its three hosts have been drained to spares, the restore is refused, and the job ends with 1: "saved with another input: ./.halyard-running-... has changed". It came with c83091b8.

**How often.** 3 of 3; CONTROL=1 (no drain, only a kill) passes. 0.3.0 is right (1 of 1).

**Cause.** The keepers rewrite the beacon in the working directory every second, and InputListing::list (src/archive/inputs.cc) counts it.

**Fix.** The listing skips that name, and the date of a folder that holds it, since making the beacon changes that date. Files that are added or changed there still show by their own dates, and one that is removed by the digest.

**Test.** [`beacon-changes-a-declared-input`](../../tests/open/shapes/beacon-changes-a-declared-input.py), which failed without the fix.
