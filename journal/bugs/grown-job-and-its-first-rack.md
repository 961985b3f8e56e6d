# A job that had grown died with its first rack

**Found by** a model that tested 37323776 from outside, as `grown-job-dies-with-its-first-rack`.

**How it showed.** A job grew from 16 hosts to 64, and then lost the first 16. The other 48 waited for them, and gave up. A job that was started on 64 survives that.

**Cause.** Only a new job spread its keepers. Afterwards the present ones always stayed, so the first 16 hosts had 16 of the 31 votes for ever. A lost keeper's vote went to a host chosen at random.

**Fix.** `spread_keepers` gives free votes to the parts of the ring that have none, and takes votes away where they are crowded. [The options](../spreading-after-losses.md#votes).

**Tests.** `KeeperSpread.AJobThatHasGrownCanLoseItsFirstHosts` and `KeeperSpread.AfterAnyHistoryNoThirdOfTheHostsHasOverTwelveVotes`. Both fail without the fix.
