#include "launcher/process/pmix_server.h"

#include <filesystem>

#include "bootstrap/control.h"
#include "launcher/core/pipes.h"
#include "launcher/process/exec.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

constexpr Duration kPmixEchoPeriod = 1s;

// Children::reap collects it, as it does any child.
void start_pmix_program(const Fd& messages, const Fd& connections) {
  std::error_code unreadable;
  std::string program =
      std::filesystem::read_symlink("/proc/self/exe", unreadable).parent_path().parent_path() / "libexec/halyard-pmix";
  std::string first = std::to_string(messages.get());
  std::string second = std::to_string(connections.get());
  char* const arguments[] = {program.data(), first.data(), second.data(), nullptr};
  std::vector<char*> environment;
  for (char** entry = environ; *entry; ++entry)
    if (!std::string_view(*entry).starts_with("PMIX_")) environment.push_back(*entry);  // an outer launcher's
  environment.push_back(nullptr);
  const Fd nothing = Fd::checked(open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null");
  ExecRequest request{.program = program.c_str(),
                      .arguments = arguments,
                      .environment = environment.data(),
                      .standard = {nothing.get(), nothing.get(), nothing.get()},
                      .inherited = {messages.get(), connections.get()},
                      .first_unwanted = std::max({nothing.get(), messages.get(), connections.get()}) + 1};
  exec_all({&request, 1});
  if (request.error != 0)
    fail(HALYARD_LAUNCH_FAILED, "cannot start {}: {}{}", program, std::generic_category().message(request.error),
         request.error == ENOENT ? "; install PMIx's headers and build Halyard again, or use mpirun" : "");
}

}  // namespace

PmixServer::PmixServer(Loop& loop, Listener& listener, JobId job, std::span<const PmiServer::Run> layout,
                       size_t own_host, Duration patience)
    : loop_(loop),
      listener_(listener),
      world_{.name = fmt::format("{}{:016x}", kOwnPmixPrefix, job), .own_host = static_cast<uint32_t>(own_host)},
      patience_(patience) {
  Rank ranks = 0;
  for (const PmiServer::Run& run : layout) {
    world_.hosts.resize(std::max(world_.hosts.size(), run.host + 1));
    for (Rank count = 0; count < run.ranks; ++count) world_.hosts[run.host].push_back(ranks++);
  }
  try {
    port_.emplace(loop, world_.name, world_.hosts.at(own_host).size(), [this](Fd call) {
      serve([&] {
        is_called_ = true;
        calls_.push_back(std::move(call));
        state_ == State::kUnused ? start() : hand_over_calls();
      });
    });
  } catch (const Error&) {
    return;  // most programs need no port, and Open MPI's MPI_Init fails without one
  }
}

// What PMIx_server_setup_fork would give, had libpmix been started.
std::vector<std::string> PmixServer::variables(Rank rank) const {
  if (!port_) return {};
  std::vector<std::string> all{"PMIX_NAMESPACE=" + world_.name, fmt::format("PMIX_RANK={}", rank),
                               "PMIX_SECURITY_MODE=native", "PMIX_GDS_MODULE=hash"};
  // Without it the PMIx 3 inside Open MPI 4 finds no rank on its own host, and shares no memory.
  all.push_back("PMIX_HOSTNAME=" + pmix::host_name(world_.own_host));
  for (const int version : {21, 3, 4, 41})
    all.push_back(
        fmt::format("PMIX_SERVER_URI{}={}.0;tcp4://127.0.0.1:{}", version, pmix::kServerName, port_->number()));
  return all;
}

// A server that cannot be run, or says that it cannot serve, is a mistake in the installation. Any other end is a loss,
// which matters until every rank has finished with it.
void PmixServer::serve(FunctionRef<void()> step) try {
  if (state_ != State::kFailed) step();
} catch (const Error& error) {
  const bool had_started = std::exchange(state_, State::kFailed) >= State::kStarting;
  watch_.reset();
  messages_ = {};
  connections_ = {};
  calls_.clear();
  if (!had_started)
    return listener_.on_start_failed(world_.hosts[world_.own_host].front(),
                                     fmt::format("its MPI needs a PMIx server: {}", error.what()));
  for (const Rank rank : world_.hosts[world_.own_host])
    if (is_called_ || !uses_.contains(rank) || uses_.at(rank) == PmiServer::Use::kUnfinished)
      return listener_.on_pmix_lost(rank, error.what());
}

