#include "launcher/launch.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/settings.h"
#include "bootstrap/bootstrap.h"
#include "launcher/launcher.h"
#include "path/interfaces.h"
#include "path/secret.h"
#include "path/translation.h"

namespace halyard {
namespace {

void check_options(const JobOptions& options, const Settings& settings) {
  check_size_of_job(options);
  if (options.host_index >= options.hosts)
    fail(HALYARD_INVALID_ARGUMENT, "--host-index must be from 0 to {}", options.hosts - 1);
  if (options.spare && options.hosts == 1)
    fail(HALYARD_INVALID_ARGUMENT, "--spare needs a job on several hosts, with --hosts and --rendezvous");
  advertised_address(settings);
  if (options.hosts == 1) return;
  if (options.rendezvous.empty())
    fail(HALYARD_INVALID_ARGUMENT, "a job on several hosts needs --rendezvous ADDR:PORT, and --host-index or --spare");
  if (settings.secret.empty()) fail(HALYARD_BAD_SETTING, "{}", kSecretNeeded);
  if (!settings.use_tcp) fail(HALYARD_BAD_SETTING, "HALYARD_PATHS: a job on several hosts needs tcp");
  const Rank own = options.block_of(options.host_index).count;
  if (!options.spare && settings.ports.first != 0 && settings.ports.last - settings.ports.first < own)
    fail(HALYARD_BAD_SETTING, "HALYARD_PORTS needs {} ports: one for each rank of this host, and one for its launcher",
         own + 1);
  if (!settings.interfaces.empty()) select_addresses(settings);
  if (settings.sealing == Sealing::kEncrypted) CipherLibrary::fastest();
}

}  // namespace

void check_size_of_job(const JobOptions& options) {
  constexpr Rank kMaxRanks = 1 << 20;
  if (options.ranks < 1 || options.ranks > kMaxRanks)
    fail(HALYARD_INVALID_ARGUMENT, "-n must be from 1 to {}", kMaxRanks);
  if (options.hosts < 1 || options.hosts > static_cast<HostIndex>(options.ranks))
    fail(HALYARD_INVALID_ARGUMENT, "--hosts must be from 1 to {}, since -n counts the ranks of the whole job",
         options.ranks);
  if (options.balance && options.restarts == 0)
    fail(HALYARD_INVALID_ARGUMENT, "--balance needs --restarts, since the ranks start again with their new blocks");
  if (options.most_hosts != 0 && options.restarts == 0)
    fail(HALYARD_INVALID_ARGUMENT,
         "--min-hosts and --max-hosts need --restarts, since the ranks start again to resize");
  if (options.most_hosts != 0 &&
      (options.least_hosts < 2 || options.least_hosts > options.hosts || options.most_hosts < options.hosts))
    fail(HALYARD_INVALID_ARGUMENT, "--hosts must lie from --min-hosts to --max-hosts, and each must be at least 2");
  if (options.tasks > 0 && (options.ranks_per_task < 1 || options.ranks_per_task > options.ranks))
    fail(HALYARD_INVALID_ARGUMENT, "--ranks-per-task must be from 1 to {}, since -n is the size of the whole pool",
         options.ranks);
}

void fill_standard_descriptors() {
  for (int standard = STDIN_FILENO; standard <= STDERR_FILENO; ++standard)
    if (fcntl(standard, F_GETFD) < 0) open("/dev/null", O_RDWR);
}

int launch(const JobOptions& options, const std::vector<std::string>& command, const LaunchHooks& hooks) {
  Settings settings = Settings::from_environment();
  if (!settings.misspellings.empty()) setenv("HALYARD_WARNED_OF", settings.warn_of_misspellings().c_str(), 1);
  check_options(options, settings);
  if (settings.secret.empty()) settings.secret = random_passphrase();
  fill_standard_descriptors();
  return launcher::Launcher(options, settings, command, hooks).run();
}

int launch_before_exit(const JobOptions& options, const std::vector<std::string>& command) {
  launcher::Signals::hold_back();
  return launch(options, command);
}

}  // namespace halyard
