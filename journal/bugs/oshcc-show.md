# Builds that read `oshcc -show` did not link

**Found by** a model tester of 48d5a931, with `oshcc-showme-has-no-l-flags`.

**Cause.** `oshcc` names the libraries by their paths, so that no `-L` of the caller's brings in another copy. CMake's FindMPI, and the builds that imitate it, keep only the words that start with `-I`, `-L` or `-l`.

**Fix.** `-show` gives the libraries by `-L` and `-l`, as `--showme:link` did. A real link still uses the paths.

**Test.** `tests/packaging/installation_test`.
