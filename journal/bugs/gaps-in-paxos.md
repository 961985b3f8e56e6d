# Two gaps in Paxos

**Found by** a model tester of 3db911ab, by reading.

**How it showed.** Only under a schedule of messages made for the purpose: two launchers chose different entries for one version, and a keeper followed an earlier term than it had promised.

**Cause.** A leader that had finished a change of keepers counted the promise of a keeper that had been ahead, without looking at what that one had accepted. And a launcher that met its job a second time replaced its node, under the same token.

**Fix.** The leader reviews its followers again after each version. A launcher keeps one node for each job that it has met.

**Test.** `record_rules`: `Keepers.*` and `Nodes.*`.
