#include "launcher/hostfile/front.h"

#include <poll.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <bit>
#include <cmath>
#include <deque>
#include <set>

#include "launcher/core/descriptors.h"
#include "launcher/core/wording.h"
#include "launcher/hostfile/outbox.h"
#include "launcher/launch.h"
#include "launcher/metrics/server.h"
#include "launcher/process/exec.h"
#include "launcher/process/output.h"
#include "launcher/process/signals.h"
#include "launcher/process/thresholds.h"
#include "path/secret.h"

namespace halyard::launcher::hostfile {
namespace {

// The front counts time in these, so that its own pause is not taken for the machines' silence.
constexpr Duration kTick = 500ms;
// Once the job is ending, a machine that has said nothing for this long is not waited for.
constexpr Duration kSilenceAtEnd = kAfterHangUp + 1s;
constexpr Duration kFreshMetrics = 2s;
constexpr Duration kInputCheck = 20ms;  // it is polled, since epoll takes no file

// A machine that hangs up before ssh's greeting is called again, so many times in a row in which no other has answered.
constexpr int kMostCallsInVain = 4;
constexpr Duration kLongestPauseBeforeCall = 2s;

constexpr size_t kFilePiece = 512 * kKiB;

// Zero unless the standard input is a file that host 0 would seal.
uint64_t size_of_kept_input(const JobOptions& options) {
  struct stat facts {};
  if (options.restarts == 0 || options.tasks > 0 || fstat(STDIN_FILENO, &facts) != 0 || !S_ISREG(facts.st_mode))
    return 0;
  const uint64_t size = std::max<off_t>(facts.st_size - lseek(STDIN_FILENO, 0, SEEK_CUR), 0);
  char last = 0;  // the files of /sys are shorter than they say
  return size <= kMostInputSealed && pread(STDIN_FILENO, &last, 1, facts.st_size - 1) == 1 ? size : 0;
}

// The ssh to one machine.
struct Call {
  enum class Stage : uint8_t { kCalling, kReady, kCommissioned, kMember };

  Call(const Machine& its_machine, HostIndex its_index, Loop& loop)
      : machine(its_machine), index(its_index), orders(loop, Fd()) {}
  bool is_live() const { return pid > 0; }
  bool is_founder() const { return index != kNoHost; }

  const Machine& machine;
  HostIndex index;  // the one that it asks for
  Outbox orders;
  pid_t pid = 0;  // until it is reaped
  Stage stage = Stage::kCalling;
  Duration silence{};
  Duration since_bulletin{};
  uint64_t greeting_bytes = 0;       // of the standard output, from a login script
  uint64_t output_bytes = 0;         // with those, as of the latest receipt that was made out
  uint64_t output_secured = 0;       // Running::output_to_secure, likewise
  uint64_t queued_when_secured = 0;  // by the front
  Running running;
  std::optional<Finished> finished;
  std::string why_dropped;
  bool was_turned_away = false;  // as sshd does to callers beyond its MaxStartups
  int retries = 0;
};

// A receipt that waits for the front's own output to be written, from one count of its bytes to another.
struct DueReceipt {
  Rank call = 0;
  uint64_t bytes = 0;
  uint64_t secured = 0;
  uint64_t queued_from = 0;
  Output::Mark until;
};

class Front {
 public:
  explicit Front(Plan& plan) : plan_(plan) {
    if (!plan.options.metrics.empty()) server_.emplace(plan.options.metrics);
  }

  int run() {
    limit_ = raise_descriptor_limit(kFirstKeptDescriptor + 3 * plan_.machines.size(),
                                    fmt::format("call {} machines", plan_.machines.size()));
    for (const Machine& machine : plan_.machines) {
      const auto number = static_cast<HostIndex>(calls_.size());
      calls_.emplace_back(machine, number < plan_.options.hosts ? number : kNoHost, loop_);
      dial(static_cast<Rank>(number));
    }
    ticker_.set(kTick, [this] { tick(); });
    while (std::ranges::any_of(calls_, &Call::is_live)) {
      queued_before_pass_ = output_.bytes_queued();
      loop_.run_once();
      for (const Rank number : std::exchange(printers_, {})) make_out_receipt(number);
      std::erase_if(securing_, [this](Rank number) { return secure_output(number); });
      send_receipts();
    }
    return conclude();
  }

