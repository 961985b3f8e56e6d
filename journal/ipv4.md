# IPv4 only

This page was written afterwards, from the code. IPv6 was never built or tried.

## The problem

A [card](../src/base/endpoint.h) says how to reach a process, at up to four addresses. Cards cross the network as they are, and every host
gets the whole job's at start-up, so their size is multiplied by the ranks and again by the hosts.

## Options

The sizes are worked out, not measured.

| Addresses | A card | The table for 4,096 ranks | Sent to 1,000 hosts |
|---|--:|--:|--:|
| **IPv4**, chosen | 48 bytes | 197 kB | 197 MB |
| Room for IPv6 | 96 bytes | 393 kB | 393 MB |

One launcher sends all of that, [at 100 MB/s](rendezvous.md).

## What it costs

A network that has only IPv6 cannot carry a job. Interfaces without an IPv4 address are not seen, a rendezvous's name is looked up for
IPv4 alone, and `--rendezvous` refuses an IPv6 number as not being `ADDR:PORT`.

To add IPv6, widen the type `Ipv4`, and follow it and `sockaddr_in` through `path`, `bootstrap`, the watch's socket, the status page and the command. Frames name
no address, so `link` would not change. Datagrams carry cards, so their version would.
