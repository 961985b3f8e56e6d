#include "launcher/drain_command.h"

#include <fmt/format.h>
#include <poll.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <map>

#include "base/digest.h"
#include "base/foreign_files.h"
#include "launcher/drain_mailbox.h"

namespace halyard {
namespace {

namespace fs = std::filesystem;
using launcher::MailboxHeader;
using launcher::rendezvous::DrainState;

constexpr int kPollMilliseconds = 20;
constexpr Duration kDrainAnswerTimeout = 15s;  // a lost host's index changes hands well within this

// It may be another user's, and forged. That user can change it at any moment, so its sizes are copied, and checked.
struct Mailbox {
  pid_t pid = 0;
  uid_t owner = 0;
  Mapping mapping;
  HostIndex hosts = 0;

  MailboxHeader& header() const { return *reinterpret_cast<MailboxHeader*>(mapping.data()); }
};

std::optional<Mailbox> mailbox_of(pid_t pid) {
  constexpr Mapping::Access kAccess = Mapping::Access::kReadWrite;
  std::optional<Mailbox> found;
  search_for_memory_file(pid, MailboxHeader::kFileName, kAccess, [&](const std::string&, const Fd& file) {
    try {
      Mailbox mailbox{pid, owner_of(file), Mapping(file, kAccess)};
      if (mailbox.mapping.size() < sizeof(MailboxHeader) || mailbox.header().session == 0) return false;
      mailbox.hosts = mailbox.header().hosts;
      if (mailbox.mapping.size() >= sizeof(MailboxHeader) + mailbox.hosts) found = std::move(mailbox);
    } catch (const Error&) {  // it is empty, or sealed against writes
    }
    return found.has_value();
  });
  return found;
}

// Any of them may be stopped or cut off, so all the job's launchers on this machine are asked.
std::vector<Mailbox> find_launchers(pid_t wanted_pid) {
  const char* variable = std::getenv("HALYARD_SECRET");
  const std::string_view secret = variable && wanted_pid == 0 ? variable : "";
  std::map<std::tuple<uid_t, uint64_t, HostIndex>, std::vector<Mailbox>> jobs;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const pid_t pid = std::atoi(entry.path().filename().c_str());
    if (pid <= 0 || (wanted_pid != 0 && pid != wanted_pid)) continue;
    std::optional<Mailbox> mailbox = mailbox_of(pid);
    if (!mailbox || (!secret.empty() && mailbox->header().secret_digest != digest(std::as_bytes(std::span(secret)))))
      continue;
    const std::tuple job(mailbox->owner, mailbox->header().session.load(), mailbox->hosts);
    jobs[job].push_back(std::move(*mailbox));
  }
  if (jobs.empty())
    fail(HALYARD_INVALID_ARGUMENT, "no launcher{} is running a job on this machine; run this on any host of the job",
         wanted_pid != 0  ? " with that process id"
         : secret.empty() ? ""
                          : " with this HALYARD_SECRET");
  if (jobs.size() == 1) return std::move(jobs.begin()->second);
  std::vector<pid_t> pids;
  pids.reserve(jobs.size());
  for (const auto& [job, mailboxes] : jobs) pids.push_back(mailboxes.front().pid);
  fail(HALYARD_INVALID_ARGUMENT, "{} jobs are running here; choose one with --pid ({}), or set its HALYARD_SECRET",
       jobs.size(), fmt::format("{}", fmt::join(pids, ", ")));
}

std::string_view refusal_for(DrainState state) {
  switch (state) {
    case DrainState::kNoRoom:
      return "either no spare is free and the other hosts have no room for its ranks, so start one with halyard run "
             "--spare; or every other host is leaving too, so try again when they have moved; or they need a command "
             "or a standard input that the machine which would take them lacks";
    case DrainState::kNoRestarts:
      return "ranks can move only in a job on several hosts that were all started with --restarts, and only in the "
             "program's first job or one with a HALYARD_JOB_NAME of its own";
    case DrainState::kNoHolder:
      return "no machine holds that index now";
    case DrainState::kNotRunning:
      return "its ranks have not all called halyard_init yet, or the job is ending";
    case DrainState::kWouldLoseCheckpoint:
      return "a checkpoint could not be restored without its ranks; a group that runs on one host can move only with a "
             "directory that it can write to";
    case DrainState::kStayedUnsafe:
      return "a checkpoint could not be restored without its ranks for now, and that did not change within "
             "HALYARD_STARTUP_TIMEOUT; try again when every group has recovered and restored";
    case DrainState::kFinished:
      return "its ranks have finished, and wait in halyard_finalize for the rest of the job; if the machine must go, "
             "send its launcher SIGTERM";
    case DrainState::kLeftTooSoon:
      return "its ranks have left, but its launcher has ended or fallen silent while that machine may have a group's "
             "only checkpoint; keep the machine, and if the job fails, start it again with that machine";
    case DrainState::kNoAnswer:
      return "it lost its index before it had answered, and that machine may have a group's only checkpoint; keep the "
             "machine, and if the job fails, start it again with that machine";
    case DrainState::kUsesMpi:
      return "its ranks use MPI, which cannot take a replacement";
    default:
      return {};
  }
}

// These can follow an acceptance, which a launcher that has gone or is cut off would show for ever.
bool calls_off(DrainState state, bool has_moved) {
  if (state == DrainState::kNoAnswer) return !has_moved;  // or else the holder has answered another launcher
  return state == DrainState::kNoRoom || state == DrainState::kWouldLoseCheckpoint ||
         state == DrainState::kStayedUnsafe || state == DrainState::kFinished || state == DrainState::kLeftTooSoon;
}

}  // namespace