 private:
  using enum Call::Stage;

  void dial(Rank number) {
    Pipe orders, out, error;
    Call& call = calls_.at(number);
    const Machine& machine = call.machine;
    call.orders.open(std::move(orders.write));
    std::vector<std::string> command = plan_.call(machine);
    if (std::exchange(call.was_turned_away, false)) {
      const std::string pause =
          fmt::format("sleep {:.3f}; exec \"$@\"", in_seconds(kLongestPauseBeforeCall * (random_word() % 1000) / 1000));
      command.insert(command.begin(), {"/bin/sh", "-c", pause, "sh"});
    }
    const std::vector<char*> arguments = pointers_to(command);
    ExecRequest request{.program = arguments.front(),
                        .arguments = arguments.data(),
                        .environment = environ,
                        .standard = {orders.read.get(), out.write.get(), error.write.get()},
                        .descriptor_limit = &limit_};
    request.first_unwanted = std::ranges::max(request.standard) + 1;
    exec_all({&request, 1});
    if (request.error != 0) errno = request.error, fail_errno("call " + machine.name);
    call.pid = request.pid;
    for (const auto& [stream, pipe] : {std::pair(Stream::kOut, &out), std::pair(Stream::kError, &error)}) {
      fcntl(pipe->read.get(), F_SETFL, O_NONBLOCK);
      output_.open({number, stream, call.pid}, std::move(pipe->read), std::nullopt);
    }
  }

  // Returns true if the line is not to be printed.
  bool on_line(Call& call, Stream stream, std::string_view line) {
    call.silence = 0s;
    if (stream == Stream::kOut) return false;
    const bool is_turned_away =
        line.starts_with("kex_exchange_identification:") || line.starts_with("ssh_exchange_identification:");
    call.was_turned_away |= is_turned_away && call.stage == kCalling && call.retries < kMostCallsInVain;
    if (call.was_turned_away && !bulletin_in(line)) return true;
    const std::optional<Bulletin> bulletin = bulletin_in(line);
    // Before there are ranks, every launcher has the same to say.
    if (!bulletin) return call.stage < kMember && line.starts_with("halyard: ") && !said_.emplace(line).second;
    call.since_bulletin = 0s;
    std::visit([&](const auto& each) { this->hear(call, each); }, *bulletin);
    return true;
  }

  void hear(Call& call, const Ready& ready) {
    if (ready.version != HALYARD_VERSION)
      return drop(call, fmt::format("it has Halyard {}, and this is {}", ready.version, HALYARD_VERSION));
    call.stage = std::max(call.stage, kReady);
    call.was_turned_away = false;
    for (Call& other : calls_) other.retries = 0;
    commission();
  }

  void hear(Call& call, const Running& running) {
    call.running = running;
    if (running.output_to_secure > call.output_secured)
      securing_.insert(static_cast<Rank>(std::ranges::find(calls_, call.pid, &Call::pid) - calls_.begin()));
    if (running.is_member) call.stage = kMember, has_begun_ = true;
  }

  // The launchers that stay to the end agree, but that one may also have lost some output.
  void hear(Call& call, const Finished& finished) {
    call.finished = finished;
    if (finished.is_of_job && (!outcome_ || outcome_->exit_status == 0)) outcome_ = finished;
    if (!finished.is_of_job && finished.exit_status != 0) last_failure_ = finished;
  }

  // Nothing starts until a machine has answered for each index, so the rendezvous is on machines that are there.
  void commission() {
    if (is_ending()) return;
    if (!has_founders_) {
      std::vector<const Machine*> founders;
      for (const Call& call : calls_)
        if (call.is_founder() && call.is_live() && call.stage == kReady) founders.push_back(&call.machine);
      if (founders.size() < plan_.options.hosts) return;
      plan_.choose_rendezvous(founders);
      has_founders_ = true;
      input_check_.set(0s, [this] { file_left_ > 0 ? pass_file() : pass_input(); });
    }
    // The others would give up on host 0 while a long file is on its way there.
    for (Rank number = 0; number < std::ssize(calls_); ++number) {
      Call& call = calls_[number];
      if (call.stage != kReady || (file_left_ > 0 && call.index != 0)) continue;
      call.greeting_bytes = call.output_bytes = output_.bytes_from({number, Stream::kOut, call.pid});
      call.orders.send(framed(plan_.commission(call.index)) + framed(InputFile{file_left_}));
      call.stage = kCommissioned;
      call.silence = 0s;
    }
  }

