// Finding this launcher's place in the job from the Slurm step that it is a task of.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "launcher/launch.h"

namespace halyard {

// Each task of the step becomes a host, and the first few nodes serve the rendezvous. If `hosts_given`, the tasks
// beyond `options.hosts` are spares. A rendezvous that is already set is kept. Returns false, and changes nothing,
// unless srun has started this process as one of several tasks.
bool place_in_slurm_step(JobOptions& options, bool hosts_given);

// The first `most` names of a Slurm host list, such as "login,rack[1-2]n[08-10,15]".
std::vector<std::string> expand_host_list(std::string_view list, size_t most);

}  // namespace halyard
