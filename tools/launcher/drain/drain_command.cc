#include "launcher/drain/drain_command.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>

#include <climits>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <map>

#include "base/digest.h"
#include "base/foreign_files.h"
#include "launcher/drain/drain_mailbox.h"
#include "path/secret.h"

namespace halyard {
namespace {

namespace fs = std::filesystem;
using launcher::DrainState;
using launcher::MailboxHeader;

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
      if (mailbox.mapping.size() < sizeof(MailboxHeader) || mailbox.header().job == 0) return false;
      mailbox.hosts = mailbox.header().hosts;
      if (mailbox.mapping.size() >= MailboxHeader::size_for(mailbox.hosts)) found = std::move(mailbox);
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
    const std::tuple job(mailbox->owner, mailbox->header().job.load(), mailbox->hosts);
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

// A launcher that is stopped or cut off may not know who holds the index now.
launcher::Token holder_of(const std::vector<Mailbox>& mailboxes, HostIndex host) {
  const auto latest =
      std::ranges::max_element(mailboxes, {}, [](const Mailbox& each) { return each.header().version.load(); });
  HostIndex hosts = 0;
  while (hosts < latest->hosts && latest->header().holder(hosts) != MailboxHeader::kPastLastHost) ++hosts;
  if (host >= hosts) fail(HALYARD_INVALID_ARGUMENT, "the job's hosts are numbered from 0 to {}", hosts - 1);
  const launcher::Token holder = latest->header().holder(host);
  if (holder == launcher::kNoToken)
    fail(HALYARD_LAUNCH_FAILED, "cannot drain host {}: no machine holds that index now", host);
  return holder;
}

// The launchers that have taken a request.
class Asked {
 public:
  Asked(const std::vector<Mailbox>& mailboxes, ByteView request) {
    signal(SIGPIPE, SIG_IGN);
    for (const Mailbox& mailbox : mailboxes) {
      Fd pipe = open_pipe_for_writing(descriptor_path(mailbox.pid, mailbox.header().pipe), mailbox.owner);
      if (!pipe || write(pipe.get(), request.data(), request.size()) != std::ssize(request)) continue;
      exits_.push_back({.fd = pipes_.emplace_back(std::move(pipe)).get()});
    }
  }

  void wait_a_moment() {
    std::fflush(stdout);
    poll(exits_.data(), exits_.size(), kPollMilliseconds);
    std::erase_if(exits_, [](const pollfd& each) { return each.revents != 0; });
  }
  bool have_gone() const { return exits_.empty(); }
  bool are_slow() const { return now() - since_ > kDrainAnswerTimeout; }

 private:
  std::vector<Fd> pipes_;
  std::vector<pollfd> exits_;  // a pipe reports an error once its launcher has gone
  Time since_ = now();
};

// The launchers differ only in how much of the record they have, so the one that is furthest on is believed.
std::pair<DrainState, std::string> furthest_answer(const std::vector<Mailbox>& mailboxes, uint64_t request) {
  std::pair<DrainState, std::string> furthest{DrainState::kAsked, ""};
  for (const Mailbox& mailbox : mailboxes) {
    for (const MailboxHeader::Answer& answer : mailbox.header().answers(mailbox.hosts)) {
      if (answer.request == 0) break;
      if (answer.request != request) continue;
      const DrainState state = answer.state;
      const auto text = answer.refusal;
      if (answer.request == request && state > furthest.first)
        furthest = {state,
                    {text.begin(), std::ranges::find_if(text, [](char each) { return each < ' ' || each > '~'; })}};
    }
  }
  return furthest;
}

}  // namespace

void drain(const DrainOptions& options) {
  const HostIndex host = options.host;
  const std::vector<Mailbox> mailboxes = find_launchers(options.pid);
  const launcher::record::DrainRequest request{random_word() | 1, holder_of(mailboxes, host)};
  Asked launchers(mailboxes, bytes_of(request));
  for (bool accepted = false, is_explained = false;;) {
    launchers.wait_a_moment();
    const auto [state, refusal] = furthest_answer(mailboxes, request.id);
    if (state == DrainState::kDone) return fmt::print("host {} is drained\n", host);
    if (state == DrainState::kRefused) fail(HALYARD_LAUNCH_FAILED, "cannot drain host {}: {}", host, refusal);
    if (state != DrainState::kAsked && !std::exchange(accepted, true))
      fmt::print("host {} will move its ranks at the next checkpoint\n", host);
    if (state == DrainState::kHandingOver && launchers.are_slow() && !std::exchange(is_explained, true))
      fmt::print("the ranks have left host {}, but the job still needs its checkpoints\n", host);
    std::fflush(stdout);
    if (launchers.have_gone())
      fail(HALYARD_LAUNCH_FAILED, "the job ended on this machine before host {} was drained", host);
    if (!accepted && launchers.are_slow())
      fail(HALYARD_TIMED_OUT, "the job's other hosts have not answered; host {} will still be drained if they do",
           host);
  }
}

void resize(launcher::record::ResizeRequest request, pid_t pid) {
  namespace encoding = launcher::encoding;
  request.id = random_word() | 1;
  const Bytes body = encoding::encode(request);
  Bytes message = encoding::encode(launcher::record::DrainRequest{request.id});
  encoding::put(message, static_cast<uint16_t>(body.size()));
  message.insert(message.end(), body.begin(), body.end());
  if (message.size() > PIPE_BUF)
    fail(HALYARD_INVALID_ARGUMENT, "--shares and --cuts are too long: they may have about 1,000 and 500 numbers");
  const std::vector<Mailbox> mailboxes = find_launchers(pid);
  Asked launchers(mailboxes, message);
  for (bool accepted = false;;) {
    launchers.wait_a_moment();
    const auto [state, refusal] = furthest_answer(mailboxes, request.id);
    if (state == DrainState::kDone) return fmt::print("the job has been resized\n");
    if (state == DrainState::kRefused) fail(HALYARD_LAUNCH_FAILED, "cannot resize the job: {}", refusal);
    if (state != DrainState::kAsked && !std::exchange(accepted, true))
      fmt::print("the job will save a checkpoint, and start again in its new shape\n");
    if (launchers.have_gone()) fail(HALYARD_LAUNCH_FAILED, "the job ended on this machine before it was resized");
    if (!accepted && launchers.are_slow())
      fail(HALYARD_TIMED_OUT, "the job's other hosts have not answered; it will still be resized if they do");
  }
}

}  // namespace halyard
