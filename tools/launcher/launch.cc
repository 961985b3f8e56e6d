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

namespace halyard {
namespace {

void check_options(const JobOptions& options, const Settings& settings) {
  constexpr Rank kMaxRanks = 1 << 20;
  if (options.ranks < 1 || options.ranks > kMaxRanks)
    fail(HALYARD_INVALID_ARGUMENT, "-n must be from 1 to {}", kMaxRanks);
  if (options.hosts < 1 || options.hosts > static_cast<HostIndex>(options.ranks))
    fail(HALYARD_INVALID_ARGUMENT, "--hosts must be from 1 to {}, since -n counts the ranks of the whole job",
         options.ranks);
  if (options.host_index >= options.hosts)
    fail(HALYARD_INVALID_ARGUMENT, "--host-index must be from 0 to {}", options.hosts - 1);
  if (options.spare && options.hosts == 1)
    fail(HALYARD_INVALID_ARGUMENT, "--spare needs a job on several hosts, with --hosts and --rendezvous");
  if (options.hosts == 1) return;
  if (options.rendezvous.empty())
    fail(HALYARD_INVALID_ARGUMENT, "a job on several hosts needs --rendezvous ADDR:PORT, and --host-index or --spare");
  if (settings.secret.empty()) fail(HALYARD_BAD_SETTING, "{}", kSecretNeeded);
  if (!settings.use_tcp) fail(HALYARD_BAD_SETTING, "HALYARD_PATHS: a job on several hosts needs tcp");
  if (!settings.interfaces.empty()) select_addresses(settings);
}

// A standard descriptor that was closed would be taken by one of ours.
void fill_standard_descriptors() {
  for (int standard = STDIN_FILENO; standard <= STDERR_FILENO; ++standard)
    if (fcntl(standard, F_GETFD) < 0) open("/dev/null", O_RDWR);
}

}  // namespace

RankRange JobOptions::block_of(HostIndex host) const {
  const auto index = static_cast<Rank>(host);
  const Rank each = ranks / static_cast<Rank>(hosts);
  const Rank larger = ranks % static_cast<Rank>(hosts);
  return {.first = index * each + std::min(index, larger), .count = each + (index < larger)};
}

HostIndex JobOptions::host_of(Rank rank) const {
  const Rank each = ranks / static_cast<Rank>(hosts);
  const Rank larger = ranks % static_cast<Rank>(hosts);
  return rank < larger * (each + 1) ? rank / (each + 1) : (rank - larger) / each;
}

int launch(const JobOptions& options, const std::vector<std::string>& command, const LaunchHooks& hooks) {
  Settings settings = Settings::from_environment();
  if (!settings.misspellings.empty()) setenv("HALYARD_WARNED_OF", settings.warn_of_misspellings().c_str(), 1);
  check_options(options, settings);
  if (settings.secret.empty()) settings.secret = random_passphrase();
  fill_standard_descriptors();
  return launcher::Launcher(options, settings, command, hooks).run();
}

}  // namespace halyard
