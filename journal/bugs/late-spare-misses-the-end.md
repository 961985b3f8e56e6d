# A host that came back just as the job ended missed the end, and failed a minute later

**Found by** a run of the tests on an overloaded machine, where `launch.EveryHostLost` failed once.

**How it showed.** The job ran on spares alone. A first host was started again, served the rendezvous, and said that it waited as a spare. The job then succeeded, but the late
launcher stayed for 60 s, and exited with 1: "this spare has heard nothing of the job". It did so in 8 of 8 runs in which one holder's launcher was stopped for a moment, and the late one's calls to the backup hubs were delayed.

**Cause.** A hub says that a job is done when every holder has told it so. A new hub may have been called by only some. The holders learnt of the end from their backup hubs, which
the late launcher had yet to call, and left.

**Fix.** A holder that knows that every host is done says so, with the job's loss if there is one, as it leaves each hub. The same 8 runs then ended with 0.

**Test.** `HubTest.ASpareHearsOfTheEndFromTheOnlyHostThatHasCalledItsHub`. `launch.EveryHostLost` is unchanged.

**Cost.** The launchers' `Leaving` message has two more fields.
