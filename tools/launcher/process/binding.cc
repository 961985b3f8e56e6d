#include "launcher/process/binding.h"

#include <hwloc.h>
#include <hwloc/glibc-sched.h>

#include <climits>
#include <memory>

#include "base/error.h"

namespace halyard::launcher {

std::vector<cpu_set_t> share_cores(int ranks) {
  hwloc_topology_t topology = nullptr;
  if (hwloc_topology_init(&topology) != 0) fail_errno("read this machine's topology");
  const std::unique_ptr<hwloc_topology, decltype(&hwloc_topology_destroy)> owner(topology, hwloc_topology_destroy);
  hwloc_topology_set_flags(topology, HWLOC_TOPOLOGY_FLAG_IS_THISSYSTEM | HWLOC_TOPOLOGY_FLAG_RESTRICT_TO_CPUBINDING);
  if (hwloc_topology_load(topology) != 0) fail_errno("read this machine's topology");

  hwloc_obj_t machine = hwloc_get_root_obj(topology);
  std::vector<hwloc_cpuset_t> shares(ranks);
  hwloc_distrib(topology, &machine, 1, shares.data(), ranks, INT_MAX, 0);
  std::vector<cpu_set_t> cores(ranks);
  for (int rank = 0; rank < ranks; ++rank) {
    hwloc_cpuset_to_glibc_sched_affinity(topology, shares[rank], &cores[rank], sizeof(cpu_set_t));
    hwloc_bitmap_free(shares[rank]);
  }
  return cores;
}

}  // namespace halyard::launcher
