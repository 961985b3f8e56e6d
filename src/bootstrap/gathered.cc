// A job that is found by two allgathers: the first to learn which ranks share a host, and the second for the endpoints.
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <fstream>
#include <map>
#include <mutex>

#include "base/digest.h"
#include "base/proc.h"
#include "bootstrap/abort_notice.h"
#include "bootstrap/lone_abort.h"
#include "bootstrap/sealed_gather.h"
#include "bootstrap/sources.h"
#include "path/interfaces.h"
#include "path/translation.h"

namespace halyard {
namespace {

struct Introduction {
  uint64_t host = 0;
  // With no HALYARD_SECRET, rank 0 makes one, and the ranks of its host read it through /proc. It must not go through
  // the launcher, which may be on another machine.
  int32_t pid = 0;
  int32_t secret_file = -1;
  Duration failure_timeout{};
  ProgramMark program;
  uint64_t encrypts = 0;
  uint64_t network = 0;
  uint64_t fresh = random_word();  // see SealedGather
};

// A job on one host needs no secret of the user's, and its first round has nothing to hide.
constexpr std::string_view kNoSecret = "no secret has been set";

std::string first_line_of(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Ranks share a host if they can see each other's processes and local sockets.
uint64_t identify_host() {
  std::string identity = host_name() + first_line_of("/proc/sys/kernel/random/boot_id");
  for (const char* space : {"/proc/self/ns/pid", "/proc/self/ns/net"})
    if (struct stat facts{}; stat(space, &facts) == 0) identity += fmt::format(" {}", facts.st_ino);
  return digest(std::as_bytes(std::span(identity)));
}

Fd make_secret_file(const std::string& passphrase) {
  Fd file = make_memory_file("halyard-secret", passphrase.size());
  if (write(file.get(), passphrase.data(), passphrase.size()) < 0) fail_errno("make the job's secret");
  return file;
}

class Gathered final : public Bootstrap {
 public:
  Gathered(const Settings& settings, std::shared_ptr<Allgather> allgather)
      : allgather_(std::move(allgather)),
        passphrase_(settings.secret),
        secret_(passphrase_.empty() ? kNoSecret : passphrase_) {
    if (passphrase_.empty() && allgather_->rank() == 0)
      secret_file_ = make_secret_file(passphrase_ = random_passphrase());
    const auto introductions = gather(Introduction{identify_host(), getpid(), secret_file_.get(),
                                                   settings.failure_timeout, ProgramMark::of_this_process(settings),
                                                   settings.sealing == Sealing::kEncrypted, network_identity(settings)},
                                      now() + settings.startup_timeout);

    std::map<uint64_t, HostIndex> hosts;
    for (const Introduction& each : introductions)
      endpoints_.push_back({.host = hosts.try_emplace(each.host, hosts.size()).first->second});
    const Introduction& first = introductions.front();
    const auto name = [&](size_t rank) { return fmt::format("rank {} on host {}", rank, endpoints_[rank].host); };
    for (size_t rank = 0; rank < introductions.size(); ++rank) {
      if (const Duration timeout = introductions[rank].failure_timeout; timeout != first.failure_timeout)
        fail(HALYARD_BAD_SETTING, "{}", describe_timeout_mismatch(name(rank), timeout, name(0), first.failure_timeout));
      if (introductions[rank].encrypts != first.encrypts)
        fail(HALYARD_BAD_SETTING, "{}", describe_sealing_mismatch(name(rank), !first.encrypts, name(0)));
    }
    refuse_other_programs(introductions, settings);
    if (hosts.size() > 1 && first.secret_file >= 0) fail(HALYARD_BAD_SETTING, "{}", kSecretNeeded);
    if (passphrase_.empty() && first.secret_file >= 0)
      passphrase_ = first_line_of(fmt::format("/proc/{}/fd/{}", first.pid, first.secret_file));
    // The secret is never empty. A rank that could not get rank 0's has its own, and the exchange tells every rank so.
    if (passphrase_.empty()) passphrase_ = random_passphrase();
    secret_ = Secret(passphrase_);
    launch_.hosts = hosts.size();
    addresses_ = hosts.size() == 1 ? AddressList{loopback_address()} : select_addresses(settings);
    advertised_ = hosts.size() == 1 ? addresses_ : as_advertised(settings, addresses_);
    for (const Introduction& each : introductions) networks_.push_back(each.network);
  }

  AddressList addresses() override { return addresses_; }

  Job exchange(const Endpoint& mine, Time deadline) override {
    Endpoint told = mine;
    told.addresses = advertised_;
    const std::vector<Endpoint> all = gather(told, deadline);
    allgather_->end_gathers(deadline);
    secret_file_ = {};
    for (size_t rank = 0; rank < all.size(); ++rank) {
      const HostIndex host = endpoints_[rank].host;
      endpoints_[rank] = all[rank];
      endpoints_[rank].host = host;
      endpoints_[rank].incarnation = 0;
    }
    Job job{.id = job_id_of(endpoints_), .rank = allgather_->rank(), .secret = secret_, .endpoints = endpoints_};
    check_ip_version(job, mine);
    refuse_clashes();
    for (Endpoint& each : endpoints_)
      if (each.host == endpoints_[job.rank].host && each.addresses == advertised_) each.addresses = addresses_;
    if (job.endpoints.size() == 1) take_exit_inside_mpi_abort_for_abort();
    launch_.job = job.id;
    return job;
  }

  void abort(int exit_status) override {
    const std::lock_guard lock(ending_mutex_);
    if (!allgather_ || (!has_heard_of_failure_ && abort_through_own_launcher(exit_status))) return;
    allgather_->abort(visible_status(exit_status));
  }

  // The launcher's session must end at exit, even if this object is kept for a thread that is still inside a call.
  void report(const Report& report, const Fd& attachment) override {
    if (report.kind == Kind::kInputsOfTask) report_to_own_launcher(report, &attachment);
    if (report.tells_of_failure()) has_heard_of_failure_ = true;
    if (report.kind != Kind::kFinalized) return;
    const std::lock_guard lock(ending_mutex_);
    allgather_.reset();
  }

 private:
  // Programs that the launcher was given side by side are meant to differ. Few jobs need that round.
  void refuse_other_programs(std::span<const Introduction> introductions, const Settings& settings) {
    std::vector<PlacedProgram> programs;
    for (const Introduction& each : introductions) programs.push_back({each.program, endpoints_[programs.size()].host});
    if (!find_other_program(programs)) return;
    const Time deadline = now() + settings.startup_timeout;
    const std::vector<uint32_t> applications = gather(allgather_->application(deadline), deadline);
    for (size_t rank = 0; rank < programs.size(); ++rank) programs[rank].application = applications[rank];
    if (const std::optional<Error> error = find_other_program(programs))
      fail_for_other_program(*error, program_of(settings));
  }

  void refuse_clashes() const {
    std::map<IpAddress, size_t> firsts;
    for (size_t rank = 0; rank < endpoints_.size(); ++rank) {
      const Endpoint& own = endpoints_[rank];
      const size_t first = firsts.try_emplace(own.addresses[0], rank).first->second;
      if (addresses_clash(own.addresses, networks_[rank], endpoints_[first].addresses, networks_[first]))
        fail(HALYARD_BAD_SETTING, "{}", describe_clash(endpoints_[first].host, own.host, own.addresses[0]));
    }
  }

  template <typename T>
  std::vector<T> gather(const T& mine, Time deadline) {
    return rounds_.gather(*allgather_, secret_, mine, deadline);
  }

  std::atomic<bool> has_heard_of_failure_ = false;
  std::mutex ending_mutex_;
  std::shared_ptr<Allgather> allgather_;
  std::string passphrase_;
  Secret secret_;
  SealedGather rounds_;
  Fd secret_file_;
  AddressList addresses_;
  AddressList advertised_;
  std::vector<uint64_t> networks_;  // of each rank
  std::vector<Endpoint> endpoints_;
};

}  // namespace

JobId job_id_of(std::span<const Endpoint> endpoints) { return digest(std::as_bytes(endpoints)); }

void check_ip_version(const Job& job, const Endpoint& mine) {
  for (const Endpoint& other : job.endpoints)
    if (other.addresses.version() != mine.addresses.version())
      fail(HALYARD_BAD_SETTING,
           "rank {} has the address {}, and rank {} on host {} has {}; a job uses one version of IP, so set "
           "HALYARD_IP_VERSION or HALYARD_INTERFACES alike on every host",
           job.rank, address_text(mine.addresses[0]), &other - job.endpoints.data(), other.host,
           address_text(other.addresses[0]));
}

std::unique_ptr<Bootstrap> open_gathered(const Settings& settings, std::shared_ptr<Allgather> allgather) {
  return std::make_unique<Gathered>(settings, std::move(allgather));
}

}  // namespace halyard
