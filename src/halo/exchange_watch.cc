#include "halo/exchange_watch.h"

#include <atomic>
#include <mutex>

namespace halyard {
namespace {

std::mutex watches_mutex;
std::atomic<ExchangeWatch*> first_watch{nullptr};  // it changes only under the mutex

}  // namespace

ExchangeWatch::ExchangeWatch(Observer observer) : observer_(std::move(observer)) {
  const std::lock_guard lock(watches_mutex);
  next_ = first_watch.exchange(this);
}

ExchangeWatch::~ExchangeWatch() {
  const std::lock_guard lock(watches_mutex);
  if (first_watch == this) first_watch = next_;
  for (ExchangeWatch* watch = first_watch; watch; watch = watch->next_)
    if (watch->next_ == this) watch->next_ = next_;
}

void ExchangeWatch::report(size_t index, const Field& field) {
  if (!first_watch.load(std::memory_order_relaxed)) return;
  const std::lock_guard lock(watches_mutex);
  for (const ExchangeWatch* watch = first_watch; watch; watch = watch->next_) watch->observer_(index, field);
}

}  // namespace halyard
