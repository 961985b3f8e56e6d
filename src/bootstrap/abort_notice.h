// How a rank tells other hosts' launchers of an abort, if its own is slow to. It sends only a handshake's opening, to
// their status ports, and so need not wait for them to run. A replay could only end the same job in the same way.
#pragma once

#include <span>

#include "base/endpoint.h"
#include "base/time.h"
#include "path/handshake.h"

namespace halyard {

// Only the low byte of an abort's status reaches the shell, and a failure must not look like success there.
inline int visible_status(int exit_status) {
  return exit_status != 0 && exit_status % 256 == 0 ? 1 : exit_status & 255;
}

struct AbortNotice {
  JobId job = 0;
  Identity caller;
  int exit_status = 0;

  // The status takes the place of the callee, which may be any launcher of the job.
  static AbortNotice from(const Hello& hello) { return {hello.job, hello.from, hello.to.rank}; }
  Hello to_hello() const { return {.purpose = Purpose::kAbort, .job = job, .from = caller, .to = {exit_status, 0}}; }
};

// To the launchers of the next few hosts in the table. Any of them may miss it.
void send_abort_notice(const AbortNotice& notice, const Secret& secret, std::span<const Endpoint> endpoints,
                       Time deadline);

}  // namespace halyard
