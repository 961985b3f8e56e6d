// The members of one checkpoint object, as a test drives them. It checks each answer against what "Saved" promises,
// going only by what the members were told before. It outlives jobs.
#pragma once

#include <set>

#include "store/simulation/job.h"

namespace halyard::launcher::store {

class Group {
 public:
  using Kind = StoreRequest::Kind;

  Group(record::ObjectId object, std::vector<Rank> ranks, size_t bytes)
      : object_(object), ranks_(std::move(ranks)), bytes_(bytes) {}
  static Group of_all(Rank ranks, size_t bytes = 5 * kBlockBytes + 77, record::ObjectId object = 1);

  // Each member makes the call, in the newest incarnation, at some time within `spread`.
  void begin(Job& job, Kind kind, Duration spread = {});
  // Returns whether every member has its answer.
  bool advance(Job& job);
  // Both of those, once the ranks run. It gives the worst answer.
  Reply call(Job& job, Kind kind);
  Reply save(Job& job) { return ++step, call(job, Kind::kSave); }
  Reply restore(Job& job) { return call(job, Kind::kRestore); }

  // For a group of the whole job, from its next call on.
  void resize(Rank ranks) { ranks_ = of_all(ranks).ranks_; }

  Incarnation incarnation() const { return incarnation_; }
  Kind kind() const { return request_.kind; }
  Reply worst_reply() const;
  Bytes state_of(Rank rank, uint64_t at_step) const;
  bool is_on_disk() const { return step_on_disk_ > 0; }
  uint64_t step_on_disk() const { return step_on_disk_; }
  // By all the holders of the latest checkpoint together, unless it is on their disks.
  size_t bytes_held_in_memory(const Job& job) const;
  // What was only in memory may now be gone.
  void note_end_of_job();

  uint64_t step = 0;
  uint64_t saved_step = 0;  // the latest of which any member has been told
  uint64_t model = 0;       // states differ by this, as those of different commands do
  uint64_t percent_changing = 50;
  size_t most_extra_bytes = 0;  // if not zero, a part's size changes from step to step
  Bytes preamble;               // with which each part begins
  record::WorldId task = 0;
  record::ObjectId former_object = 0;  // it has the same states
  record::ObjectId outer_object = 0;
  uint64_t outer_step = 0;
  bool accepts = true;  // what it restores
  bool starts_again_if_lost = false;
  bool has_fallback = false;
  uint16_t hosts_lost = 0;
  uint16_t redundancy = 0;
  bool may_go_back = false;  // with a warning
  std::optional<uint64_t> chosen_step;

 private:
  void judge(const Job& job, Rank rank, const Reply& reply);
  void accept(Job& job);
  archive::Label next_label(Job& job);

  struct Call {
    Time due;
    Ticket ticket;
    bool judged = false;
  };

  record::ObjectId object_;
  std::vector<Rank> ranks_;
  size_t bytes_;
  Incarnation incarnation_ = record::kNoIncarnation;
  StoreRequest request_;
  std::vector<Call> calls_;
  uint64_t count_ = 0;
  std::optional<archive::Label> restored_;
  std::optional<archive::Timeline> timeline_;  // from the first save after a restore
  archive::Odometer odometer_;
  uint64_t step_on_disk_ = 0;
  bool was_destroyed_ = false;
  bool has_agreed_ = false;      // on the outcome of the present call
  std::set<uint64_t> outcomes_;  // of the present call, of which there must be only one
  std::set<std::pair<Incarnation, uint64_t>> failed_;
  std::set<std::pair<uint64_t, size_t>> sizes_saved_;  // each save's step and members
};

}  // namespace halyard::launcher::store
