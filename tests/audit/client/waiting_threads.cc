#include "waiting_threads.h"

#include <unistd.h>

namespace audit {
namespace {

constexpr std::chrono::seconds kTimeout{5};

}  // namespace

void WaitingThreads::start() {
  for (const Scope scope : {Group, InnerGroup, Ranks}) {
    std::promise<void> ready;
    const std::future<void> standing = ready.get_future();
    reports_.push_back(std::async(std::launch::async, &WaitingThreads::wait_for_release, this, scope,
                                  peek(team_.shared->releases), std::move(ready)));
    standing.wait();
  }
}

WaitingThreads::Report WaitingThreads::wait_for_release(Scope scope, uint64_t releases,
                                                        std::promise<void> ready) const {
  halyard_wait_options options = team_.whole();
  if (scope == InnerGroup) options.group = team_.inner;
  if (scope == Ranks) options.ranks = team_.ranks.data(), options.rank_count = team_.ranks.size();
  const halyard_condition relief{&team_.shared->releases, releases, HALYARD_GT, HALYARD_WORD_U64};
  size_t index = 0;
  const double began = now();
  ready.set_value();
  const halyard_status status =
      scope == Group ? halyard_wait_all(&relief, 1, &options) : halyard_wait_any(&relief, 1, &options, &index);
  Report report;
  if (status != HALYARD_OK) report.member = team_.failed_member(*halyard_last_error());
  if (report.member >= 0) report.background_data = background_digest_of(report.member);
  recorder_.note("waited", R"("began":%.4f,"in_group":%d,"status":%d)", began, scope != Ranks, status);
  return report;
}

void WaitingThreads::release() {
  if (reports_.empty()) return;
  // If this fails the process is out, which ends their waits too.
  halyard_put_signal(team_.side, nullptr, nullptr, 0, &team_.shared->releases, 1, HALYARD_SIGNAL_ADD,
                     team_.ranks[team_.me]);
  for (const Scope scope : {Group, InnerGroup, Ranks})
    expect_back(scope, Promise::Progress, "a wait that was signalled");
  for (std::future<Report>& future : reports_)
    if (const Report report = future.get(); report.member >= 0)
      recorder_.expect(Promise::Fencing, background_digest_of(report.member), report.background_data,
                       "background data, since another thread was told");
  reports_.clear();
}

void WaitingThreads::expect_failed(bool member_failed) {
  if (reports_.empty()) return;
  for (const Scope scope : {Group, InnerGroup, Ranks})
    if (scope != Ranks || member_failed) expect_back(scope, Promise::Answer, "a wait that slept through a failure");
  release();
}

void WaitingThreads::expect_back(Scope scope, Promise promise, const char* what) {
  // Two waits, because a pause of this process may use up one.
  const auto back = [&] { return reports_[scope].wait_for(kTimeout) == std::future_status::ready; };
  if (back() || back()) return;
  recorder_.expect(promise, scope, Count, what);
  _exit(1);
}

uint64_t WaitingThreads::background_digest_of(int member) const {
  const PeerArea& area = team_.areas[member];
  return mix(peek(area.background_signal), digest(area.background_data));
}

}  // namespace audit
