#include "launcher/mesh/acceptor.h"

#include <sys/socket.h>

#include <atomic>
#include <cerrno>

#include "launcher/core/descriptors.h"

namespace halyard::launcher::mesh {
namespace {

// Time is counted in ticks and not by the clock, so that a launcher that was stopped blames nobody.
constexpr Duration kStrangersTick = 1s;
constexpr int kTicksToProve = 10;
constexpr size_t kMostStrangers = 16'384;  // every launcher of a large job may call at once
std::atomic<size_t> living_acceptors = 0;  // they share the process's descriptors

}  // namespace

Acceptor::Acceptor(Loop& loop, const Fd& listener, const Secret& secret, size_t needed_descriptors, Handlers handlers)
    : loop_(loop),
      listener_(listener),
      secret_(secret),
      descriptors_for_strangers_((descriptor_limit() - std::min(needed_descriptors, descriptor_limit())) / 2),
      handlers_(std::move(handlers)),
      listening_(loop, listener.get(), [this] { accept_some(); }) {
  ++living_acceptors;
}

Acceptor::~Acceptor() { --living_acceptors; }

size_t Acceptor::most_strangers() const {
  return std::clamp<size_t>(descriptors_for_strangers_ / living_acceptors, kLeastStrangers, kMostStrangers);
}

// It accepts fewer than the queue of strangers holds, so that each gets one pass of the loop before it can be evicted.
void Acceptor::accept_some() {
  if (!ticker_.pending()) ticker_.set(kStrangersTick, [this] { tick(); });
  for (size_t count = 0; count < std::min<size_t>(64, most_strangers() / 4); ++count) {
    Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno != EAGAIN && errno != ECONNABORTED && !evict_stranger()) listening_.await(0);  // until the next tick
      return;
    }
    while (mute_.size() + unproven_.size() >= most_strangers()) evict_stranger();
    auto connection =
        std::make_unique<Connection>(loop_, std::move(socket), Handshake(secret_), std::cref(handlers_.is_for_us));
    const uint64_t id = next_id_++;
    connection->on_ready([this, id] { serve(id); });
    mute_[id].connection = std::move(connection);
  }
}

// It evicts from the longer queue, so that a flood of one kind does not push out a launcher that is passing through the
// other.
bool Acceptor::evict_stranger() {
  Queue& longer = mute_.size() > unproven_.size() ? mute_ : unproven_;
  if (longer.empty()) return false;
  longer.erase(longer.begin());
  return true;
}

void Acceptor::serve(uint64_t id) {
  Queue::node_type stranger = (mute_.contains(id) ? mute_ : unproven_).extract(id);
  std::unique_ptr<Connection>& connection = stranger.mapped().connection;
  connection->pump();
  if (connection->closed()) {
    if (handlers_.on_failed) handlers_.on_failed(*connection);
  } else if (connection->proven()) {
    handlers_.on_proven(std::move(connection));
  } else {
    Queue& queue = connection->state() == Handshake::State::kWantsHello ? mute_ : unproven_;
    queue.insert(std::move(stranger));
  }
}

void Acceptor::tick() {
  for (Queue* queue : {&mute_, &unproven_}) {
    for (auto& [id, stranger] : *queue) ++stranger.ticks;
    std::erase_if(*queue, [](const auto& each) { return each.second.ticks > kTicksToProve; });
  }
  listening_.await(EPOLLIN);
  if (!mute_.empty() || !unproven_.empty()) ticker_.set(kStrangersTick, [this] { tick(); });
}

}  // namespace halyard::launcher::mesh
