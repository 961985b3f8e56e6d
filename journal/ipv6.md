# IPv6

## The problem

Halyard first had only IPv4, to keep the [endpoint](../src/base/endpoint.h) small, so a host with only IPv6 could not run a job.
An endpoint says how to reach one process. It crosses the network as it is, and its size is paid three times:

- One launcher sends the whole job's table to every host at start-up, [at about 100 MB/s](rendezvous.md).
- Under `halyard run` a host's ranks share one copy of that table. Under PMI, PMIx or a caller's allgather, each rank has its own.
- A membership datagram carries the endpoints of replacements, so their size decides how many datagrams a large restart takes.

## Options

The sizes are worked out, not measured.

| Addresses of a process | An endpoint | The table for 4,096 ranks | Sent to 1,000 hosts | Replacements in a datagram |
|---|--:|--:|--:|--:|
| Four of IPv4, as before | 48 bytes | 197 kB | 197 MB | 22 |
| Four of either version, 16 bytes each | 96 bytes | 393 kB | 393 MB | 12 |
| **Four of IPv4 or two of IPv6**, chosen | 64 bytes | 262 kB | 262 MB | 17 |
| A table of hosts, and an index into it | 32 bytes | 195 kB | 195 MB | 12 |

The table of hosts is smallest at start-up, but a replacement on a new machine must still announce its addresses, and every user of
an endpoint would need the table. Four addresses of 16 bytes is simplest, and doubles the start-up traffic of every IPv4 job. The
packed list costs a third more, and limits an IPv6 host to two interfaces, which is what the default two TCP paths can use.

## One version for each job

A process binds its datagram socket to its own address, so it can send only in that version. Allowing a mixture would need two
sockets in every process, and would still fail between an IPv4-only and an IPv6-only host. So all ranks use one version, and
`halyard_init` fails with the names of two that differ. The launcher makes that rare: ranks prefer the version over which their
launcher reached the rendezvous.

Link-local addresses are left out, because a peer cannot use one without knowing which of its own interfaces shares the link.
