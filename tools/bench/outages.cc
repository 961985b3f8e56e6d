#include "bench/outages.h"

#include <fmt/ranges.h>

#include <cmath>

namespace halyard::bench {
namespace {

template <typename T>
void broadcast(std::vector<T>& values, int root) {
  uint64_t count = values.size();
  must(halyard_broadcast(HALYARD_WORLD, &count, sizeof count, root));
  std::vector<T> received = values;  // a failure part of the way must leave the record whole
  received.resize(count);
  if (count) must(halyard_broadcast(HALYARD_WORLD, received.data(), count * sizeof(T), root));
  values = std::move(received);
}

std::string list_briefly(std::span<const int> ranks) {
  constexpr size_t kMost = 8;
  if (ranks.empty()) return "none";
  if (ranks.size() <= kMost) return fmt::format("{}", fmt::join(ranks, " "));
  return fmt::format("{} and {} more", fmt::join(ranks.first(kMost), " "), ranks.size() - kMost);
}

}  // namespace

void Outages::note(const Failure& failure) {
  if (answers_.empty()) announce(failure);
  answers_.push_back({failure.unix_time, failure.rank});
}

// New processes have no record, and a second failure may have let only some ranks finish the last entry.
void Outages::catch_up() {
  const auto [count, fullest] = reduced(std::array{static_cast<int>(outages_.size()), my_rank()}, kMax);
  if (count == 0) return;
  auto outages = outages_;
  broadcast(outages, fullest);
  broadcast(mentions_, fullest);
  if (outages.size() > outages_.size()) answers_.erase(answers_.begin(), answers_.begin() + offered_);
  offered_ = 0;
  outages_ = std::move(outages);
}

void Outages::close(bool new_here) {
  catch_up();
  std::vector<uint8_t> parts(job_size());
  if (new_here) parts[my_rank()] = kReplaced;
  for (const Answer& answer : answers_)
    if (answer.named >= 0) parts[answer.named] |= kNamed;
  reduce(std::span(parts), kUnion);

  const bool answered = !new_here && !answers_.empty();
  Outage outage{answered ? answers_[0].time : INFINITY, answered ? answers_[0].time : 0, unix_now()};
  offered_ = answers_.size();
  outage = reduced(outage, [](Outage& into, const Outage& from) {
    kMin(into.first_answer, from.first_answer);
    kMax(into.last_answer, from.last_answer);
    kMax(into.resumed, from.resumed);
  });

  for (size_t rank = 0; rank < parts.size(); ++rank)
    if (parts[rank]) mentions_.push_back({static_cast<int>(outages_.size()), static_cast<int>(rank), parts[rank]});
  outages_.push_back(outage);
  answers_.clear();
  offered_ = 0;
}

std::vector<int> Outages::mentioned(int outage, Part part) const {
  std::vector<int> ranks;
  for (const Mention& mention : mentions_)
    if (mention.outage == outage && mention.parts & part) ranks.push_back(mention.rank);
  return ranks;
}

std::string Outages::describe_latest() const {
  const Outage& outage = outages_.back();
  return fmt::format("answers came from {:.3f} to {:.3f}; replaced: {}", outage.first_answer, outage.last_answer,
                     list_briefly(mentioned(outages_.size() - 1, kReplaced)));
}

void Outages::print() const {
  for (int i = 0; const Outage& outage : outages_) {
    say_row(fmt::format("failure {}", i + 1), "ranks named: {}; replaced: {}", list_briefly(mentioned(i, kNamed)),
            list_briefly(mentioned(i, kReplaced)));
    say_row("", "first answer at {:.3f}, last {:.3f} s later, resumed after {:.3f} s", outage.first_answer,
            outage.last_answer - outage.first_answer, outage.resumed - outage.first_answer);
    ++i;
  }
}

Json Outages::to_json() const {
  Json list = Json::array();
  for (int i = 0; const Outage& outage : outages_) {
    list.push_back({{"named", mentioned(i, kNamed)},
                    {"replaced", mentioned(i, kReplaced)},
                    {"first_answer_unix", rounded(outage.first_answer, 3)},
                    {"last_answer_unix", rounded(outage.last_answer, 3)},
                    {"resumed_unix", rounded(outage.resumed, 3)}});
    ++i;
  }
  return list;
}

}  // namespace halyard::bench
