// The ways to find a job, among which Bootstrap::open chooses.
#pragma once

#include <memory>

#include "bootstrap/bootstrap.h"

namespace halyard {

// `control` is the descriptor that `halyard run` passed down.
std::unique_ptr<Bootstrap> open_launched(const Settings& settings, int control);
// The launcher sees only its own children exit. For a process inside a wrapper it needs a pidfd.
Fd pidfd_if_wrapped(const Fd& control);

// All that is needed from any other launcher.
class Allgather {
 public:
  virtual ~Allgather() = default;

  virtual Rank rank() const = 0;
  virtual Rank size() const = 0;
  // Which of the launcher's programs this is, as in `mpirun a : b`.
  virtual uint32_t application(Time /*deadline*/) { return 0; }
  // `all` has room for every rank's `mine`, in order.
  virtual void gather(ByteView mine, ByteSpan all, Time deadline) = 0;
  // Collective, after a job's last gather.
  virtual void end_gathers(Time /*deadline*/) {}
  virtual void abort(int /*exit_status*/) {}
};

std::unique_ptr<Bootstrap> open_gathered(const Settings& settings, std::shared_ptr<Allgather> allgather);

// A launcher lets a process finalize its session once, and an MPI library here may need it after Halyard has finalized.
// So each of these is one session that lasts until the process exits. But see Pmix::end_gathers.
std::shared_ptr<Allgather> pmi_session(Time deadline);
std::shared_ptr<Allgather> pmix_session();

// For a process whose session with the launcher is another library's. The socket is empty if there is none.
Fd copy_pmi_socket();
void abort_through_pmi(const Fd& socket, int exit_status);
// For a job that was made of a communicator. Each returns nothing unless `halyard run` has started its MPI.
Fd report_to_own_launcher(const Report& report, const Fd* attachment = nullptr);
bool abort_through_own_launcher(int exit_status);

// Waits for poll's `events` on a launcher's socket. False if the deadline came first.
bool await_socket(int socket, short events, Time deadline);
// The same for an answer that may depend on other ranks' starting. See base/start_up.h.
bool await_answer_in_start_up(int socket, Time deadline);

// The value of a variable that a launcher must have set.
int launcher_variable(const char* name);

[[noreturn]] void fail_overdue();

}  // namespace halyard
