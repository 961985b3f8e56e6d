# A host that was lost at the end counted as done

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `lost-host-at-the-end`, `lost-host-no-finalize`: a host was lost before it had written its result, and the other launchers exited with 0 in silence.

**Cause.** The hub said "done" once every host was done or lost, and a launcher with no hub left took that for success too. Nobody waited for an index with no holder.

**Fix.** Success needs evidence. A launcher exits with 0 only after a hub has heard from every host, with no loss in any report. A host reports a loss unless each of its ranks
has exited well, and takes its report back if it gets work again. An index that has ranks and no holder is a loss.

That would turn a missed last message into a false failure. So a hub stays until its callers have said that they are leaving, for 3 s at most, and a launcher
that serves no hub waits for the hubs' own launchers, which may have heard more.

**Test.** `launch.Statuses`: `test_a_host_that_is_lost_after_finalize_fails_the_job` and the two after it. `HubTest.AnIndexThatHasRanksAndNoHolderIsALoss`.

**Cost.** New messages between launchers. A hub's launcher exits up to 3 s later if a caller is silent. A launcher that is cut off at the end exits with 1, though the job may have succeeded.
