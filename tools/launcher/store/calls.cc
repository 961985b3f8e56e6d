#include "launcher/store/calls.h"

#include "bootstrap/control.h"

namespace halyard::launcher::store {

void Calls::follow(const record::Record& record, size_t most_sockets) {
  const std::lock_guard lock(mutex_);
  most_sockets_ = most_sockets;
  std::erase_if(calls_, [&](const auto& each) {
    const auto world = record.worlds.find(each.second.world);
    return !each.second.socket && (world == record.worlds.end() || world->second.incarnation > each.second.incarnation);
  });
}

uint64_t Calls::add(Fd socket, const Request& request) {
  const std::lock_guard lock(mutex_);
  const StoreRequest::Kind kind = request.asked.kind;
  Call call{request.world, request.incarnation,
            kind == StoreRequest::Kind::kSave || kind == StoreRequest::Kind::kRestore};
  ++last_id_;
  if (sockets_ < most_sockets_ / 2) {
    call.socket = std::move(socket);
    ++sockets_;
  } else {
    // The answer to any other kind says only that the store has it, and the store takes requests in order.
    send_packet(socket, bytes_of(StoreAnswer{.ticket = call.may_take_long ? last_id_ : 0}));
  }
  if (call.socket || call.may_take_long) calls_.emplace(last_id_, std::move(call));
  return last_id_;
}

bool Calls::call_again(Fd socket, const Request& request) {
  const std::lock_guard lock(mutex_);
  const auto found = calls_.find(request.asked.count);
  if (found == calls_.end() || found->second.socket) {
    send_packet(socket, bytes_of(refusal(HALYARD_PEER_FAILED, "the ranks' incarnation has been closed")));
    return false;
  }
  Call& call = found->second;
  if (sockets_ >= (call.has_answer ? most_sockets_ : most_sockets_ / 2)) {
    send_packet(socket, bytes_of(StoreAnswer{.ticket = found->first}));
    return false;
  }
  call.socket = std::move(socket);
  ++sockets_;
  return call.has_answer;
}

std::optional<Fd> Calls::end(uint64_t id) {
  const std::lock_guard lock(mutex_);
  const auto found = calls_.find(id);
  if (found == calls_.end()) return Fd();
  found->second.has_answer = true;
  if (!found->second.socket) return std::nullopt;
  --sockets_;
  return std::move(calls_.extract(found).mapped().socket);
}

bool Calls::holds_up(record::WorldId world, Incarnation incarnation) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(calls_, [&](const auto& each) {
    return each.second.may_take_long && each.second.world == world && each.second.incarnation == incarnation;
  });
}

}  // namespace halyard::launcher::store
