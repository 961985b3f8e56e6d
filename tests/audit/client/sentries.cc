#include "sentries.h"

#include <unistd.h>

namespace audit {
namespace {

constexpr std::chrono::seconds kPatience{5};

}  // namespace

void Sentries::post() {
  for (const Duty duty : {Group, InnerGroup, Ranks}) {
    std::promise<void> ready;
    const std::future<void> standing = ready.get_future();
    reports_.push_back(
        std::async(std::launch::async, &Sentries::stand, this, duty, peek(team_.commons->reliefs), std::move(ready)));
    standing.wait();
  }
}

Sentries::Report Sentries::stand(Duty duty, uint64_t reliefs, std::promise<void> ready) const {
  halyard_wait_options options = team_.whole();
  if (duty == InnerGroup) options.group = team_.inner;
  if (duty == Ranks) options.ranks = team_.ranks.data(), options.rank_count = team_.ranks.size();
  const halyard_condition relief{&team_.commons->reliefs, reliefs, HALYARD_GT, HALYARD_WORD_U64};
  size_t index = 0;
  const double began = now();
  ready.set_value();
  const halyard_status status =
      duty == Group ? halyard_wait_all(&relief, 1, &options) : halyard_wait_any(&relief, 1, &options, &index);
  Report report;
  if (status != HALYARD_OK) report.member = team_.failed_member(*halyard_last_error());
  if (report.member >= 0) report.drum = drum_of(report.member);
  ledger_.note("stood", R"("began":%.4f,"in_group":%d,"status":%d)", began, duty != Ranks, status);
  return report;
}

void Sentries::relieve() {
  if (reports_.empty()) return;
  // If this fails the process is out, which ends their waits too.
  halyard_put_signal(team_.side, nullptr, nullptr, 0, &team_.commons->reliefs, 1, HALYARD_SIGNAL_ADD,
                     team_.ranks[team_.me]);
  for (const Duty duty : {Group, InnerGroup, Ranks}) expect_back(duty, Promise::Progress, "a wait that was signalled");
  for (std::future<Report>& future : reports_)
    if (const Report report = future.get(); report.member >= 0)
      ledger_.expect(Promise::Fencing, drum_of(report.member), report.drum, "a drum, since another thread was told");
  reports_.clear();
}

void Sentries::debrief(bool member_failed) {
  if (reports_.empty()) return;
  for (const Duty duty : {Group, InnerGroup, Ranks})
    if (duty != Ranks || member_failed) expect_back(duty, Promise::Answer, "a wait that slept through a recovery");
  relieve();
}

void Sentries::expect_back(Duty duty, Promise promise, const char* what) {
  // Two waits, because a pause of this process may use up one.
  const auto back = [&] { return reports_[duty].wait_for(kPatience) == std::future_status::ready; };
  if (back() || back()) return;
  ledger_.expect(promise, duty, Count, what);
  _exit(1);
}

uint64_t Sentries::drum_of(int member) const {
  const Desk& desk = team_.desks[member];
  return mix(peek(desk.drum_beat), digest(desk.drum));
}

}  // namespace audit
