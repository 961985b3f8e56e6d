"""For a job on many machines whose faults come from outside: finds out when each fault began and ended.

A monitor on each machine calls all the others 40 times a second, and writes down each silence. Start, stop and kill it
together with the machine's launcher. Afterwards, `deduce` turns the gathered logs into faults for the judge."""
import argparse
import collections
import contextlib
import json
import pathlib
import select
import socket
import time

import faults
import records

TICK = 0.025
SILENCE = 1.0  # anything shorter is no fault, so the job must live through it


def watch(folder, host, port, addresses):
    peers = [(socket.gethostbyname(address), port) for address in addresses]
    ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    ear.bind(("", port))
    log = open(pathlib.Path(folder) / f"{host}-{time.time():.3f}.silences", "x", buffering=1)

    def note(kind, at, **more):
        print(json.dumps({"kind": kind, "host": host, "at": at, "until": time.time(), **more}), file=log)

    heard, lives = {}, {}
    life = ticked = time.time()
    note("start", life)
    while True:
        if time.time() - ticked > SILENCE:
            note("stall", ticked)
        ticked = time.time()
        for peer in peers[:host] + peers[host + 1:]:
            with contextlib.suppress(OSError):
                ear.sendto(json.dumps([host, life]).encode(), peer)
        while select.select([ear], [], [], 0)[0]:
            (peer, its_life), now = json.loads(ear.recv(64)), time.time()
            if its_life > lives.setdefault(peer, its_life):
                note("restart", heard[peer], peer=peer, life=its_life)
            elif now - heard.get(peer, now) > SILENCE:
                note("silence", heard[peer], peer=peer)
            heard[peer], lives[peer] = now, max(its_life, lives[peer])
        time.sleep(TICK)


def lines_of(kind, logs):
    return sorted((line for log in logs for line in log if line["kind"] == kind), key=lambda line: line["at"])


def overlap(one, other):
    return min(one["until"], other["until"]) - max(one["at"], other["at"])


def losses(logs):
    """A host whose monitor has started again was lost, just after anyone last heard the old one."""
    last_heard = {(restart["peer"], restart["life"]): restart["at"] for restart in lines_of("restart", logs)}
    for (host, life), at in last_heard.items():
        yield {"kind": "lost host", "hosts": [host], "fails": "all", "at": at, "until": life}


def pauses(logs):
    for stall in lines_of("stall", logs):
        seconds = stall["until"] - stall["at"]
        fails = "none" if seconds < faults.LONGEST_HARMLESS_PAUSE else "all" if seconds > 2 + 2 * TICK else "any"
        kind = "host's long pause" if fails == "all" else "host's short pause"
        yield {"kind": kind, "hosts": [stall["host"]], "fails": fails, "at": stall["at"], "until": stall["until"]}


def cut(silences, hosts):
    """Hosts that lose touch with a majority must fail. If there are none, some of those that lost touch must."""
    strangers = collections.defaultdict(set)
    for silence in silences:
        strangers[silence["host"]].add(silence["peer"])
        strangers[silence["peer"]].add(silence["host"])
    alone = [host for host in strangers if len(strangers[host]) >= hosts / 2]
    at, until = min(s["at"] for s in silences), max(s["until"] for s in silences)
    lasting = min(s["until"] for s in silences) - max(s["at"] for s in silences) > 3
    both_ways = len({(s["host"], s["peer"]) for s in silences}) == sum(map(len, strangers.values()))
    kind = "brief cut" if not lasting else "partial cut" if not alone else "cut" if both_ways else "one-way cut"
    fails = "any" if not lasting else "all" if alone else "some"
    return {"kind": kind, "hosts": sorted(alone or strangers), "fails": fails, "at": at, "until": until, "cut": True}


def deduce(folder, ranks_per_host):
    logs = records.read([folder], ".silences")
    found, spells = [*losses(logs), *pauses(logs)], []
    for silence in lines_of("silence", logs):
        if any(fault["hosts"][0] in (silence["host"], silence["peer"]) and overlap(fault, silence) > 0 for fault in found):
            continue
        if not spells or overlap(spells[-1][0], silence) < 0:
            spells.append([])
        spells[-1].append(silence)
    found += [cut(spell, len({log[0]["host"] for log in logs})) for spell in spells]
    with open(pathlib.Path(folder) / "observed.faults", "w") as file:
        for fault in sorted(found, key=lambda fault: fault["at"]):
            ranks = [host * ranks_per_host + place for host in fault["hosts"] for place in range(ranks_per_host)]
            print(json.dumps(fault | {"ranks": ranks}), file=file)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    watching, deducing = commands.add_parser("watch"), commands.add_parser("deduce")
    watching.add_argument("folder", help="the folder that this machine's clients write to")
    watching.add_argument("host", type=int, help="this machine's place among the addresses")
    watching.add_argument("port", type=int)
    watching.add_argument("addresses", nargs="+")
    watching.set_defaults(command=watch)
    deducing.add_argument("folder", help="holds every machine's records")
    deducing.add_argument("ranks_per_host", type=int)
    deducing.set_defaults(command=deduce)
    options = vars(parser.parse_args())
    options.pop("command")(**options)


if __name__ == "__main__":
    main()
