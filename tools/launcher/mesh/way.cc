#include "launcher/mesh/way.h"

#include <cerrno>

#include "path/interfaces.h"
#include "path/sockets.h"
#include "path/tcp_info.h"

namespace halyard::launcher::mesh {
namespace {

constexpr Duration kBusyReview = 100ms;  // while the kernel has bytes that are not acknowledged
constexpr Duration kSlowArrival = 250ms;
constexpr Duration kRedialGap = 250ms;
constexpr Duration kCallLife = 1s;  // by then TCP would only repeat its first packet
// A call that the peer's machine has taken waits for a launcher that is busy, and more calls would make that worse.
constexpr Duration kRedialGapWhenTaken = 2s;
// For such a call, for the oldest call, and for frames on a way that is stuck. Their senders have long repeated them.
constexpr Duration kPatience = 10s;
constexpr Duration kRetiredLife = 30s;  // without progress
constexpr int kTimeoutsWhenStuck = 2;   // in a row, which take at least 0.6 s

constexpr size_t most_queued(Lane lane) { return lane == Lane::kBulk ? 256 * kMiB : 64 * kMiB; }
size_t cost_of(const Bytes& frame) { return frame.size() + 64; }

bool is_acknowledged(const TcpInfo& info) { return info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0; }

// The kernel counts probes when it cannot send at all. A peer whose window is full answers at least every other one.
// An acknowledgement of older data clears its count of timeouts, though what was sent again is still unanswered.
bool goes_unanswered(const TcpInfo& info) {
  return info.tcpi_retransmits > 0 || info.tcpi_retrans > 0 ||
         info.tcpi_probes > (info.tcpi_snd_wnd < info.tcpi_snd_mss ? 1 : 0);
}

// An empty frame says that no more will follow.
void retire(Connection& connection) {
  set_option(connection.socket(), IPPROTO_TCP, TCP_USER_TIMEOUT, kRetiredLife / 1ms);
  connection.send(std::make_shared<Bytes>());
}

}  // namespace

void Way::send(Bytes frame) {
  used_at_ = now();
  if (stuck_) context_.on_held_up(peer_.token, lane_, frame);
  queued_bytes_ += cost_of(frame);
  queue_.push_back({std::move(frame), used_at_});
  while (queued_bytes_ > most_queued(lane_)) dequeue();
  feed();
  if (!reviewer_.pending()) watch();
}

void Way::accept(std::unique_ptr<Connection> connection, bool replaces) {
  Connection& added = *add(std::move(connection))->connection;
  // If both ends have called at once, each keeps to its first, so that no frame overtakes another.
  !current_ || stuck_ || replaces ? adopt(added) : retire(added);
}

void Way::doubt() {
  refused_rounds_ = 0;  // by a firewall
  if (current_ || stuck_) return;
  used_at_ = now();
  if (!reviewer_.pending()) watch();
  get_stuck();
}

// The first round tries only one address, and a launcher that is flooded by strangers may hang up on a call.
// Beyond loopback a firewall refuses just as a machine does.
bool Way::is_gone() const { return refused_rounds_ >= 3 && is_on_loopback(peer_); }

bool Way::is_flushed() const {
  if (stuck_ || !reviewer_.pending()) return true;
  if (!current_) return (refused_rounds_ > 0 && peer_.addresses.size() == 1) || queue_.empty();
  return queue_.empty() && current_->drained() && is_acknowledged(TcpInfo(current_->socket()));
}

Way::Lines::iterator Way::add(std::unique_ptr<Connection> connection) {
  const auto line = lines_.insert(lines_.end(), {std::move(connection)});
  line->connection->on_ready([this, line] { serve(line); });
  return line;
}

void Way::serve(Lines::iterator line) {
  Connection& connection = *line->connection;
  const bool was_proven = connection.proven();
  std::vector<Bytes> frames = connection.pump();
  if (lane_ == Lane::kBulk) note_arrivals(connection, frames);
  if (std::erase(frames, Bytes{}) > 0) line->retired_there = true;
  const bool is_current = &connection == current_;
  // A peer answers a damaged hello as it would a stranger's. Only on loopback is a stranger the likelier.
  const bool was_refused = connection.state() == Handshake::State::kRefused && !is_on_loopback(peer_);
  const bool is_damaged = connection.damaged();
  if (connection.closed() || (line->retired_there && !is_current && connection.drained())) {
    if (!was_proven) note_failed_call(connection.error());
    lines_.erase(line);
    if (is_current) current_ = nullptr;
    if (is_current && !stuck_) queue_.empty() ? reviewer_.cancel() : watch();
  } else if (connection.proven() && !was_proven) {
    adopt(connection);
  } else {
    feed();
  }

  const Context& context = context_;
  const Token from = peer_.token;
  const Lane lane = lane_;
  if (is_damaged) context.on_damage(from);
  if (was_refused) context.on_refusal(from);
  for (Bytes& frame : frames) context.on_frame(from, lane, std::move(frame));
}

// A way that keeps breaking at the same point of a frame gets nowhere.
void Way::note_arrivals(const Connection& connection, const std::vector<Bytes>& frames) {
  for (const Bytes& frame : frames)
    if (SealedMessages::bytes_on_wire(frame.size()) >= most_arrived_) most_arrived_ = 0;
  if (connection.arrived() <= most_arrived_) return;
  if (std::exchange(most_arrived_, connection.arrived()) == 0) arrival_told_at_ = now();
  if (now() - arrival_told_at_ < kSlowArrival || !context_.on_slow_arrival) return;
  arrival_told_at_ = now();
  context_.on_slow_arrival(peer_.token);
}

void Way::note_failed_call(int error) {
  const bool was_refused = error == 0 || error == ECONNREFUSED || error == ECONNRESET;
  if (was_refused && unrefused_calls_ > 0 && --unrefused_calls_ == 0) ++refused_rounds_;
}

void Way::adopt(Connection& connection) {
  refused_rounds_ = 0;
  if (current_) retire(*current_);
  current_ = &connection;
  crawls_from_.reset();
  get_going();
  review_after(kStuckAfter);
}

void Way::get_going() {
  stuck_ = false;
  drop_calls();
  feed();
}

void Way::get_stuck() {
  if (std::exchange(stuck_, true)) return;
  if (const SharedBytes frame = std::move(last_fed_)) context_.on_held_up(peer_.token, lane_, *frame);
  for (const Queued& each : queue_) context_.on_held_up(peer_.token, lane_, each.frame);
}

// The connection is given one frame at a time, so that the rest can still go on a new one.
void Way::feed() {
  while (current_ && !stuck_ && current_->drained() && !queue_.empty()) {
    const SharedBytes frame = std::make_shared<Bytes>(dequeue());
    if (frame->size() <= kLongestCheapCopy) last_fed_ = frame;
    current_->send(frame);
  }
}

Bytes Way::dequeue() {
  Bytes frame = std::move(queue_.front().frame);
  queue_.pop_front();
  queued_bytes_ -= cost_of(frame);
  return frame;
}

void Way::watch() {
  well_at_ = now();
  if (!current_) dial(1);
  review_after(current_ ? kStuckAfter : kRedialGap);
}

void Way::review_after(Duration delay) {
  reviewer_.set(delay, [this] { review(); });
}

void Way::review() {
  if (current_ && review_connection()) return;
  // A launcher that was stopped has given its call no chance.
  if (now() - reviewer_.due() > kStuckAfter) well_at_ = now();
  if (current_ || now() - well_at_ >= kStuckAfter) get_stuck();
  if (now() - well_at_ > kPatience) {
    while (!queue_.empty() && now() - queue_.front().since > kPatience) dequeue();
    if (queue_.empty() && now() - used_at_ > kPatience) return get_going();  // the next frame starts afresh
  }
  redial();
  review_after(kRedialGap);
}

// Returns whether it works. Hearing the peer does not show that, since TCP backs off in each direction by itself.
bool Way::review_connection() {
  const TcpInfo info(current_->socket());
  if (goes_unanswered(info) && info.tcpi_backoff >= kTimeoutsWhenStuck) return false;
  if (crawls(info)) return false;
  if (const Duration silence = now() - current_->heard_at(); !stuck_ && silence < kStuckAfter) {
    review_after(kStuckAfter - silence);
  } else {
    if (goes_unanswered(info) && (stuck_ || info.tcpi_last_ack_recv * 1ms >= kStuckAfter)) return false;
    const bool is_idle = is_acknowledged(info) && current_->drained() && queue_.empty();
    is_idle ? last_fed_.reset() : review_after(kBusyReview);
    get_going();
  }
  well_at_ = now();
  return true;
}

// If the scale of the window was damaged in TCP's own handshake, the connection carries a few bytes each 200 ms for
// ever. A window that is merely full takes one such morsel, and is then closed.
bool Way::crawls(const TcpInfo& info) {
  constexpr uint32_t kTinyWindow = 2 * kKiB;
  constexpr uint64_t kMostInCrawl = 32;  // windows
  const bool is_held_back = info.tcpi_notsent_bytes > 0 && info.tcpi_snd_wnd > 0 &&
                            info.tcpi_snd_wnd < std::min(info.tcpi_snd_mss, kTinyWindow);
  if (!is_held_back) return crawls_from_.reset(), false;
  if (!crawls_from_) crawls_from_ = info.tcpi_bytes_acked;
  const uint64_t passed = info.tcpi_bytes_acked - *crawls_from_;
  if (passed > kMostInCrawl * info.tcpi_snd_wnd)
    return crawls_from_ = info.tcpi_bytes_acked, false;  // it opened meanwhile
  return passed >= uint64_t{2} * info.tcpi_snd_wnd;
}

void Way::dial(size_t most_addresses) try {
  const AddressList addresses = without_own(peer_.addresses);
  const Hello hello =
      MeshCall{context_.job, context_.self, peer_.token, lane_, current_ != nullptr, context_.sealing}.hello();
  if (std::exchange(unrefused_calls_, std::min(addresses.size(), most_addresses)) > 0) refused_rounds_ = 0;
  for (size_t index = 0; index < unrefused_calls_; ++index)
    if (auto connection = Connection::dial(context_.loop, {addresses[index], peer_.port}, context_.secret, hello))
      add(std::move(connection));
} catch (const Error&) {
  return;  // there may be a descriptor for the next call
}

// Fresh calls find a healed network at once, where TCP would have backed off. The oldest is kept for a slow one.
void Way::redial() {
  bool is_oldest = true;
  bool is_taken = false;
  lines_.remove_if([&](const Line& line) {
    if (line.connection->proven()) return false;
    const Duration age = now() - line.connection->heard_at();
    const TcpInfo info(line.connection->socket());
    const bool was_taken = info.established() && !goes_unanswered(info);
    is_taken |= was_taken && age < kRedialGapWhenTaken;
    return age > (std::exchange(is_oldest, false) || was_taken ? kPatience : kCallLife);
  });
  if (!is_taken) dial(SIZE_MAX);
}

void Way::drop_calls() {
  lines_.remove_if([](const Line& line) { return !line.connection->proven(); });
}

}  // namespace halyard::launcher::mesh
