// How `halyard drain` and `halyard resize` talk to a launcher on its own machine. The launcher keeps a file in memory
// and a pipe, and the command opens both through /proc. So only the same user or root can do it, from any network
// namespace, and it needs neither a port nor the secret. The command reads in the file who holds an index, writes a
// request to the pipe, and watches what the record says of it. A resizing is written as a DrainRequest with no host, a
// length, and a ResizeRequest of that length, all at once.
#pragma once

#include <atomic>

#include "launcher/core/pipes.h"
#include "launcher/host/host.h"
#include "launcher/record/report.h"

namespace halyard::launcher {

// In the order in which they follow each other.
enum class DrainState : uint32_t { kAsked, kAccepted, kHandingOver, kRefused, kDone };

// The start of the file. The holder of each index follows it, and then the answers.
struct MailboxHeader {
  static constexpr const char* kFileName = "halyard-mailbox-3";
  static constexpr Token kPastLastHost = 1;  // stands as the holder of the first index that the job does not have
  // Each command has its own, since an index changes hands while its former holder is still needed.
  struct Answer {
    std::atomic<uint64_t> request;  // DrainRequest::id; the place is used again, so read this after the rest
    std::atomic<DrainState> state;
    std::array<char, 244> refusal;  // it is written before the state
  };

  std::atomic<JobId> job;  // zero until the launcher is a member, and until the rest is filled in
  std::atomic<record::Version> version;
  uint64_t secret_digest;
  HostIndex hosts;
  int32_t pipe;  // the launcher's descriptor for the end that is written to

  std::atomic<Token>& holder(HostIndex host) { return reinterpret_cast<std::atomic<Token>*>(this + 1)[host]; }
  std::span<Answer> answers(HostIndex indices) {
    return {reinterpret_cast<Answer*>(&holder(indices)), answers_for(indices)};
  }
  static constexpr size_t answers_for(HostIndex indices) { return size_t{indices} + 1024; }
  static constexpr size_t size_for(HostIndex indices) {
    return sizeof(MailboxHeader) + indices * sizeof(Token) + answers_for(indices) * sizeof(Answer);
  }
};

class DrainMailbox {
 public:
  explicit DrainMailbox(const Host& host);

  // Shows the command what the record says. Adds the requests that it has yet to answer to `report`.
  void update(const Record& record, record::HostReport& report);

 private:
  MailboxHeader& header() { return *reinterpret_cast<MailboxHeader*>(mapping_.data()); }
  void read_request();
  MailboxHeader::Answer& answer_at(size_t place) { return header().answers(indices_)[place]; }
  size_t take_place(uint64_t request);

  Fd file_;
  Mapping mapping_;
  Pipe pipe_{O_NONBLOCK};
  HostIndex indices_;
  size_t shown_ = 0;  // the holders that have ever been filled in
  FdWatch watch_;
  size_t places_used_ = 0;
  std::map<size_t, record::DrainRequest> requests_;  // those that are open, by the place of the answer
  std::map<size_t, record::ResizeRequest> resizes_;  // likewise
};

}  // namespace halyard::launcher
