#include "path/path.h"

#include <sys/ioctl.h>

#include "base/sanitizer.h"
#include "path/sockets.h"
#include "path/tcp_info.h"
#include "path/tcp_tuning.h"
#include "path/thresholds.h"

namespace halyard {
namespace {

iovec part(ByteView bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

}  // namespace

Path::Path(Fd socket, bool tcp, const Settings& settings, uint64_t salt, const StagingBuffer& staging)
    : socket_(std::move(socket)), staging_(&staging), tcp_(tcp), short_rto_(settings.short_rto) {
  if (settings.impairment.any()) impairer_ = std::make_unique<Impairer>(settings.impairment, salt);
  if (!tcp_) set_option(socket_, SOL_SOCKET, SO_SNDBUF, kLocalSendBufferBytes);
}

void Path::hang_up() const { shutdown(socket_.get(), SHUT_RDWR); }

void Path::send(ByteView head, ByteView body, bool borrowed) {
  if (broken_) return;
  if (!impairer_) return write(head, body, borrowed);
  const Time present = now();
  if (impairer_->take(head, body, present, [&] { write(head, body, borrowed); })) return on_timer(present);
  abort_on_close(socket_);
  broken_ = true;
}

void Path::on_timer(Time now) {
  while (const auto frame = impairer_ ? impairer_->release(now) : std::nullopt) write({}, *frame, false);
}

void Path::write(ByteView head, ByteView body, bool borrowed) {
  if (!borrowed_.empty()) flush();
  if (!blocked_ && (body.size() > kMaxBatchedPayloadBytes || pending_.size() >= kFullBatchBytes)) {
    if (!borrowed || body.size() <= kMaxBatchedPayloadBytes || staging_->holds(body)) return push(head, body);
    borrowed_ = std::exchange(body, {});
  }
  broken_ |= pending_.size() - sent_ > kMaxBacklogBytes;
  if (broken_) return;
  pending_.insert(pending_.end(), head.begin(), head.end());
  pending_.insert(pending_.end(), body.begin(), body.end());
}

void Path::flush() {
  if (draining_) stop_draining();
  if (sent_ < pending_.size()) push({}, std::exchange(borrowed_, {}));
}

Path::Unsent Path::unsent() const { return {part(ByteView(pending_).subspan(sent_)), part(borrowed_)}; }

void Path::on_sent(ssize_t result) {
  broken_ |= result < 0 && result != -EAGAIN && result != -EINTR;
  keep_rest(std::max<ssize_t>(result, 0), {}, std::exchange(borrowed_, {}));
}

// Writes the pending bytes and then this frame, and buffers whatever the socket does not take.
void Path::push(ByteView head, ByteView body) {
  const bool in_place = staging_->holds(body);
  std::array parts{part(ByteView(pending_).subspan(sent_)), part(head), part(in_place ? ByteView() : body)};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  sanitizer::release_to_other_processes();
  const ssize_t result = head.empty() && body.empty()
                             ? ::send(socket_.get(), parts[0].iov_base, parts[0].iov_len, MSG_NOSIGNAL)
                             : sendmsg(socket_.get(), &message, MSG_NOSIGNAL | (in_place ? MSG_MORE : 0));
  broken_ |= result < 0 && !would_block();

  size_t taken = std::max<ssize_t>(result, 0);
  if (in_place && taken == parts[0].iov_len + head.size()) taken += staging_->send(socket_, body);
  keep_rest(taken, head, body);
}

void Path::keep_rest(size_t taken, ByteView head, ByteView body) {
  const auto take_from = [&](size_t size) {
    return std::min(size, std::exchange(taken, taken - std::min(size, taken)));
  };
  sent_ += take_from(pending_.size() - sent_);
  if (sent_ >= pending_.size() / 2) pending_.erase(pending_.begin(), pending_.begin() + std::exchange(sent_, 0));
  if (pending_.empty() && pending_.capacity() > kMaxIdleBufferBytes) pending_.shrink_to_fit();
  for (const ByteView bytes : {head, body})
    pending_.insert(pending_.end(), bytes.begin() + take_from(bytes.size()), bytes.end());
  blocked_ = !pending_.empty();
  if (throttled_) block_until_drained();
}

// If this machine's own transmit queue has dropped a burst, TCP offers the whole burst again at every write, however
// small. So a throttled path writes nothing more until the socket has sent what it holds.
void Path::block_until_drained() {
  if (draining_ || !borrowed_.empty() || TcpInfo(socket_).tcpi_notsent_bytes == 0) return;
  set_writable_only_when_drained(socket_, true);
  draining_ = blocked_ = true;
}

void Path::stop_draining() {
  set_writable_only_when_drained(socket_, false);
  draining_ = blocked_ = false;
}

size_t Path::receive(ByteSpan first, ByteSpan second) {
  const ByteSpan seen = std::exchange(peeked_, {});
  std::array parts{part(seen), part(first), part(second)};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const bool plain = seen.empty() && second.empty();
  sanitizer::acquire_from_other_processes();  // for what is read straight into place
  const size_t count =
      check_read(plain ? recv(socket_.get(), first.data(), first.size(), 0) : recvmsg(socket_.get(), &message, 0));
  sanitizer::acquire_from_other_processes();
  broken_ |= count < seen.size();
  return count - std::min(count, seen.size());
}

size_t Path::peek(ByteSpan header) {
  peeked_ = header.first(check_read(recv(socket_.get(), header.data(), header.size(), MSG_PEEK)));
  return peeked_.size();
}

size_t Path::check_read(ssize_t result) {
  broken_ |= result == 0 || (result < 0 && !would_block());
  return std::max<ssize_t>(result, 0);
}

size_t Path::readable() const {
  int count = 0;
  ioctl(socket_.get(), FIONREAD, &count);
  return count - std::min<size_t>(count, peeked_.size());
}

Duration Path::host_silence() const {
  return std::chrono::milliseconds(tcp_ ? TcpInfo(socket_).tcpi_last_ack_recv : 0);
}

void Path::tune_for_loss() {
  if (!tcp_ || std::exchange(tuned_for_loss_, true)) return;
  if (short_rto_) shorten_retransmit_timeout(socket_);
  tolerate_loss(socket_, !throttled_);
}

void Path::throttle(bool on) {
  if (!tcp_ || std::exchange(throttled_, on) == on) return;
  if (tuned_for_loss_) tolerate_loss(socket_, !on);
  if (on) block_until_drained();
  if (!on && draining_) stop_draining();
}

bool Path::overflowing() const { return tcp_ && TcpInfo(socket_).overflowing(); }

bool Path::timing_out() const { return tcp_ && TcpInfo(socket_).timing_out(); }

Duration Path::waiting_for_ack() const {
  if (!tcp_) return {};
  const TcpInfo info(socket_);
  return info.tcpi_unacked == 0 ? 0ms : info.tcpi_last_data_sent * 1ms;
}

Path::Delivery Path::delivery() const {
  if (!tcp_) return {};
  const TcpInfo info(socket_);
  const uint64_t sent = info.tcpi_bytes_sent - info.tcpi_bytes_retrans;
  return {info.tcpi_bytes_acked, sent - std::min<uint64_t>(sent, info.tcpi_bytes_acked), info.tcpi_rtt * 1us};
}

PathStats Path::stats() const {
  const Duration added_delay = impairer_ ? 2 * impairer_->delay() : Duration::zero();
  if (!tcp_) return {.delivered = pending_.empty(), .min_round_trip = added_delay};
  const TcpInfo info(socket_);
  return {.delivered = pending_.empty() && info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0,
          .in_flight = info.tcpi_unacked != 0,
          .retransmitting = info.tcpi_lost != 0,
          .stranded = info.stranded(),
          .bytes_acked = info.tcpi_bytes_acked,
          .packets = info.tcpi_data_segs_out,
          .retransmissions = info.tcpi_total_retrans,
          .duplicates = info.tcpi_dsack_dups,
          .reorderings = info.tcpi_reord_seen,
          .min_round_trip = info.min_round_trip() + added_delay,
          .packet_bytes = info.packet_bytes()};
}

}  // namespace halyard
