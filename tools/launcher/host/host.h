// What the worlds on one host share, and what stays the same throughout one of their incarnations.
#pragma once

#include <filesystem>

#include "launcher/host/input_watch.h"
#include "launcher/mesh/gather.h"
#include "launcher/process/failure_trace.h"
#include "launcher/process/local_ranks.h"
#include "launcher/record/record.h"
#include "launcher/relay/relay.h"
#include "launcher/store/service.h"
#include "path/secret.h"

namespace halyard::launcher {

using record::Cause;
using record::Record;

// A link there may lead to a folder that other working directories share.
inline bool lies_in_working_directory(const std::filesystem::path& path) {
  if (path.empty() || path.is_absolute()) return false;
  std::error_code error;
  const std::filesystem::path found = std::filesystem::relative(std::filesystem::absolute(path, error), error);
  return !found.empty() && *found.begin() != "..";
}

struct Host {
  const JobOptions& options;
  const Settings& settings;
  const Secret secret;
  const Token token;
  Loop& loop;
  Output& output;
  FailureTrace& trace;
  LocalRanks::Parts processes;
  mesh::Gathers& gathers;
  store::Service& store;
  relay::Relay& relay;
  InputWatch& input_watch;
  const bool has_disk_in_folder = lies_in_working_directory(options.checkpoint_dir);
};

// One incarnation, as the record had it when this host started its ranks.
struct Start {
  record::World world;
  JobId lasting_job = 0;  // Record::job
  JobId job = 0;
  HostIndex index = 0;       // this host's
  std::vector<Rank> ranks;   // likewise
  bool can_restart = false;  // or is a task, which its first failure ends as well
  bool keeps_ports = false;  // for the next incarnation, so that its table of endpoints is mostly the same
  bool spans_a_cut = false;  // that a task has met before
  record::Shape shape{};
  uint32_t resizings = 0;  // Resizing::count

  bool is_rank(Rank rank) const { return rank >= 0 && rank < world.ranks; }
};

// "host 3", or "a spare".
inline std::string name_of_host(HostIndex index) {
  return index == kNoHost ? "a spare" : fmt::format("host {}", index);
}

// By index, with kNoToken for one that is vacant.
inline std::vector<Token> holders_of(const Record& record) {
  std::vector<Token> holders(record.hosts);
  for (const auto& [token, member] : record.members) {
    if (member.index == kNoHost) continue;
    if (member.index >= holders.size()) holders.resize(member.index + 1);  // a pool of tasks can grow
    holders[member.index] = token;
  }
  return holders;
}

}  // namespace halyard::launcher