  // No rank counts as finished until its launcher has this for all that the rank has printed.
  void make_out_receipt(Rank number) {
    Call& call = calls_[number];
    const uint64_t bytes = output_.bytes_from({number, Stream::kOut, call.pid});
    if (!takes_orders(call) || bytes <= call.output_bytes) return;
    call.output_bytes = bytes;
    call.silence = 0s;
    receipts_.push_back(
        {number, bytes - call.greeting_bytes, call.output_secured, queued_before_pass_, output_.mark()});
  }

  // For a save. Returns false while some of that output has yet to come, or waits behind another's line.
  bool secure_output(Rank number) {
    Call& call = calls_[number];
    const Output::Key key{number, Stream::kOut, call.pid};
    const uint64_t wanted = call.greeting_bytes + call.running.output_to_secure;
    if (!takes_orders(call)) return true;
    if (output_.bytes_from(key) < wanted) return false;
    if (output_.awaits_end_of_line(key, wanted)) output_.begin_line(key);
    if (output_.holds_lines()) return false;
    call.output_bytes = output_.bytes_from(key);
    call.output_secured = call.running.output_to_secure;
    receipts_.push_back({number, call.output_bytes - call.greeting_bytes, call.output_secured,
                         std::exchange(call.queued_when_secured, output_.bytes_queued()), output_.secure()});
    return true;
  }

  void send_receipts() {
    for (; !receipts_.empty() && output_.has_delivered(receipts_.front().until); receipts_.pop_front()) {
      const DueReceipt& due = receipts_.front();
      const int error = output_.has_lost_since(due.queued_from) ? output_.error() : 0;
      if (output_.error() != EPIPE && takes_orders(calls_[due.call]))
        calls_[due.call].orders.send(framed<Order>(OutputReceipt{due.bytes, due.secured, error}));
    }
    if (!receipts_.empty()) receipt_check_.set(1ms, [] {});
  }

  bool takes_orders(const Call& call) const { return call.is_live() && call.stage >= kCommissioned && file_left_ == 0; }

  void pass_file() {
    Call& first = *std::ranges::find(calls_, HostIndex{0}, &Call::index);
    if (!first.is_live() || is_ending()) return;
    if (first.orders.is_empty()) {
      std::string piece(std::min<uint64_t>(file_left_, kFilePiece), 0);
      const ssize_t count = read(STDIN_FILENO, piece.data(), piece.size());
      if (count <= 0)
        return give_up({.text = "cannot read the standard input: " +
                                (count < 0 ? std::generic_category().message(errno) : "it has become shorter")});
      first.orders.send(std::string_view(piece).substr(0, count));
      for (Call& call : calls_) call.silence = 0s;  // the others have nothing to say meanwhile
      file_left_ -= count;
    }
    file_left_ > 0 ? input_check_.set(1ms, [this] { pass_file(); }) : commission();
  }

  void pass_input() {
    Call& first = *std::ranges::find(calls_, HostIndex{0}, &Call::index);
    if (!first.is_live() || outcome_ || has_hung_up_) return;  // rank 0 may need more to come to its last save
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
    const pid_t foreground = tcgetpgrp(STDIN_FILENO);  // to read a terminal from the background would stop this process
    while ((foreground <= 0 || foreground == getpgrp()) && input_sent_ < first.running.input_taken + kInputWindow &&
           poll(&input, 1, 0) == 1) {
      char buffer[64 * kKiB];
      const ssize_t count = read(STDIN_FILENO, buffer, sizeof buffer);
      if (count < 0 && errno == EAGAIN) break;
      if (count < 0 && errno != EBADF)  // which is how nohup says that there is none
        return give_up({.text = "cannot read the standard input: " + std::generic_category().message(errno)});
      first.orders.send(framed<Order>(InputPiece{{buffer, static_cast<size_t>(std::max<ssize_t>(count, 0))}}));
      if (count <= 0) return;
      input_sent_ += count;
    }
    input_check_.set(kInputCheck, [this] { pass_input(); });
  }

