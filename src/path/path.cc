#include "path/path.h"

#include <sys/ioctl.h>

#include <tuple>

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

// Connecting to no address resets the connection, even if a child holds the socket too.
void Path::abort() const {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  if (tcp_) std::ignore = connect(socket_.get(), &nowhere, sizeof nowhere);
  hang_up();
}

void Path::send(ByteView head, ByteView body, bool borrowed, bool is_still) {
  if (broken_) return;
  is_still |= borrowed;
  if (!impairer_) return put(head, body, borrowed, is_still);
  const Time present = now();
  if (impairer_->take(head, body, present, [&] { put(head, body, borrowed, is_still); })) return on_timer(present);
  abort_on_close(socket_);
  broken_ = true;
}

void Path::on_timer(Time now) {
  while (const auto frame = impairer_ ? impairer_->release(now) : std::nullopt) put({}, *frame, false, false);
}

void Path::put(ByteView head, ByteView body, bool borrowed, bool is_still) {
  if (!borrowed_.empty()) flush();
  if (!sealed_) return write(head, body, borrowed);
  if (sealed_->add_to_batch(head, body)) return;
  if (blocked_) {
    write({}, seal(head, body, is_still), false);
    return sealed_->release();
  }
  borrowed_ = seal(head, body, is_still);
  if (!borrowed) flush();
}

ByteView Path::seal(ByteView head, ByteView body, bool is_still) {
  const ByteSpan records = sealed_->seal(head, body, is_still);
  if (impairer_) impairer_->corrupt(records);
  return records;
}

void Path::seal_batch() {
  if (sealed_ && sealed_->has_batch()) borrowed_ = seal({}, {}, false);
}

void Path::write(ByteView head, ByteView body, bool borrowed) {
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
  seal_batch();
  if (holds_bytes()) push({}, std::exchange(borrowed_, {}));
}

Path::Unsent Path::unsent() {
  seal_batch();
  return {part(ByteView(pending_).subspan(sent_)), part(borrowed_)};
}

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
  const iovec& only = parts[body.empty() ? 0 : 2];
  const ssize_t result = only.iov_len == parts[0].iov_len + head.size() + body.size()
                             ? ::send(socket_.get(), only.iov_base, only.iov_len, MSG_NOSIGNAL)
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
  if (sealed_) sealed_->release();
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

// A record is opened where the kernel has put it, so the copy to its place is the only one.
Path::Reading Path::receive_records(RecordReader::OnContent on_content) {
  RecordReader& reader = sealed_->reader();
  const SealedStream::Buffer buffer = sealed_->take_buffer(kSealedReadBytes);
  const ByteSpan rest = reader.space();
  const size_t count = rest.empty() ? receive(buffer.bytes) : receive(rest, buffer.bytes);
  const size_t of_rest = std::min(count, rest.size());
  if (reader.filled(of_rest, on_content) && reader.take(buffer.bytes.first(count - of_rest), on_content))
    return {.bytes = count, .may_have_more = count - of_rest == buffer.bytes.size()};
  abort_on_close(socket_);
  broken_ = true;
  return {.damaged = true};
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

void Path::keep_holding_acks(Time now) {
  if (now - std::exchange(last_strip_, now) > kTcpAckDelay && tcp_) hold_acks(socket_);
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
  return {.bytes_acked = info.tcpi_bytes_acked,
          .bytes_in_flight = sent - std::min<uint64_t>(sent, info.tcpi_bytes_acked),
          .bytes_unsent = info.tcpi_notsent_bytes + (pending_.size() - sent_),
          .awaits_reader = info.tcpi_unacked == 0 && info.tcpi_snd_wnd < info.tcpi_snd_mss,
          .round_trip = info.tcpi_rtt * 1us,
          .packets_confirmed = info.tcpi_delivered};
}

PathStats Path::stats() const {
  const Duration added_delay = impairer_ ? 2 * impairer_->delay() : Duration::zero();
  if (!tcp_) return {.delivered = !holds_bytes(), .min_round_trip = added_delay};
  const TcpInfo info(socket_);
  return {.delivered = !holds_bytes() && info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0,
          .in_flight = info.tcpi_unacked != 0,
          .retransmitting = info.tcpi_lost != 0,
          .stranded = info.stranded(),
          .unsent = info.tcpi_notsent_bytes != 0,
          .bytes_acked = info.tcpi_bytes_acked,
          .packets = info.tcpi_data_segs_out,
          .retransmissions = info.tcpi_total_retrans,
          .duplicates = info.tcpi_dsack_dups,
          .reorderings = info.tcpi_reord_seen,
          .min_round_trip = info.min_round_trip() + added_delay,
          .packet_bytes = info.packet_bytes()};
}

}  // namespace halyard
