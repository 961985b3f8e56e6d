# A library and a launcher of different versions waited for each other

**Found by:** not recorded.

**How it showed.** After the whole start-up timeout, each rank said only that the launcher did not answer.

**Cause.** The launcher took a report of the wrong size for the end of the socket.

**Fix.** It answers with a refusal, which earlier libraries can read too. An earlier launcher still says nothing, so the library's message now names that cause.

**Test.** `launch.Intruders`.
