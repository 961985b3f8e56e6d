#include "membership/fence_barrier.h"

#include <bit>

#include "base/assert.h"

namespace halyard {

void FenceBarrier::follow_view() {
  if (digest_ == view_.digest() && !bits_.empty()) return;
  digest_ = view_.digest();
  bits_.assign((view_.size() + 7) / 8, 0);
  arrived_ = 0;
}

void FenceBarrier::arrive(Rank rank) {
  follow_view();
  const uint8_t bit = 1 << rank % 8;
  if (rank >= view_.size() || !view_.living(rank) || (bits_[rank / 8] & bit)) return;
  bits_[rank / 8] |= bit;
  ++arrived_;
  HALYARD_ASSERT(arrived_ <= view_.living_count());
  if (!unfenced_from_.empty()) unfenced_from_[rank] = view_.holder(rank).incarnation + 1;
}

void FenceBarrier::begin_wait() {
  unfenced_from_.assign(view_.size(), 0);
  bits_.clear();  // so that ranks which have already arrived in this view are counted when they are next gossiped
  arrived_ = 0;
}

bool FenceBarrier::wait_is_over() {
  HALYARD_ASSERT(!unfenced_from_.empty());
  for (Rank checked = 0; checked < view_.size(); ++checked, awaited_ = (awaited_ + 1) % view_.size()) {
    const Identity holder = view_.holder(awaited_);
    if (holder.incarnation >= unfenced_from_[awaited_] && !view_.has_stopped(holder)) return false;
  }
  return true;
}

void FenceBarrier::merge(const Datagram& datagram) {
  if (datagram.fenced.empty() || datagram.header.digest != view_.digest()) return;
  follow_view();
  uint32_t index = datagram.header.first_fenced;
  for (const uint8_t byte : datagram.fenced) {
    for (unsigned unseen = byte & ~bits_[index]; unseen != 0; unseen &= unseen - 1)
      arrive(static_cast<Rank>(8 * index + std::countr_zero(unseen)));
    ++index;
  }
}

void FenceBarrier::copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const {
  if (arrived() == 0) return;
  for (std::span<const uint8_t> rest = bits_; !rest.empty();) {
    Datagram& datagram = with_room(datagrams, blank, 1);
    const size_t size = std::min(rest.size(), datagram.room());
    datagram.header.first_fenced = rest.data() - bits_.data();
    datagram.header.fenced_count = arrived_;
    datagram.fenced.assign(rest.data(), rest.data() + size);
    rest = rest.subspan(size);
  }
}

}  // namespace halyard
