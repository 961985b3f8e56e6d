// A program whose last rank disagrees with the others in one way after another. mismatches.py runs and judges it.
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <utility>

#include "client/calls.h"
#include "client/message_plan.h"

namespace audit {
namespace {

class Mismatches {
 public:
  Mismatches(const Recorder& recorder, double timeout) : recorder_(recorder), timeout_(timeout) {
    int size = 0;
    must(halyard_rank(&rank_));
    must(halyard_size(&size));
    odd_ = rank_ == size - 1;
    everyone_.resize(size);
    std::iota(everyone_.begin(), everyone_.end(), 0);
  }

  // Each time they then agree, under the tag that they disagreed about.
  void about_groups() {
    std::vector<int> swapped = everyone_;
    std::swap(swapped[1], swapped[2]);
    const std::vector<int> shorter(everyone_.begin() + 1, everyone_.end());
    halyard_group parent = agree(0), group{};
    attempt("tag", [&] { return create(everyone_, odd_ ? 100 : 1, &group); });
    agree(1);
    attempt("order", [&] { return create(odd_ ? swapped : everyone_, 2, &group); });
    agree(2);
    attempt("list", [&] { return create(odd_ ? shorter : everyone_, 3, &group); });
    agree(3);
    attempt("parent", [&] {
      return odd_ ? halyard_group_create_within(parent, everyone_.data(), everyone_.size(), 4, &group)
                  : create(everyone_, 4, &group);
    });
    agree(4);
  }

  // The last rank comes well after the others have given up, and then at about that very moment.
  void about_the_time() {
    uint64_t tag = 10;
    for (const double lateness : {timeout_ / 2, -0.004, -0.001, 0.0, 0.001, 0.004}) {
      must(halyard_barrier(HALYARD_WORLD));
      if (odd_) sleep_for(timeout_ + lateness);
      halyard_group group{};
      const auto call = [&] { return create(everyone_, tag, &group); };
      if (note(lateness > 0.1 && !odd_ ? "lateness" : "a close call", call) != HALYARD_OK) must(call());
      use(group);
      ++tag;
    }
  }

  void about_collectives() {
    halyard_group group = agree(20);
    const auto replace_broken_group = [&] {
      attempt("nothing, after a mismatch", [&] { return halyard_broadcast(group, result_, 8, 0); });
      group = agree(20);
    };
    const std::vector<uint64_t> mine(2, rank_);
    attempt("size",
            [&] { return halyard_allreduce(group, mine.data(), result_, odd_ ? 2 : 1, HALYARD_UINT64, HALYARD_SUM); });
    replace_broken_group();
    attempt("call", [&] { return odd_ ? halyard_sync(group) : halyard_broadcast(group, result_, 8, 0); });
    replace_broken_group();
    const halyard_edge edge{0, 0, 1, 8, 8};
    halyard_halo halo{};
    attempt("edge", [&] { return halyard_halo_create(group, &edge, odd_ ? 1 : 0, &halo); });
    use(group);
  }

 private:
  static halyard_status create(const std::vector<int>& ranks, uint64_t tag, halyard_group* group) {
    return halyard_group_create(ranks.data(), ranks.size(), tag, group);
  }

  halyard_status note(const char* about, const auto& call) {
    const uint64_t before = result_[0] = result_[1] = mix(rank_);
    const double began = now();
    const halyard_status status = call();
    recorder_.note("disagreed", R"("about":"%s","began":%.4f,"status":%d,"named":%d,"unchanged":%d)", about, began,
                   status, halyard_last_error()->rank, result_[0] == before && result_[1] == before);
    return status;
  }

  void attempt(const char* about, const auto& call) {
    must(halyard_barrier(HALYARD_WORLD));
    note(about, call);
    must(halyard_barrier(HALYARD_WORLD));
  }

  halyard_group agree(uint64_t tag) {
    halyard_group group{};
    must(create(everyone_, tag, &group));
    use(group);
    return group;
  }

  void use(halyard_group group) {
    std::vector<int> ranks(everyone_.size());
    must(halyard_allgather(group, &rank_, ranks.data(), sizeof rank_));
    recorder_.note("gathered", R"("ranks":%s)", listed(ranks).c_str());
  }

  const Recorder& recorder_;
  double timeout_;
  int rank_ = 0;
  bool odd_ = false;
  std::vector<int> everyone_;
  uint64_t result_[2] = {};
};

}  // namespace
}  // namespace audit

int main(int count, char** arguments) {
  const char *rank = std::getenv("HALYARD_RANK"), *timeout = std::getenv("HALYARD_STARTUP_TIMEOUT");
  if (count < 2 || rank == nullptr || timeout == nullptr) return 2;
  const audit::Recorder recorder(arguments[1], std::atoi(rank));
  try {
    audit::must(halyard_init(nullptr));
    audit::Mismatches mismatches(recorder, std::atof(timeout));
    mismatches.about_groups();
    mismatches.about_the_time();
    mismatches.about_collectives();
    audit::must(halyard_finalize());
    recorder.note("finished", R"("status":0)");
  } catch (const audit::CallFailed&) {
    std::fprintf(stderr, "%s\n", halyard_last_error()->message);
    return 1;
  }
}
