"""Short jobs of small groups that may not start again, with a drain at any moment. A drain must cost nothing."""
from ring import short_jobs


def shape(draws):
    shape = short_jobs.shape(draws)
    shape.restarts, shape.spares, shape.shared = 5, draws.randrange(3) * (shape.hosts > 1), draws.random() < 0.6
    shape.arguments |= {"start_again": 0, "groups": draws.choice([1, 2, shape.hosts]), "directory": draws.random() < 0.6,
                        "steps": draws.choice([24, 400])}
    return shape


def deal(cluster, draws, kinds=None):
    short_jobs.deal(cluster, draws, kinds or ["drain", "drain", "drain_all"])
