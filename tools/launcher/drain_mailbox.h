// How `halyard drain` talks to a launcher on its own machine. The launcher keeps a file in memory and a pipe, and the
// command opens both through /proc. So only the same user or root can do it, from any network namespace, and it needs
// neither a port nor the secret. The command reads in the file who holds an index, writes a request to the pipe, and
// watches what the record says of it.
#pragma once

#include <atomic>

#include "launcher/core/pipes.h"
#include "launcher/host.h"
#include "launcher/record/report.h"

namespace halyard::launcher {

// In the order in which they follow each other.
enum class DrainState : uint32_t { kAsked, kAccepted, kHandingOver, kRefused, kDrained };

struct MailboxRequest {
  record::DrainRequest request;
  uint64_t index = 0;
};

// The start of the file. A slot for each index follows it.
struct MailboxHeader {
  static constexpr const char* kFileName = "halyard-mailbox-2";
  struct Slot {
    std::atomic<Token> holder;
    std::atomic<DrainState> state;  // of the latest request
    std::array<char, 244> refusal;  // it is written before the state
  };

  std::atomic<JobId> job;  // zero until the launcher is a member, and until the rest is filled in
  std::atomic<record::Version> version;
  uint64_t secret_digest;
  HostIndex hosts;
  int32_t pipe;  // the launcher's descriptor for the end that is written to

  Slot& slot(HostIndex host) { return reinterpret_cast<Slot*>(this + 1)[host]; }
  static constexpr size_t size_for(HostIndex hosts) { return sizeof(MailboxHeader) + hosts * sizeof(Slot); }
};

class DrainMailbox {
 public:
  explicit DrainMailbox(const Host& host);

  // Shows the command what the record says. Returns the requests that it has yet to answer.
  std::vector<record::DrainRequest> update(const Record& record);

 private:
  MailboxHeader& header() { return *reinterpret_cast<MailboxHeader*>(mapping_.data()); }
  DrainState look_up(const Record& record, const MailboxRequest& asked);

  Fd file_;
  Mapping mapping_;
  Pipe pipe_{O_NONBLOCK};
  HostIndex indices_;
  size_t shown_ = 0;  // the slots that have ever been filled in
  FdWatch watch_;
  std::map<HostIndex, MailboxRequest> requests_;
};

}  // namespace halyard::launcher
