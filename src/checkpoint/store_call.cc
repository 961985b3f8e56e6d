#include "checkpoint/store_call.h"

#include <poll.h>
#include <sys/socket.h>

#include "bootstrap/sources.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {

Fd socket_with(ByteView packet, const Fd* attachment, Fd& other_end) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) fail_errno("make a pair of sockets");
  other_end = Fd(ends[0]);
  Fd socket(ends[1]);
  if (!send_packet(other_end, packet, attachment)) fail_errno("reach this host's store of checkpoints");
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
  const Fd theirs = socket_with(bytes_of(request), part, socket_);
  session.agent().bootstrap().report({.kind = Report::Kind::kStoreRequest}, theirs);
}

StoreAnswer StoreCall::await(Time deadline) {
  while (!await_socket(socket_.get(), POLLIN, now() + kFailureCheckPeriod)) {
    session_.check();
    if (now() >= deadline) fail(HALYARD_TIMED_OUT, "this host's store of checkpoints does not answer");
  }
  StoreAnswer answer;
  if (!receive_packet(socket_, writable_bytes_of(answer), part_))
    fail(HALYARD_NO_RESOURCES,
         "this host's store of checkpoints gave no answer; its launcher has gone, or has no descriptor free");
  answer.reason.back() = 0;
  if (answer.status != HALYARD_PEER_FAILED) return answer;
  // The store may know of the closing a moment before the launcher has told this process, and has named the culprit.
  for (const Time end = now() + kStoreReceiptTimeout; now() < end; std::this_thread::sleep_for(kPromptCheckPeriod))
    session_.check();
  if (!session_.launch().restarts) return answer;  // this group has lost nobody, and may go on without the store
  throw Error(answer.status, answer.reason.data());
}

}  // namespace halyard::checkpoint
