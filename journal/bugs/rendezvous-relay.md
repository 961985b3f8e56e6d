# A stranger could relay the rendezvous, and then read and change puts

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `rendezvous-relay`: a stranger listened at the second of two rendezvous addresses, passed the handshake on to the first, and rewrote the
table of endpoints. The job's puts then went through it, and the job exited with 0. The status query had the same gap.

**Cause.** The proofs did not say which hub was called, and nothing after the handshake was proved.

**Fix.** Each later message is followed by a proof over the handshake, the direction and its number (`MessageProofs`), which is checked before the message is parsed.
The hello names the address that was dialled and its entry of `--rendezvous` (`callee.h`); a tool's names the host.

Naming only the address was rejected, since it breaks every translated address. Naming only the entry breaks hosts that spell it differently. A translator *is* a relay, so a hub refuses
only a call that it knows to be for another hub. What gets through can be read and held back, but not changed.

**Tests.** `launch.Meeting`: `test_a_call_that_is_passed_on_from_another_hubs_address_is_refused`, `test_a_message_that_is_changed_on_its_way_is_not_believed` and
`test_a_launcher_of_another_version_is_named_as_the_reason_for_waiting`; `MessageProofs` in `path`.

**Cost.** The handshake's version is 3. Each message has 16 bytes more, and a hub hashes a broadcast once for each host. One hub can no longer be listed twice, once under a translated address:
that entry is refused, and the other must be reachable.
