#include "agreement.h"

#include <array>

namespace seismic {
namespace {

uint64_t greatest(halyard_group group, uint64_t value) {
  must(halyard_allreduce(group, &value, &value, 1, HALYARD_UINT64, HALYARD_MAX));
  return value;
}

std::string describe_rank(int rank) {
  int host = 0;
  must(halyard_host_of(rank, &host));
  return fmt::format("rank {} on host {}", rank, host);
}

[[noreturn]] void disagree(const std::string& who) {
  throw Disagreement(who + " have read different models, receivers or options; give every host the same files");
}

}  // namespace

void check_same_survey(halyard_group group, uint64_t digest) {
  std::array<uint64_t, 2> extremes{digest, ~digest};  // one maximum finds both, since max(~x) is ~min(x)
  must(halyard_allreduce(group, extremes.data(), extremes.data(), 2, HALYARD_UINT64, HALYARD_MAX));
  if (extremes[0] == ~extremes[1]) return;

  int rank = 0;
  must(halyard_rank(&rank));
  const int one = greatest(group, digest == extremes[0] ? rank : 0);
  const int other = greatest(group, digest == extremes[0] ? 0 : rank);
  disagree(describe_rank(std::min(one, other)) + " and " + describe_rank(std::max(one, other)));
}

Agreement::Agreement(const Survey& survey, const Team& team, bool confirmed) : survey_(survey), team_(team) {
  void* memory = nullptr;
  must(halyard_alloc(sizeof *confirmed_, 0, &memory));
  confirmed_ = static_cast<uint64_t*>(memory);
  if (confirmed) *confirmed_ = survey.digest;
}

void Agreement::check() {
  check_same_survey(team_.group, survey_.digest);
  // If the whole team has been replaced, its members agree with each other whatever they have read.
  if (greatest(team_.group, *confirmed_) == 0) {
    const uint64_t elsewhere = greatest(team_.group, team_.member == 0 ? ask_other_shots() : 0);
    if (elsewhere != 0 && elsewhere != survey_.digest)
      disagree(describe_rank(team_.rank_of(0)) + " and the other shots");
  }
  *confirmed_ = survey_.digest;
}

// Returns the digest that some other shot has confirmed, or 0 if none can say.
uint64_t Agreement::ask_other_shots() const {
  uint64_t digest = 0;
  for (int shot = 0; shot < survey_.shots && digest == 0; ++shot) {
    if (shot == team_.shot) continue;
    const halyard_status status = halyard_atomic(HALYARD_DEFAULT_CONTEXT, HALYARD_ATOMIC_READ, confirmed_,
                                                 sizeof digest, 0, 0, &digest, shot * team_.size);
    if (status != HALYARD_PEER_FAILED) must(status);
  }
  return digest;
}

}  // namespace seismic