  void send_to_all(const Order& order) {
    const std::string frame = framed(order);
    for (Call& call : calls_)
      if (takes_orders(call)) call.orders.send(frame);
  }

  void on_signal(int signal) {
    if (signal == SIGCHLD) return reap();
    if (signal == SIGTSTP) raise(SIGSTOP);
    if (signal == SIGTSTP || signal == SIGPIPE) return;
    const bool ends_job = signal != SIGUSR1 && signal != SIGUSR2;
    if (ends_job && !interruption_)
      interruption_ = outcome_.value_or(
          Finished{.exit_status = 128 + signal, .text = "the job was ended by " + signal_name(signal)});
    if (ends_job && !has_begun_) return give_up(*interruption_);
    if (has_begun_) send_to_all(PassedSignal{signal});
  }

  void reap() {
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      const auto call = std::ranges::find(calls_, pid, &Call::pid);
      if (call == calls_.end()) continue;
      call->pid = 0;
      call->orders.close();
      output_.close(static_cast<Rank>(call - calls_.begin()), pid);
      const bool calls_again = call->was_turned_away && call->why_dropped.empty() && !is_ending();
      ++call->retries;
      calls_again ? dial(static_cast<Rank>(call - calls_.begin())) : on_end_of(*call, status);
    }
    const auto is_of_job = [](const Call& call) {
      return call.is_live() && (call.is_founder() || call.stage == kMember);
    };
    if (std::ranges::none_of(calls_, is_of_job)) hang_up();
  }

  void on_end_of(Call& call, int wait_status) {
    const std::string& name = call.machine.name;
    const std::string reason = call.finished               ? call.finished->text
                               : !call.why_dropped.empty() ? call.why_dropped
                                                           : "the command that calls it " + describe_exit(wait_status);
    // An abort with status 0 waits for no receipt.
    if (call.stage == kMember && !call.finished && outcome_ && outcome_->exit_status == 0 && !outcome_->text.empty())
      outcome_ = {.text = fmt::format("{}, but some output of {} may be missing", outcome_->text, name)};
    if (call.stage == kMember && !call.finished && !has_hung_up_)
      return output_.say(fmt::format("lost {}, and any output that was on its way: {}", name, reason));
    if (is_ending()) return;
    if (call.stage == kMember) return output_.say(fmt::format("{} has left: {}", name, reason));

    const std::string text = fmt::format("cannot start on {}: {}", name, reason);
    if (!call.is_founder() || has_begun_) return output_.say(text + "; going on without it");
    const auto spare = std::ranges::find_if(
        calls_, [](const Call& each) { return each.is_live() && !each.is_founder() && each.why_dropped.empty(); });
    if (has_founders_ || spare == calls_.end()) return give_up({.text = text});
    output_.say(fmt::format("{}; {} takes its place", text, spare->machine.name));
    std::swap(call.index, spare->index);
    commission();
  }

  void tick() {
    ticker_.set(kTick, [this] { tick(); });
    send_to_all(Heartbeat{});
    for (Rank number = 0; number < std::ssize(calls_); ++number)
      make_out_receipt(number);  // for lines that have no end yet
    if (output_.error() == EPIPE) give_up({.exit_status = 128 + SIGPIPE, .text = "nothing reads the output"});
    if (interruption_) since_interruption_ += kTick;
    // While a slow reader holds the output up, no machine can be heard.
    const bool is_listening = output_.bytes_queued() - output_.bytes_written() < kMiB || interruption_;
    for (Call& call : calls_) {
      call.since_bulletin += kTick;
      if (is_listening) call.silence += kTick;
      const Duration patience = is_ending() ? kSilenceAtEnd
                                : call.stage == kCalling
                                    ? plan_.settings.startup_timeout
                                    : plan_.settings.startup_timeout + plan_.settings.rejoin_timeout;
      if ((call.stage == kCalling ? call.since_bulletin : call.silence) >= patience)
        drop(call, fmt::format("it has not answered for {:g}s", in_seconds(patience)));
    }
    if (server_) server_->publish(freshest_metrics());
  }

