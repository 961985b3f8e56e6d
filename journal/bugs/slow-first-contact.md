# The grace for a slow route never ended

**Found by** the review of `1ca4a8b`, which wrote the script.

On over 32 hosts, a program that sent less than once a second had a cut answered a minute after its start (`slow-first-contact-delays-the-answer`, K75).

**Cause.** Each gap in the program's own data was taken for the route stalling again.

**Fix.** A gap counts only if an acknowledgement was overdue. `SlowFirstContact.*` shows it. A cut that comes in the 5 s after a slow first packet is still answered only at the deadline: it cannot be told from
[a route that stalls again](../cold-start.md).
