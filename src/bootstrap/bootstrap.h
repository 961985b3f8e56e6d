// How a process finds its job.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/endpoint.h"
#include "base/error.h"
#include "base/handles.h"
#include "base/settings.h"
#include "bootstrap/contact_log.h"
#include "bootstrap/control.h"
#include "bootstrap/grid_cuts.h"
#include "bootstrap/launcher_page.h"
#include "halyard/job.h"
#include "path/secret.h"

namespace halyard {

// What a process knows once it has swapped endpoints with the others.
struct Job {
  JobId id = 0;
  Rank rank = 0;
  Secret secret;
  // One endpoint for each rank, with `host` filled in, valid while the Bootstrap lives.
  std::span<const Endpoint> endpoints;
  // Where this process runs.
  struct Machine {
    HostIndex host = 0;
    uint32_t launcher_id = 0;
  };
  std::optional<Machine> machine;  // if empty, as in `endpoints[rank]`
  // If set, it says whether the launcher has just stopped and continued the whole job. Valid while the Bootstrap lives.
  std::function<bool()> was_suspended;
  ContactLog* contacts = nullptr;  // likewise, if the launcher keeps one
  bool is_restart = false;         // an earlier incarnation has failed, or another task at a cut between these hosts

  // Returns `mine` with the fields filled in that say where this process runs.
  Endpoint locate(Endpoint mine = {}) const {
    const Endpoint& listed = endpoints[rank];
    mine.set_host(machine ? machine->host : listed.host, listed.home());
    mine.launcher_id = machine ? machine->launcher_id : listed.launcher_id;
    return mine;
  }

  Rank size() const { return static_cast<Rank>(endpoints.size()); }
};

// The endpoints' tokens are random, so everyone who has a new job's endpoints can work out an id for it, with no
// leader.
JobId job_id_of(std::span<const Endpoint> endpoints);
// Throws unless every rank uses the same version of IP as `mine`.
void check_ip_version(const Job& job, const Endpoint& mine);

// The error for two parts of a job, such as "host 3" and "host 0", whose failure timeouts differ. The one with the
// shorter timeout would evict healthy ranks of the other, so this setting must be the same everywhere.
std::string describe_timeout_mismatch(std::string_view one, Duration its_timeout, std::string_view other,
                                      Duration others_timeout);

std::string describe_sealing_mismatch(std::string_view one, bool encrypts, std::string_view other);

constexpr std::string_view kSecretNeeded =
    "a job on several hosts needs a secret: make one with `head -c 24 /dev/urandom | base64`, and set HALYARD_SECRET "
    "to it on every host";

constexpr std::string_view kRestartsNeeded = "this job has no next incarnation; start it with halyard run --restarts";

// What is known of the job beyond this incarnation.
struct Launch {
  JobId job = 0;                       // the same in every incarnation
  const LauncherPage* page = nullptr;  // only under `halyard run`
  bool restarts = false;
  uint32_t failures = 0;
  uint32_t restarts_in_a_row = 0;
  uint32_t hosts = 1;
  Time began = now();               // the world's first start
  uint64_t folder = 0;              // as in Welcome
  uint64_t folder_around_disk = 0;  // likewise
  uint64_t disk = 0;                // likewise
  EarlierChoices choices{};
  std::vector<GridCuts> cuts{};

  bool has_store() const { return page != nullptr; }
  uint64_t move() const { return page ? page->move.load() : 0; }
  // Without restarts, groups that have lost nobody go on.
  bool is_closed() const { return restarts && page->closed != 0; }
};

class Bootstrap {
 public:
  using Kind = Report::Kind;

  // Chooses the caller's allgather, our launcher, PMI-1, PMIx or a job of one. `options` may be null.
  static std::unique_ptr<Bootstrap> open(const Settings& settings, const halyard_init_options* options);
  virtual ~Bootstrap() = default;

  // Where to listen: only loopback for a job on one host.
  virtual AddressList addresses() = 0;
  // Gives this process's endpoint, whose host and incarnation are ignored, and waits for everyone's.
  virtual Job exchange(const Endpoint& mine, Time deadline) = 0;
  // After that, before the program is let go on: waits until no process of an earlier incarnation can be left.
  virtual void await_admission() {}
  // These two may be called from any thread, and never throw.
  virtual void report(const Report& report, const Fd& attachment) = 0;
  virtual void abort(int exit_status) = 0;

  // Known once the endpoints have been swapped.
  const Launch& launch() const { return launch_; }

  void report_joined(Rank rank, const Endpoint& at) {
    report({.kind = Kind::kJoined, .rank = rank, .endpoint = at}, {});
  }
  void report_page(const Fd& status_page) { report({.kind = Kind::kPage}, status_page); }
  void report_verdict(const Verdict& verdict) {
    if (verdict.cause != HALYARD_CAUSE_LEFT) report_failure({.kind = Kind::kVerdict, .verdict = verdict});
  }
  void report_eviction(const Eviction& eviction) { report_failure({.kind = Kind::kEviction, .eviction = eviction}); }
  void report_evicted(const Verdict& reason) { report_failure({.kind = Kind::kEvicted, .verdict = reason}); }
  // While the ranks have no more need of each other, one may vanish, and the launcher is to judge it by its exit alone.
  void hold_back_failures(bool holds);
  void report_finalized() { report({.kind = Kind::kFinalized}, {}); }
  void report_milestone(Milestone milestone, uint64_t step) {
    report({.kind = Kind::kMilestone, .milestone = milestone, .step = step}, {});
  }

 protected:
  Launch launch_;

 private:
  void report_failure(const Report& failure);

  std::mutex held_mutex_;
  bool holds_back_failures_ = false;
  std::optional<Report> first_held_back_;
};

}  // namespace halyard
