#!/usr/bin/env python3
"""Merges the files that `halyard run --event-log` wrote on a job's machines, and times start-up and each recovery.

usage: bench/timeline.py [--json] LOG...

A log may be gzipped. Whoever causes a fault adds the line `TIME fault NAME [HOST-INDEX...]` to any of the files. With no
index, the victim is the machine whose log has the line. Times count from that line, or else from the first verdict. They
are only as good as the agreement between the machines' clocks.
"""
import gzip
import json
import statistics
import sys
from collections import Counter, namedtuple

Event = namedtuple("Event", "time log kind words")
SAME_EPISODE = 8  # seconds; a fault or a new verdict that follows the one before so closely is timed together with it


def read_events(paths):
    events = []
    for path in map(str, paths):
        with (gzip.open if path.endswith(".gz") else open)(path, "rt", errors="replace") as file:
            for line in file:
                if line.endswith("\n") and len(words := line.split()) >= 2 and words[0][0].isdigit():
                    events.append(Event(float(words[0]), path, words[1], words[2:]))
    return sorted(events, key=lambda event: event.time)


def spread(times, since):
    """How many times there are, and the first, the median and the last of them."""
    times = [round(time - since, 2) for time in times]
    return times and {"count": len(times), "first": min(times), "median": statistics.median_low(times), "last": max(times)}


def times_by_rank(events, kind):
    """When each rank last had such an event."""
    return {event.words[0]: event.time for event in events if event.kind == kind}.values()


def start_up(events):
    """Times count from the launch of the last host, since the job can do nothing before that."""
    launches = [event.time for event in events if event.kind == "launched" and event.words[0] == "host"]
    spares = {event.log for event in events if event.kind == "launched" and event.words[0] != "host"}
    row = {"episode": "start-up", "launched": spread(launches, max(launches))}
    for kind in "met", "endpoints":
        row[kind] = spread([event.time for event in events if event.kind == kind], max(launches))
    row["spares_ready"] = spread([event.time for event in events if event.kind == "placement" and event.log in spares],
                                 max(launches))
    return row | {kind: spread(times_by_rank(events, kind), max(launches)) for kind in ("joined", "restored", "stepping")}


def recovery(events, index_of):
    """`index_of` gives the host index that each log's launcher held when the episode began."""
    began = events[0].time
    faults = [event for event in events if event.kind == "fault"]
    victims = {host for fault in faults for host in fault.words[1:] or [index_of.get(fault.log)]}
    verdicts = {tuple(event.words) for event in events if event.kind == "verdict"}
    # What a machine hears behind a cut, about itself or the rest, is not the job's verdict.
    healthy = [event for event in events if index_of.get(event.log, "a spare") not in victims]
    if faults:
        verdicts = {tuple(event.words) for event in healthy if event.kind == "verdict"}
    # Going backwards leaves each surviving rank's first answer.
    replaced = {event.words[0] for event in healthy if event.kind == "joined"}
    answers = times_by_rank([event for event in reversed(healthy) if not replaced.intersection(event.words[:1])], "recovering")
    steps = {kind: max((int(event.words[1]) for event in healthy if event.kind == kind), default=None)
             for kind in ("interrupted", "restored")}
    return {
        "episode": faults[0].words[0] if faults else "no fault was logged", "time": began,
        "victims": sorted(int(host) for host in victims if host),
        "verdicts": spread([event.time for event in healthy if event.kind == "verdict"], began),
        "answered": spread(answers, began),
        "spares_took_over": spread([event.time for event in healthy if event.kind == "holding"], began),
        **{kind: spread(times_by_rank(healthy, kind), began) for kind in ("joined", "recovered", "restored", "stepping")},
        "from_step": steps["interrupted"], "back_to_step": steps["restored"],
        "others_evicted": dict(Counter(f"host {host} {' '.join(cause)}" for _, _, host, *cause in verdicts
                                       if host not in victims)),
        "said": [f"{event.time - began:.2f} {event.log}: {' '.join(event.words)}" for event in healthy
                 if event.kind in ("said", "evicted")],
    }


def episodes(events):
    """Yields a row for start-up, and one for each fault or run of verdicts. A fault's first verdict may come late."""
    parts, known, last_news, has_verdict = [[]], set(), float("-inf"), False
    for event in events:
        if event.kind == "fault" or (event.kind == "verdict" and tuple(event.words[:2]) not in known):
            known.add(tuple(event.words[:2]))
            awaited = event.kind == "verdict" and len(parts) > 1 and not has_verdict
            if event.time - last_news > SAME_EPISODE and not awaited:
                parts.append([])
                has_verdict = False
            has_verdict |= event.kind == "verdict"
            last_news = event.time
        parts[-1].append(event)
    yield start_up(parts[0])
    index_of = {}
    for before, part in zip(parts, parts[1:]):
        for event in before:
            if event.kind == "holding":
                index_of = {log: host for log, host in index_of.items() if host != event.words[0]}
                index_of[event.log] = event.words[0]
        yield recovery(part, index_of)


def show(row):
    print(f"== {row['episode']}")
    for name, value in row.items():
        if isinstance(value, dict) and "median" in value:
            print("  {:17}{count:6} times, from {first:6.2f} s, median {median:6.2f}, last {last:6.2f}".format(name, **value))
        elif name == "said":
            print(*(f"  {line}\n" for line in value[:8]), f"  and {len(value) - 8} more lines\n" * (len(value) > 8), sep="", end="")
        elif name != "episode":
            print(f"  {name:17}{str(value if value or value == 0 else 'none')[:400]}")


def main(arguments):
    events = read_events(argument for argument in arguments if argument != "--json")
    for row in episodes(events):
        print(json.dumps(row)) if "--json" in arguments else show(row)
    saves = [(round(event.time - events[0].time, 1), int(event.words[1])) for event in events if event.kind == "saved"]
    print(json.dumps({"seconds_and_step_of_each_checkpoint": saves}))


if __name__ == "__main__":
    main(sys.argv[1:]) if sys.argv[1:] else sys.exit(__doc__)
