#include "launcher/drain_command.h"

#include <fmt/format.h>
#include <poll.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <map>

#include "base/digest.h"
#include "launcher/drain_mailbox.h"

namespace halyard {
namespace {

namespace fs = std::filesystem;
using launcher::MailboxHeader;
using launcher::rendezvous::DrainState;

constexpr int kPollMilliseconds = 20;
constexpr Duration kDrainAnswerTimeout = 15s;  // a lost host's index changes hands well within this

struct Mailbox {
  pid_t pid = 0;
  Mapping mapping;

  MailboxHeader& header() const { return *reinterpret_cast<MailboxHeader*>(mapping.data()); }
};

std::optional<Mailbox> mailbox_of(pid_t pid) {
  const std::string wanted = fmt::format("/memfd:{} ", MailboxHeader::kFileName);
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code ignored;
    if (!fs::read_symlink(entry->path(), ignored).string().starts_with(wanted)) continue;
    const Fd file(open(entry->path().c_str(), O_RDWR | O_CLOEXEC));
    if (!file) continue;
    Mailbox mailbox{pid, Mapping(file, Mapping::Access::kReadWrite)};
    if (mailbox.mapping.size() >= sizeof(MailboxHeader) && mailbox.header().session != 0 &&
        mailbox.mapping.size() >= sizeof(MailboxHeader) + mailbox.header().hosts)
      return mailbox;
  }
  return std::nullopt;
}

// Any of them may be stopped or cut off, so all the job's launchers on this machine are asked.
std::vector<Mailbox> find_launchers(pid_t wanted_pid) {
  const char* variable = std::getenv("HALYARD_SECRET");
  const std::string_view secret = variable && wanted_pid == 0 ? variable : "";
  std::map<uint64_t, std::vector<Mailbox>> jobs;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const pid_t pid = std::atoi(entry.path().filename().c_str());
    if (pid <= 0 || (wanted_pid != 0 && pid != wanted_pid)) continue;
    std::optional<Mailbox> mailbox = mailbox_of(pid);
    if (!mailbox || (!secret.empty() && mailbox->header().secret_digest != digest(std::as_bytes(std::span(secret)))))
      continue;
    const uint64_t session = mailbox->header().session;
    jobs[session].push_back(std::move(*mailbox));
  }
  if (jobs.empty())
    fail(HALYARD_INVALID_ARGUMENT, "no launcher{} is running a job on this machine; run this on any host of the job",
         wanted_pid != 0  ? " with that process id"
         : secret.empty() ? ""
                          : " with this HALYARD_SECRET");
  if (jobs.size() == 1) return std::move(jobs.begin()->second);
  std::vector<pid_t> pids;
  pids.reserve(jobs.size());
  for (const auto& [session, mailboxes] : jobs) pids.push_back(mailboxes.front().pid);
  fail(HALYARD_INVALID_ARGUMENT, "{} jobs are running here; choose one with --pid ({}), or set its HALYARD_SECRET",
       jobs.size(), fmt::format("{}", fmt::join(pids, ", ")));
}

std::string_view refusal_for(DrainState state) {
  switch (state) {
    case DrainState::kNoRoom:
      return "no spare is free, and the other hosts have no room for its ranks; start one with halyard run --spare";
    case DrainState::kNoRestarts:
      return "ranks can move only in a job on several hosts that was started with --restarts";
    case DrainState::kNoHolder:
      return "no machine holds that index now";
    case DrainState::kNotRunning:
      return "its ranks have not all called halyard_init yet, or the job is ending";
    default:
      return {};
  }
}

}  // namespace

void drain(const DrainOptions& options) {
  const HostIndex host = options.host;
  const std::vector<Mailbox> mailboxes = find_launchers(options.pid);
  if (const HostIndex hosts = mailboxes.front().header().hosts; host >= hosts)
    fail(HALYARD_INVALID_ARGUMENT, "the job's hosts are numbered from 0 to {}", hosts - 1);

  signal(SIGPIPE, SIG_IGN);
  std::vector<Fd> pipes;
  std::vector<pollfd> exits;  // a pipe reports an error once its launcher has gone
  for (const Mailbox& mailbox : mailboxes) {
    const std::string path = fmt::format("/proc/{}/fd/{}", mailbox.pid, mailbox.header().pipe);
    Fd pipe(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    mailbox.header().state(host) = DrainState::kAsked;
    if (!pipe || write(pipe.get(), &host, sizeof host) != sizeof host) continue;
    exits.push_back({.fd = pipes.emplace_back(std::move(pipe)).get()});
  }

  const Time asked_at = now();
  for (bool accepted = false;;) {
    poll(exits.data(), exits.size(), kPollMilliseconds);
    std::erase_if(exits, [](const pollfd& each) { return each.revents != 0; });
    const auto anyone_says = [&](DrainState state) {
      return std::ranges::any_of(mailboxes, [&](const Mailbox& each) { return each.header().state(host) == state; });
    };
    if (anyone_says(DrainState::kMoved)) return fmt::print("host {} is drained\n", host);
    if (anyone_says(DrainState::kAccepted) && !std::exchange(accepted, true))
      fmt::print("host {} will move its ranks at the next checkpoint\n", host);
    for (const Mailbox& mailbox : mailboxes)
      if (const std::string_view refusal = refusal_for(mailbox.header().state(host));
          !refusal.empty() && !anyone_says(DrainState::kAccepted))
        fail(HALYARD_LAUNCH_FAILED, "cannot drain host {}: {}", host, refusal);
    if (exits.empty()) fail(HALYARD_LAUNCH_FAILED, "the job ended on this machine before host {} was drained", host);
    if (!accepted && now() - asked_at > kDrainAnswerTimeout)
      fail(HALYARD_TIMED_OUT, "host {} has not answered; it will still be drained if it does", host);
  }
}

}  // namespace halyard
