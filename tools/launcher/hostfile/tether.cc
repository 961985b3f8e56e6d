#include "launcher/hostfile/tether.h"

#include <bit>
#include <csignal>
#include <filesystem>

#include "launcher/core/pipes.h"
#include "launcher/process/exec.h"

namespace halyard::launcher::hostfile {
namespace {

constexpr size_t kLargestCommission = 16 * kMiB;  // more than execve takes

// No more, since the orders that follow are the launcher's.
Bytes read_exactly(size_t count) {
  if (count > kLargestCommission) encoding::fail_malformed();
  Bytes bytes(count);
  for (ByteSpan rest = bytes; !rest.empty();) {
    const ssize_t got = read(STDIN_FILENO, rest.data(), rest.size());
    if (got <= 0) _exit(1);  // the front has no need of this machine after all
    rest = rest.subspan(got);
  }
  return bytes;
}

template <typename Message>
Message read_framed() {
  const auto length = encoding::decode<encoding::Length>(read_exactly(sizeof(encoding::Length)));
  return encoding::decode<Message>(read_exactly(length));
}

Fd receive_file(uint64_t size) {
  Fd file = make_memory_file("halyard-input", size);
  while (size > 0) {
    const Bytes piece = read_exactly(std::min<uint64_t>(size, kMiB));
    if (write(file.get(), piece.data(), piece.size()) != std::ssize(piece)) fail_errno("copy the standard input");
    size -= piece.size();
  }
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_WRITE);
  lseek(file.get(), 0, SEEK_SET);
  return file;
}

Fd replace_standard_input() {
  Pipe pipe;
  if (const uint64_t size = read_framed<InputFile>().size; size > 0) pipe.read = receive_file(size);
  if (dup2(pipe.read.get(), STDIN_FILENO) < 0) fail_errno("replace the standard input");
  return std::move(pipe.write);
}

}  // namespace

void await_orders() {
  fmt::print(stderr, "{}\n", line_of(Ready{HALYARD_VERSION}));
  auto commission = read_framed<Commission>();
  const std::string self = std::filesystem::read_symlink("/proc/self/exe");
  if (chdir(commission.directory.c_str()) != 0) fail_errno("enter the working directory " + commission.directory);
  for (const auto& [name, value] : commission.variables) setenv(name.c_str(), value.c_str(), 1);
  for (const int needed : {SIGHUP, SIGALRM}) signal(needed, SIG_DFL);
  commission.arguments.insert(commission.arguments.begin(), self);
  execv(self.c_str(), pointers_to(commission.arguments).data());
  fail_errno("start " + self);
}

Tether::Tether(Loop& loop, Output& output, const Settings& settings)
    : output_(output),
      settings_(settings),
      orders_(Fd::checked(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "keep the standard input")),
      input_(loop, replace_standard_input()),
      silence_(loop) {
  output_.confirm_results(0, 0, 0);
  watch_.emplace(loop, orders_.get(), [this] { read_orders(); });
  await_heartbeat();
}

void Tether::report(const inspect::Metrics* metrics) {
  const bool has_joined = !std::exchange(running_.is_member, metrics != nullptr) && running_.is_member;
  if (metrics) running_.metrics = std::bit_cast<decltype(running_.metrics)>(*metrics);
  if (has_joined || output_.bytes_written() >= end_of_bulletin_) repeat();
}

void Tether::update() {
  if (input_.taken() - running_.input_taken >= kInputWindow / 2 ||
      output_.results_to_secure() != running_.output_to_secure)
    repeat();
}

void Tether::repeat() {
  if (has_finished_) return;
  running_.input_taken = input_.taken();
  running_.output_to_secure = output_.results_to_secure();
  output_.write_line(line_of(running_));
  end_of_bulletin_ = output_.bytes_queued();
}

void Tether::finish(const Finished& finished) {
  has_finished_ = true;
  output_.write_line(line_of(finished));
}

void Tether::read_orders() {
  char buffer[64 * kKiB];
  const ssize_t count = read(orders_.get(), buffer, sizeof buffer);
  if (count < 0 && errno == EAGAIN) return;
  if (count <= 0) return hang_up();
  await_heartbeat();
  ByteView rest = std::as_bytes(std::span(unfinished_.append(buffer, count)));
  while (rest.size() >= sizeof(encoding::Length)) {
    ByteView body = rest;
    const auto length = encoding::taken<encoding::Length>(body);
    if (length > body.size()) break;
    obey(encoding::decode<Order>(body.first(length)));
    rest = body.subspan(length);
  }
  unfinished_.erase(0, unfinished_.size() - rest.size());
}

void Tether::obey(const Order& order) {
  if (const auto* passed = std::get_if<PassedSignal>(&order)) raise(passed->number);
  if (const auto* receipt = std::get_if<OutputReceipt>(&order))
    output_.confirm_results(receipt->bytes, receipt->secured, receipt->error);
  if (const auto* piece = std::get_if<InputPiece>(&order))
    piece->bytes.empty() ? input_.close() : input_.send(piece->bytes);
}

// A front whose machine has died closes nothing. A cut looks the same, and a host may come back from that.
void Tether::await_heartbeat() {
  silence_.set(std::max<Duration>(settings_.rejoin_timeout, kAfterHangUp), [this] { hang_up(); });
}

// Perhaps only this connection has broken. SIGHUP lets the job go on if it can do without this host.
void Tether::hang_up() {
  watch_.reset();
  silence_.cancel();
  raise(SIGHUP);
  alarm(kAfterHangUp.count());
}

}  // namespace halyard::launcher::hostfile