void drain(const DrainOptions& options) {
  const HostIndex host = options.host;
  const std::vector<Mailbox> mailboxes = find_launchers(options.pid);
  if (const HostIndex hosts = mailboxes.front().hosts; host >= hosts)
    fail(HALYARD_INVALID_ARGUMENT, "the job's hosts are numbered from 0 to {}", hosts - 1);

  signal(SIGPIPE, SIG_IGN);
  std::vector<Fd> pipes;
  std::vector<pollfd> exits;  // a pipe reports an error once its launcher has gone
  for (const Mailbox& mailbox : mailboxes) {
    Fd pipe = open_pipe_for_writing(descriptor_path(mailbox.pid, mailbox.header().pipe), mailbox.owner);
    mailbox.header().state(host) = DrainState::kAsked;
    if (!pipe || write(pipe.get(), &host, sizeof host) != sizeof host) continue;
    exits.push_back({.fd = pipes.emplace_back(std::move(pipe)).get()});
  }

  const Time asked_at = now();
  for (bool accepted = false, is_explained = false;;) {
    poll(exits.data(), exits.size(), kPollMilliseconds);
    std::erase_if(exits, [](const pollfd& each) { return each.revents != 0; });
    const auto anyone_says = [&](DrainState state) {
      return std::ranges::any_of(mailboxes, [&](const Mailbox& each) { return each.header().state(host) == state; });
    };
    if (anyone_says(DrainState::kMoved)) return fmt::print("host {} is drained\n", host);
    const bool has_moved = anyone_says(DrainState::kHandingOver);
    const bool is_under_way = has_moved || anyone_says(DrainState::kAccepted);
    if (is_under_way && !std::exchange(accepted, true))
      fmt::print("host {} will move its ranks at the next checkpoint\n", host);
    if (has_moved && now() - asked_at > kDrainAnswerTimeout && !std::exchange(is_explained, true))
      fmt::print("the ranks have left host {}, but may need its checkpoints until they have restored or recovered\n",
                 host);
    std::fflush(stdout);
    for (const Mailbox& mailbox : mailboxes)
      if (const std::string_view refusal = refusal_for(mailbox.header().state(host));
          !refusal.empty() && (calls_off(mailbox.header().state(host), has_moved) || !is_under_way))
        fail(HALYARD_LAUNCH_FAILED, "cannot drain host {}: {}", host, refusal);
    if (exits.empty()) fail(HALYARD_LAUNCH_FAILED, "the job ended on this machine before host {} was drained", host);
    if (!accepted && now() - asked_at > kDrainAnswerTimeout)
      fail(HALYARD_TIMED_OUT, "host {} has not answered; it will still be drained if it does", host);
  }
}

}  // namespace halyard
