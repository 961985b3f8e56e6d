#include "checkpoint/session/store_call.h"

#include <poll.h>
#include <sys/socket.h>

#include "bootstrap/sources.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// Throws the session's failure, if one becomes known in that time.
void await_failure(const Session& session, Duration patience) {
  for (const Time end = now() + patience; now() < end; std::this_thread::sleep_for(kPromptCheckPeriod)) session.check();
}

}  // namespace

Fd socket_with(ByteView packet, const Fd* attachment, Fd& other_end) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) fail_errno("make a pair of sockets");
  other_end = Fd(ends[0]);
  Fd socket(ends[1]);
  // The kernel counts the descriptors that all of a user's processes have in transit against the limit of each.
  constexpr Duration kLongestShortage = 60s;
  for (const Time deadline = now() + kLongestShortage; !send_packet(other_end, packet, attachment);) {
    if (errno != ETOOMANYREFS || now() >= deadline) fail_errno("reach this host's store of checkpoints");
    std::this_thread::sleep_for(kFailureCheckPeriod);
  }
  return socket;
}

StoreCall::StoreCall(const Session& session, StoreRequest request, const Fd* part) : session_(session) {
  request.member = session.group().members().self();
  request.members = session.group().members().size();
  const StoredIdentity& stored = session.stored();
  request.object = stored.object;
  request.former_objects = stored.former_objects;
  request.is_same_work = stored.is_same_work;
  request.outer_object = stored.outer_object;
  request.outer_step = stored.outer_step;
  request.name = stored.name;
  request.command = stored.command;
  send(request, part);
}

void StoreCall::send(const StoreRequest& request, const Fd* part) {
  const Fd theirs = socket_with(bytes_of(request), part, socket_);
  session_.agent().bootstrap().report({.kind = Report::Kind::kStoreRequest}, theirs);
}

void check_wait_for_launcher(const Session& session) {
  session.check();
  if (session.launch().page->cut_off != 0)
    fail(HALYARD_PEER_FAILED, "this host is cut off from most of the job's hosts, so it cannot save or restore");
}

void StoreCall::check(Time deadline) const {
  check_wait_for_launcher(session_);
  if (now() >= deadline) fail(HALYARD_TIMED_OUT, "this host's store of checkpoints does not answer");
}

StoreAnswer StoreCall::receive(Time deadline) {
  while (!await_socket(socket_.get(), POLLIN, now() + kFailureCheckPeriod)) check(deadline);
  StoreAnswer answer;
  if (!receive_packet(socket_, writable_bytes_of(answer), part_)) {
    // A dying launcher closes this socket before the one that ends the rank. Its death is no error of the rank's own.
    await_failure(session_, kLauncherDeathTimeout);
    fail(HALYARD_NO_RESOURCES,
         "this host's store of checkpoints gave no answer; its launcher has gone, or has no descriptor free");
  }
  answer.reason.back() = 0;
  return answer;
}

StoreAnswer StoreCall::await(Time deadline) {
  constexpr Duration kLongestPause = 1s;  // thousands of ranks may be asking
  const Time began = now();
  StoreAnswer answer = receive(deadline);
  for (; answer.ticket != 0; answer = receive(deadline)) {
    const Time due = now() + std::clamp<Duration>((now() - began) / 2, kPromptCheckPeriod, kLongestPause);
    for (; now() < due; check(deadline)) std::this_thread::sleep_for(std::min(due - now(), kFailureCheckPeriod));
    send({.kind = StoreRequest::Kind::kCollect, .object = session_.stored().object, .count = answer.ticket}, nullptr);
  }
  if (answer.status != HALYARD_PEER_FAILED) return answer;
  // The store may know of the closing a moment before the launcher has told this process, and has named the culprit.
  await_failure(session_, kStoreReceiptTimeout);
  if (!session_.launch().restarts) return answer;  // this group has lost nobody, and may go on without the store
  throw Error(answer.status, answer.reason.data());
}

}  // namespace halyard::checkpoint
