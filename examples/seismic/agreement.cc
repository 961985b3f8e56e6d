#include "agreement.h"

#include <array>

#include "api/binding_calls.h"

namespace seismic {
namespace {

uint64_t greatest(uint64_t value) {
  must(halyard_allreduce(HALYARD_WORLD, &value, &value, 1, HALYARD_UINT64, HALYARD_MAX));
  return value;
}

std::string describe_rank(int rank) {
  int host = 0;
  must(halyard_host_of(rank, &host));
  return fmt::format("rank {} on host {}", rank, host);
}

[[noreturn]] void disagree(const std::string& who) {
  throw Disagreement(
      who +
      " have read different models, receivers or options; give every host the same files, and start the job again");
}

}  // namespace

Readings compare_readings(bool objects, uint64_t digest) {
  int objector = 0;
  must(objects ? halyard_rank(&objector) : halyard_size(&objector));
  std::array<uint64_t, 3> most{~static_cast<uint64_t>(objector), ~digest, digest};  // max(~x) is ~min(x)
  must(halyard_allreduce(HALYARD_WORLD, most.data(), most.data(), most.size(), HALYARD_UINT64, HALYARD_MAX));
  return {static_cast<int>(~most[0]), ~most[1], most[2]};
}

void check_same_survey(const Readings& readings, uint64_t digest) {
  if (readings.least_digest == readings.greatest_digest) return;

  int rank = 0;
  must(halyard_rank(&rank));
  const int one = greatest(digest == readings.greatest_digest ? rank : 0);
  const int other = greatest(digest == readings.greatest_digest ? 0 : rank);
  disagree(describe_rank(std::min(one, other)) + " and " + describe_rank(std::max(one, other)));
}

void check_same_as_before(uint64_t digest) {
  static uint64_t first = digest;
  const halyard_checkpoint_options options{
      .size = sizeof options, .name = "survey", .description = "the input's digest", .program = "halyard-seismic"};
  halyard_checkpoint checkpoint = nullptr;  // it is never destroyed, or the hosts would forget it
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add_input(checkpoint, "/dev/null"));
  must(halyard_checkpoint_add(checkpoint, "digest", &first, sizeof first));
  must(halyard_checkpoint_mark_alike(checkpoint, "digest"));
  uint64_t step = 0;
  const halyard_status status = halyard_checkpoint_restore(checkpoint, &step);
  if (status != HALYARD_NO_CHECKPOINT) {
    must(status);
    if (first == digest) return;
    bool is_from_earlier_job = false;
    int rank = 0;
    must(halyard_private_checkpoint_is_from_earlier_job(checkpoint, &is_from_earlier_job));
    must(halyard_rank(&rank));
    if (!is_from_earlier_job) disagree("this start and an earlier one");
    if (rank == 0)
      fmt::print(stderr,
                 "halyard-seismic: warning: the last job on these disks had another model, receivers or options, so "
                 "this one does not go on from it\n");
    first = digest;
  }
  must(halyard_checkpoint_save(checkpoint, 0));
  must(halyard_checkpoint_wait(checkpoint));
}

}  // namespace seismic
