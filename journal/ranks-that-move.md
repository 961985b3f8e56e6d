# Ranks that change machine

## The problem

Membership took a rank's host index to be fixed, and took equal indices to mean one machine. Spares break the second: the old machine's processes may still run when the spare's start.
Survivors that take lost ranks break the first.

## Options

These were compared on paper.

| | |
|---|---|
| Keep every rank under its first index, wherever it runs | A "host" would then span machines. The majority counts a host whole, so both sides of a partition could count it, and both go on. |
| Give each new machine a new index | The heartbeat vector and the rings would grow and reshuffle with each spare, and `halyard drain I` would have no stable name. |
| **The endpoint carries the present index, the first index, and the launcher's id** | Chosen. It fits in six bytes that the endpoint had spare, and travels in the admission. |

## Details that mattered

- **A failed rank counts under its first index.** Two views can agree on who is alive and yet differ on where a dead incarnation ran, since superseded updates are not sent. The observer graph must be a function of what they agree on.
- **`halyard_host_of` keeps giving the first index.** The first plan had it follow the rank. But programs build groups from it, and a replacement must repeat its predecessor's set-up exactly.
  The collectives' tree and the grid's placement use the first index for the same reason. A tree edge to a rank that has moved then crosses the network, which costs a little latency.
- **A half-drained host counts only its smaller part.** With three equal hosts and one of them split between two machines, each side of a partition would otherwise count eight ranks of twelve.
- **A verdict on a silent host covers only the silent machine,** so that it cannot fall on a spare that has just been admitted under that index.

`membership_sim spares` has six scenarios: spares for one or two hosts that are powered off, paused or cut and later return; a spare that dies while joining; a spare on each side of a partition;
survivors that take ranks and hand them back; the loss of a host with guests; and the loss of either half of a half-drained host.
