// A client of PMI-1, which MPICH's mpiexec and Slurm's --mpi=pmi2 serve on an inherited socket.
#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <sodium.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/handles.h"
#include "bootstrap/pmi_line.h"
#include "bootstrap/sources.h"

namespace halyard {
namespace {

std::string to_hex(ByteView bytes) {
  std::string text(2 * bytes.size(), 0);
  sodium_bin2hex(text.data(), text.size() + 1, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  return text;
}

bool from_hex(std::string_view text, ByteSpan bytes) {
  return text.size() == 2 * bytes.size() && sodium_hex2bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(),
                                                           text.data(), text.size(), nullptr, nullptr, nullptr) == 0;
}

class Pmi final : public Allgather {
 public:
  // An MPI library in this process may use the same socket, and close it, so this keeps a copy.
  explicit Pmi(Time deadline)
      : socket_(fcntl(launcher_variable("PMI_FD"), F_DUPFD_CLOEXEC, 0)),
        rank_(launcher_variable("PMI_RANK")),
        size_(launcher_variable("PMI_SIZE")) {
    if (rank_ >= size_) fail(HALYARD_LAUNCH_FAILED, "PMI_RANK is {}, but PMI_SIZE is {}", rank_, size_);
    ask("cmd=init pmi_version=1 pmi_subversion=1", "response_to_init", deadline);
    store_ = ask("cmd=get_my_kvsname", "my_kvsname", deadline).field("kvsname");
  }

  void finalize() {
    if (getpid() != owner_ || !tell("cmd=finalize")) return;
    await_socket(socket_.get(), POLLIN, now() + 1s);
    char answer[64];  // left unread, it would turn our close into a reset
    recv(socket_.get(), answer, sizeof answer, MSG_DONTWAIT);
  }

  Rank rank() const override { return rank_; }
  Rank size() const override { return size_; }
  uint32_t application(Time deadline) override {
    const PmiLine answer = ask("cmd=get_appnum", "appnum", deadline);
    return std::max(std::atoi(std::string(answer.field("appnum")).c_str()), 0);  // -1 stands for none
  }

  void gather(ByteView mine, ByteSpan all, Time deadline) override {
    const std::string place = fmt::format("kvsname={} key=halyard-{}-", store_, round_++);
    ask(fmt::format("cmd=put {}{} value={}", place, rank_, to_hex(mine)), "put_result", deadline);
    ask("cmd=barrier_in", "barrier_out", deadline);
    for (Rank rank = 0; rank < size_; ++rank) {
      const PmiLine answer = ask(fmt::format("cmd=get {}{}", place, rank), "get_result", deadline);
      if (!from_hex(answer.field("value"), all.subspan(rank * mine.size(), mine.size())))
        fail(HALYARD_LAUNCH_FAILED, "rank {} runs another version of Halyard", rank);
    }
  }

  void abort(int exit_status) override { abort_through_pmi(socket_, exit_status); }

 private:
  bool tell(std::string line) {
    line += '\n';
    return send(socket_.get(), line.data(), line.size(), MSG_NOSIGNAL) == std::ssize(line);
  }

  PmiLine ask(const std::string& request, std::string_view expected, Time deadline) {
    if (!tell(request)) fail(HALYARD_LAUNCH_FAILED, "PMI_FD does not lead to a launcher; a wrapper may have closed it");
    PmiLine answer = receive_line(deadline);
    const std::string_view result = answer.field("rc");
    if (answer.field("cmd") != expected || !(result.empty() || result == "0"))
      fail(HALYARD_LAUNCH_FAILED, "the launcher answered '{}' with '{}'", request, answer.text());
    return answer;
  }

  PmiLine receive_line(Time deadline) {
    while (true) {
      if (std::optional<PmiLine> line = PmiLine::take(received_)) return *line;
      if (!await_answer_in_start_up(socket_.get(), deadline)) fail_overdue();
      char buffer[1024];
      const ssize_t count = recv(socket_.get(), buffer, sizeof buffer, MSG_DONTWAIT);
      if (count <= 0) fail(HALYARD_LAUNCH_FAILED, "the launcher closed its connection during start-up");
      received_.append(buffer, count);
    }
  }

  pid_t owner_ = getpid();  // a forked child must not finalize its parent's session
  Fd socket_;
  Rank rank_;
  Rank size_;
  std::string store_;
  std::string received_;
  unsigned round_ = 0;
};

bool has_initialized_mpi() {
  const auto initialized = reinterpret_cast<int (*)(int*)>(dlsym(RTLD_DEFAULT, "MPI_Initialized"));
  int answer = 0;
  return initialized && initialized(&answer) == 0 && answer != 0;
}

Pmi* open_pmi = nullptr;  // never destroyed

// A process has one session, and the launcher closes the socket at the first "finalize". If MPI uses it, MPI ends it,
// which MPICH 5 does in an exit handler. This runs after all of those, for an MPI whose symbols are hidden.
[[gnu::destructor]] void finalize_pmi() {
  if (open_pmi && !has_initialized_mpi()) open_pmi->finalize();
}

}  // namespace

Fd copy_pmi_socket() try {
  return std::getenv("PMI_FD") ? Fd(fcntl(launcher_variable("PMI_FD"), F_DUPFD_CLOEXEC, 0)) : Fd();
} catch (const Error&) {
  return {};
}

void abort_through_pmi(const Fd& socket, int exit_status) {
  const std::string line = fmt::format("cmd=abort exitcode={}\n", exit_status);
  send(socket.get(), line.data(), line.size(), MSG_NOSIGNAL);
}

std::shared_ptr<Allgather> pmi_session(Time deadline) {
  if (!open_pmi) open_pmi = new Pmi(deadline);  // only one thread at a time is in halyard_init
  return {open_pmi, [](Pmi*) {}};
}

}  // namespace halyard
