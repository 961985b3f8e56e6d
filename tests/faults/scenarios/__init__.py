"""The fault tests, in one module for each kind of fault.

Each scenario takes the Setting and options of its own, and returns a report or raises Failed.
"""

from scenarios import attacks, false_alarms, independent_groups, lost_hosts, new_partners, one_side, partitions, paths, processes, relays
from scenarios import damage, slow_links, unsent_data
from scenarios.common import SCENARIOS