void PmixServer::start() {
  SocketPair messages(SOCK_SEQPACKET);
  SocketPair connections(SOCK_SEQPACKET);
  if (!pmix::send(messages.ours, world_)) fail_errno("write to halyard-pmix");
  start_pmix_program(messages.theirs, connections.theirs);
  messages_ = std::move(messages.ours);
  connections_ = std::move(connections.ours);
  watch_.emplace(loop_, messages_.get(), [this] { read_messages(); });
  state_ = State::kStarting;
  if (patience_ != 0s) echo_.set(kPmixEchoPeriod, [this] { serve([this] { ask_for_echo(); }); });
}

// The kernel tells a parent of a stop, but not of a debugger's, nor of a cgroup's freezer.
void PmixServer::ask_for_echo() {
  if (silence_ > patience_) fail(HALYARD_LAUNCH_FAILED, "halyard-pmix has not answered within HALYARD_STARTUP_TIMEOUT");
  if (silence_ != 0s || pmix::send(messages_, pmix::Echo{})) silence_ += kPmixEchoPeriod;
  echo_.set(kPmixEchoPeriod, [this] { serve([this] { ask_for_echo(); }); });
}

void PmixServer::hand_over_calls() {
  for (; state_ == State::kServing && !calls_.empty(); calls_.pop_front())
    if (!send_packet(connections_, bytes_of(std::byte{}), &calls_.front()))
      return retry_.set(1ms, [this] { hand_over_calls(); });
}

void PmixServer::read_messages() {
  serve([&] {
    while (const std::optional<pmix::Message> message = pmix::receive(messages_))
      std::visit([this](const auto& body) { this->on(body); }, *message);
    if (!would_block()) fail(HALYARD_LAUNCH_FAILED, "halyard-pmix has ended");
  });
}

void PmixServer::on(const pmix::Started& started) {
  if (!started.failure.empty() && state_ == State::kStarting) state_ = State::kUnable;
  if (!started.failure.empty()) fail(HALYARD_LAUNCH_FAILED, "{}", started.failure);
  state_ = State::kServing;
  hand_over_calls();
}

void PmixServer::on(const pmix::Fence& fence) {
  fences_.push_back(fence.data);
  if (fences_.size() == 1) listener_.on_fence_full(fences_.front());
}

void PmixServer::on(const pmix::Connected& connected) {
  if (is_unfinished(connected.rank)) listener_.on_mpi_deserted(connected.rank);
  uses_[connected.rank] = PmiServer::Use::kUnfinished;
  yet_to_fence_.insert(connected.rank);
}

void PmixServer::on(const pmix::Finalized& finalized) {
  is_called_ = false;
  has_any_finalized_ = true;
  uses_[finalized.rank] = PmiServer::Use::kFinalized;
  yet_to_fence_.erase(finalized.rank);
}

void PmixServer::release(std::span<const Bytes> data) {
  serve([&] {
    pmix::Fence whole;
    for (const Bytes& part : data) whole.data.insert(whole.data.end(), part.begin(), part.end());
    if (!pmix::send(messages_, std::move(whole))) fail_errno("write to halyard-pmix");
    if (is_beginning_a_program()) {
      ++programs_begun_;
      has_any_finalized_ = false;
    }
    yet_to_fence_.clear();
    fences_.pop_front();
    if (!fences_.empty()) listener_.on_fence_full(fences_.front());
  });
}

PmiServer::Use PmixServer::close(Rank rank) {
  if (state_ == State::kUnused) return PmiServer::Use::kNone;
  read_messages();
  return std::exchange(uses_[rank], PmiServer::Use::kNone);
}

}  // namespace halyard::launcher
