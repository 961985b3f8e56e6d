# A checkpoint's error named no rank

**Found by** `audit.RingJudge`, which now and then had no error that named the killed rank.

**Cause.** A launcher marks a closing in shared memory, and its store refuses the waiting saves. Its verdict takes a little longer, through the detector's thread. A checkpoint call reported the mark at once.

**Fix.** The call goes on until the verdict has been recorded, and so until the rank is fenced. A closing that brings none, as that of an abort, is reported after 0.3 s.

**Tests.** `collective.Restart.NamesTheFailedRankToACheckpointThatSeesTheClosingFirst`, and a test of the true record in `audit.RingJudge`.

**Cost.** None outside a closing.
