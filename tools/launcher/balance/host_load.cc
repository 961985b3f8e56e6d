#include "launcher/balance/host_load.h"

#include "launcher/balance/thresholds.h"

namespace halyard::launcher::balance {

bool is_limited_by_machine(const HostLoad& load) {
  const double wanted_by_each = (load.cpu + load.delay + load.steal) / static_cast<float>(std::max(load.threads, 1U));
  return wanted_by_each >= kLeastProcessorShare * load.busy || 1 - load.stopped <= kSlowShare;
}

// Waiting for a core counts against the machine only as far as the job's own threads and helpers do not explain it:
// when other programs had the cores, or when it is more than those threads would cause on a typical machine. The second
// covers a CPU quota, and a machine with too few cores.
double delivered_speed(const HostLoad& load, uint32_t typical_cores) {
  if (load.cpu <= 0) return load.speed;
  const double cores = std::max<uint32_t>(typical_cores, 1);
  const double own_delay = (load.cpu + load.helpers) * std::max(load.threads / cores - 1, 0.0) + load.helpers;
  const double stolen = load.steal * load.cpu / (load.cpu + load.helpers + load.foreign);
  const double denied = std::max<double>(std::min(load.delay, load.foreign), load.delay - own_delay) + stolen;
  const double wanted = std::min(load.cpu + denied, std::max<double>(cores, load.cpu));
  return load.speed * (1 - load.stopped) * load.cpu / wanted;
}

}  // namespace halyard::launcher::balance
