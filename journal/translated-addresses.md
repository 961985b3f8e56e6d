# How does a job run behind NAT?

Three launchers in bridged containers, with their ports published one to one, all gave 172.17.0.2 as their address. They met, since they call the rendezvous, and then each called itself in place of the others. Nothing named the cause.
The script is `containers-with-published-ports`.

## The choice

`HALYARD_ADVERTISE` replaces a host's addresses in what it tells other hosts: its launcher's contact, and its ranks' endpoints. It still listens at its own, and its own ranks' table keeps those.
So the ranks' code knows nothing of translation, and no packet has to leave the container and come back in, which many translators do not allow. A launcher serves an entry of `--rendezvous` that is its advertised address, and calls it on loopback.

| Option | Why it was not taken |
|---|---|
| Advertise the address at which the hub sees the caller | Behind a proxy or a Kubernetes service that is the proxy's, and those jobs work today. The hub's own host is not seen from outside at all. |
| Give both addresses | Each peer would keep a path to a private address, which may be some other container's |
| Translate ports too | Each rank would need a table. Publishing a range one to one is a single option. |

## Naming the cause

- Two hosts that give the same addresses from different network namespaces or boots cannot work. The hub founds no job, and that is the reason for waiting. It does not refuse at once, since a pod that has just died may have left its address to another.
  Under other launchers `halyard_init` fails with the same sentence.
- If the private addresses differ, nothing is certain. The hub tells each caller where it saw it, and a launcher that was seen elsewhere says so once, but only when the job is in trouble.

The tests are `mesh.Translated`.
