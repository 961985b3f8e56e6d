# A host that came back just as the job ended missed the end, and failed a minute later

**Found by** two runs of the tests on an overloaded machine, in each of which `launch.EveryHostLost` failed.

**How it showed.** The job ran on spares alone. A first host was started again, and said that it waited as a spare. The job then succeeded, but the late launcher stayed for 60 s,
and exited with 1: "this spare has heard nothing of the job". Each cause below brought that about in 8 of 8 runs, with the late launcher's system calls delayed.

**Causes.**
- A hub counted a latecomer as a spare only once it had said so itself. That message went out after the launcher had written its note in `/var/tmp`, and the job could end meanwhile.
- A hub says that a job is done when every holder has told it so. A new hub may have been called by only some. They learnt of the end from their backup hubs, which
  the late launcher had yet to call, and left.

**Fix.** A hub counts a latecomer as a spare when it passes it the placement. A holder that knows that every host is done says so as it leaves each hub, with the job's loss if there is one.
All 16 runs then ended as they should.

**Tests.** `HubTest.ALatecomerHearsOfTheEndOnceItHasBeenSentThePlacement` and `HubTest.ASpareHearsOfTheEndFromTheOnlyHostThatHasCalledItsHub`. `launch.EveryHostLost` is unchanged.

**Cost.** The launchers' `Leaving` message has two more fields.

**An attempt that fell short.** The second cause was mended first, and the test failed again.

**A regression,** found by a tester of the fixes. This message and [the input's copy](input-file-rewritten.md) had changed, but the handshake's version had not. A spare of the build before was admitted, and a drain to it ended the job after 60 s and lost its checkpoint in memory.
The version is now 4, so that spare is refused, and ranks and tools must be of the new build too. `test_so_is_one_whose_messages_for_the_input_and_for_leaving_were_shorter` in `launch.Meeting` failed without that.
