#include "abandoned_puts.h"

#include <sys/mman.h>

#include <algorithm>
#include <cinttypes>
#include <new>

namespace audit {
namespace {

constexpr uint64_t kUnanswered = 0xa5a5a5a5a5a5a5a5, kSpoilt = 0xeeeeeeeeeeeeeeee;

std::span<uint64_t> map_words(size_t count) {
  void* memory = mmap(nullptr, count * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<uint64_t*>(memory), count};
}

}  // namespace

AbandonedPuts::AbandonedPuts(const Team& team, const Recorder& recorder, uint64_t stamp)
    : team_(team),
      recorder_(recorder),
      words_(map_words(kSourceWords + kDecoyWords + team.size() * (kReplyWords + 1))) {
  const uint64_t key = mix(stamp, team.me);
  const bool barrier = key % 3 == 0;
  const bool destroy = !barrier && variants.rare_calls && mix(key, 1) % 2 == 0;
  const halyard_context shared = barrier ? HALYARD_DEFAULT_CONTEXT : team.side;
  halyard_context context = shared;
  if (destroy) must(halyard_context_create(&context));
  std::ranges::fill(words_, kUnanswered);
  std::ranges::fill(words_.first(kSourceWords), stamp);
  gets_cut_short_ = std::async(std::launch::async, &AbandonedPuts::fetch_from_each, this, shared);
  std::vector<int> targets;
  for (int member = 0; member < team.size(); ++member)
    if (send(context, member, stamp)) targets.push_back(team.ranks[member]);

  const double began = now();
  const halyard_status status = barrier        ? halyard_barrier(team.group)
                                : destroy      ? halyard_context_destroy(context)
                                : key % 3 == 1 ? halyard_quiet(context)
                                               : halyard_quiet_ranks(context, team.ranks.data(), team.ranks.size());
  int unanswered = 0;
  for (int member = 0; member < team.size(); ++member) unanswered += reply(member).back() == kUnanswered;
  std::ranges::fill(words_, kSpoilt);
  recorder.note("quieted", R"("began":%.4f,"status":%d,"unanswered":%d,"destroyed":%d)", began, status, unanswered,
                destroy);
  digest_ = digest(words_.data(), words_.size_bytes());
  if (mix(key) % 2 == 0) mprotect(words_.data(), words_.size_bytes(), PROT_NONE);
  if (variants.rare_calls && status != HALYARD_OK && !destroy) await_arrival(context, targets, stamp);
}

AbandonedPuts::~AbandonedPuts() { munmap(words_.data(), words_.size_bytes()); }

std::span<uint64_t> AbandonedPuts::reply(int member) const {
  return words_.subspan(kSourceWords + kDecoyWords + member * kReplyWords, kReplyWords);
}

bool AbandonedPuts::send(halyard_context context, int member, uint64_t stamp) const {
  PeerArea& area = team_.my_area();
  const int rank = team_.ranks[member];
  const std::span<uint64_t> answer = reply(member);
  halyard_put_signal_nbi(context, area.abandoned_data, &words_[kSourceWords], kDecoyWords * 8, &area.abandoned_signal,
                         0, HALYARD_SIGNAL_SET, rank);
  halyard_fence(context);
  halyard_put_signal_nbi(context, area.abandoned_data, words_.data(), sizeof area.abandoned_data,
                         &area.abandoned_signal, stamp, HALYARD_SIGNAL_ADD, rank);
  if (variants.rare_calls)
    halyard_atomic_nbi(context, HALYARD_ATOMIC_ADD, &area.abandoned_signal, 8, 0, 0,
                       &words_[words_.size() - 1 - member], rank);
  if (halyard_get_nbi(context, answer.data(), area.spare_words, answer.size_bytes(), rank) == HALYARD_OK) return true;
  answer.back() = 0;
  return false;
}

// Waits for each living target, and looks on another context, so that only the quiet orders the look.
void AbandonedPuts::await_arrival(halyard_context context, const std::vector<int>& targets, uint64_t stamp) const {
  const halyard_context other = context == team_.side ? HALYARD_DEFAULT_CONTEXT : team_.side;
  int landed = 0, missing = 0;
  for (const int rank : targets) {
    uint64_t found = 0;
    if (halyard_quiet_ranks(context, &rank, 1) == HALYARD_OK &&
        halyard_get(other, &found, &team_.my_area().abandoned_signal, 8, rank) == HALYARD_OK)
      ++(found == stamp ? landed : missing);
    else
      missing += halyard_last_error()->rank != rank && !is_out();
  }
  recorder_.note("awaited", R"("landed":%d,"missing":%d)", landed, missing);
}

// A get may fail only because its own target has, or because this process is out.
int AbandonedPuts::fetch_from_each(halyard_context context) const {
  int cut_short = 0;
  for (const int rank : team_.ranks) {
    std::vector<uint64_t> answer(kReplyWords, kUnanswered);
    if (halyard_get(context, answer.data(), team_.my_area().spare_words, kReplyWords * 8, rank) == HALYARD_OK)
      cut_short += std::ranges::count(answer, kUnanswered) != 0;
    else
      cut_short += halyard_last_error()->rank != rank && !is_out();
  }
  return cut_short;
}

void AbandonedPuts::inspect() {
  mprotect(words_.data(), words_.size_bytes(), PROT_READ);
  recorder_.note("inspected", R"("when_given_back":"%)" PRIx64 R"(","now":"%)" PRIx64 R"(","gets_cut_short":%d)",
                 digest_, digest(words_.data(), words_.size_bytes()), gets_cut_short_.get());
}

}  // namespace audit