  // Those of the first machine that still reports, and if possible one that has ranks.
  inspect::Metrics freshest_metrics() const {
    std::optional<inspect::Metrics> found;
    for (const Call& call : calls_) {
      if (!call.is_live() || call.stage != kMember || call.since_bulletin > kFreshMetrics) continue;
      const auto metrics = std::bit_cast<inspect::Metrics>(call.running.metrics);
      if (!std::isnan(metrics.step)) return metrics;
      if (!found) found = metrics;
    }
    return found.value_or(inspect::Metrics());
  }

  bool is_ending() const { return outcome_ || interruption_ || has_hung_up_; }

  static void drop(Call& call, const std::string& why) {
    if (!call.is_live()) return;
    if (call.why_dropped.empty()) call.why_dropped = why;
    kill(-call.pid, SIGKILL);
  }

  void give_up(const Finished& outcome) {
    if (!outcome_) outcome_ = outcome;
    hang_up();
  }

  // Those that have started a launcher are waited for, so that it has gone when this command has.
  void hang_up() {
    has_hung_up_ = true;
    for (Call& call : calls_) call.stage == kCalling ? drop(call, "it is not needed") : call.orders.close();
  }

  // Every launcher got the signal, so the record would name any one of them.
  int conclude() {
    // A launcher's own 0, as after a drain, says nothing of the job.
    Finished outcome = outcome_.value_or(interruption_.value_or(last_failure_));
    if (outcome.exit_status != 0 && interruption_ && interruption_->exit_status != 0) outcome = *interruption_;
    if (outcome.exit_status == 0 && !flush_output()) outcome = {.text = "some output was lost: nothing was reading it"};
    if (outcome.exit_status == 0 && !output_.loss().empty()) outcome = {.text = output_.loss()};
    if (outcome.exit_status != 0) output_.say(outcome.text);
    flush_output();
    return outcome.exit_status;
  }

  bool flush_output() {
    const Duration limit = since_interruption_ + kTimeForLastOutput;
    while (!output_.flushed() && since_interruption_ <= limit) loop_.run_once(now() + 1ms);
    return output_.flushed();
  }

  Plan& plan_;
  rlimit limit_{};
  Loop loop_;
  // To the Output, each call is a rank.
  const LaunchHooks hooks_{.on_line = [this](Rank number, Stream stream, std::string_view line) {
    if (stream == Stream::kOut) printers_.insert(number);
    return on_line(calls_.at(number), stream, line);
  }};
  Output output_{loop_, hooks_, JobOptions()};
  Signals signals_{loop_, [this](int signal) { on_signal(signal); }};
  std::optional<metrics::Server> server_;
  std::deque<Call> calls_;
  Timer ticker_{loop_};
  Timer input_check_{loop_};
  uint64_t input_sent_ = 0;
  uint64_t file_left_ = size_of_kept_input(plan_.options);
  std::set<std::string> said_;
  std::set<Rank> printers_;  // the calls that have brought lines in this pass of the loop
  std::set<Rank> securing_;  // those whose launchers wait for that
  uint64_t queued_before_pass_ = 0;
  std::deque<DueReceipt> receipts_;
  Timer receipt_check_{loop_};

  bool has_founders_ = false;  // and they have their commissions
  bool has_begun_ = false;     // some launcher is a member
  bool has_hung_up_ = false;
  std::optional<Finished> outcome_;
  std::optional<Finished> interruption_;
  Duration since_interruption_{};
  Finished last_failure_{.text = "every machine was lost before the job had ended"};
};

}  // namespace

int run_front(const Request& request, const JobOptions& options) {
  fill_standard_descriptors();
  Plan plan(request, options);
  Signals::hold_back();
  return Front(plan).run();
}

}  // namespace halyard::launcher::hostfile
