#include "store/simulation/group.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/digest.h"

namespace halyard::launcher::store {

using Found = StoreAnswer::Found;

Group Group::of_all(Rank ranks, size_t bytes, record::ObjectId object) {
  std::vector<Rank> all(ranks);
  std::iota(all.begin(), all.end(), 0);
  return {object, all, bytes};
}

Bytes Group::state_of(Rank rank, uint64_t at_step) const {
  const size_t bytes = bytes_ + rank % 3 * 1000 + mix(rank, at_step) % (most_extra_bytes + 1);
  Bytes state(round_up(bytes, sizeof(uint64_t)));
  const record::ObjectId object = former_object != 0 ? former_object : object_;
  uint64_t seed = 0;
  for (size_t at = 0; at < state.size(); at += sizeof(uint64_t)) {
    if (at % kBlockBytes == 0) seed = mix(model, object, rank, at, 100 * at < percent_changing * bytes ? at_step : 0);
    copy_bytes(bytes_of(split_mix(seed)), ByteSpan(state).subspan(at));
  }
  state.resize(bytes);
  state.insert(state.begin(), preamble.begin(), preamble.end());
  return state;
}

// A test may save without a restore, and may set the step back.
archive::Label Group::next_label(Job& job) {
  const JobId id = job.record().job;
  if (!timeline_) {
    const uint64_t name = mix(id, task, object_, incarnation_, count_);
    timeline_ = restored_ ? archive::Timeline::after(*restored_, id, name) : archive::Timeline::afresh(id, name);
    odometer_ = restored_ ? archive::Odometer(*restored_) : archive::Odometer();
    if (chosen_step) timeline_->follow_choice(job.record().catalog.of(task).run, *chosen_step);
  }
  odometer_.pass(step);
  return timeline_->label(count_, step, odometer_.distance());
}

void Group::begin(Job& job, Kind kind, Duration spread) {
  incarnation_ = job.world(task).incarnation;
  request_ = {.kind = kind,
              .members = static_cast<uint32_t>(ranks_.size()),
              .hosts_lost = hosts_lost,
              .redundancy = redundancy,
              .object = object_,
              .count = kind == Kind::kSave ? ++count_ : 0,
              .step = step,
              .outer_object = outer_object,
              .outer_step = outer_step};
  request_.former_objects = {former_object};
  request_.has_fallback = has_fallback;
  if (kind == Kind::kSave) request_.label = archive::PackedLabel::of(next_label(job));
  request_.wish = {.job = job.record().job, .has_step = chosen_step.has_value(), .step = chosen_step.value_or(0)};
  if (kind == Kind::kSave) sizes_saved_.emplace(step, ranks_.size());
  has_agreed_ = false;
  outcomes_.clear();
  calls_.resize(ranks_.size());
  for (Call& call : calls_) call = {job.now() + job.chance.up_to(spread)};
}

bool Group::advance(Job& job) {
  for (request_.member = 0; request_.member < ranks_.size(); ++request_.member) {
    Call& call = calls_[request_.member];
    const Rank rank = ranks_[request_.member];
    if (!call.ticket && job.now() >= call.due) {
      call.ticket = job.ask(incarnation_, rank, request_, kind() == Kind::kSave ? state_of(rank, step) : Bytes(), task);
      call.due = job.now() + 100ms;
    }
    if (!call.ticket || !*call.ticket || std::exchange(call.judged, true)) continue;
    if (Reply& reply = **call.ticket; reply.found == Found::kOfOtherRanks) {
      EXPECT_GE(rank, static_cast<Rank>(reply.members));
      EXPECT_TRUE(sizes_saved_.contains({reply.step, reply.members})) << "no save of that step had so many members";
      reply.found = Found::kPart, reply.part = state_of(rank, reply.step);  // as a recut would give it
    }
    judge(job, rank, **call.ticket);
  }
  if (!std::ranges::all_of(calls_, &Call::judged)) return false;
  if (kind() == Kind::kRestore && accepts && !std::exchange(has_agreed_, true)) accept(job);
  return true;
}

void Group::accept(Job& job) {
  const Reply reply = worst_reply();
  if (reply.status != HALYARD_OK || (reply.found == Found::kLost && !starts_again_if_lost)) return;
  StoreRequest request = request_;
  request.kind = Kind::kAccept;
  request.accepted = reply.found == Found::kPart ? StoreRequest::Accepted::kStored : StoreRequest::Accepted::kAfresh;
  if (reply.found == Found::kLost) step = 0;
  for (const Rank rank : ranks_) job.ask(incarnation_, rank, request, {}, task);
}

Reply Group::call(Job& job, Kind kind) {
  EXPECT_TRUE(job.run_until([&] { return job.runs(task); }));
  begin(job, kind);
  if (job.run_until([&] { return advance(job); })) return worst_reply();
  ADD_FAILURE() << "a call hangs";
  return {{.status = HALYARD_TIMED_OUT}};
}

Reply Group::worst_reply() const {
  const auto badness = [](const Call& call) { return std::pair((*call.ticket)->status, (*call.ticket)->found); };
  return **std::ranges::max_element(calls_, {}, badness)->ticket;
}

void Group::judge(const Job& job, Rank rank, const Reply& reply) {
  was_destroyed_ |= kind() == Kind::kForget;
  if (kind() == Kind::kForget || kind() == Kind::kBegin || reply.status == HALYARD_PEER_FAILED) return;
  if (const auto& saved = job.record().catalog.object(task, object_).saved) {
    const record::Stamp& stamp = saved->checkpoint.id.stamp;
    EXPECT_FALSE(stamp.run == job.record().catalog.of(task).run && failed_.contains({stamp.incarnation, stamp.count}))
        << "a save that had failed was committed";
  }
  if (kind() == Kind::kSave) {
    outcomes_.insert(reply.status);
    if (reply.status != HALYARD_OK) failed_.emplace(incarnation_, request_.count);
  } else if (reply.status == HALYARD_OK) {
    outcomes_.insert(reply.step);
    count_ = std::max(reply.count, reply.passed_over.line[0].count);
    restored_ = reply.found == Found::kPart ? reply.label.unpacked() : std::nullopt;
    timeline_.reset();
    if (reply.found == Found::kLost) return;
    step = reply.found == Found::kPart ? reply.step : 0;
    EXPECT_TRUE(reply.found != Found::kPart || reply.part == state_of(rank, step)) << "rank " << rank << "'s is wrong";
    const bool was_warned = may_go_back && std::string_view(reply.reason.data()).find("goes back") != std::string::npos;
    EXPECT_TRUE(step >= saved_step || was_warned || step == chosen_step ||
                (reply.found == Found::kForgotten && was_destroyed_))
        << "object " << object_ << " went back from step " << saved_step << " to " << step << reply.reason.data();
  }
  EXPECT_LE(outcomes_.size(), 1U) << "the members were told different things";
  if (reply.status != HALYARD_OK) return;
  saved_step = step;
  if (reply.on_disk) step_on_disk_ = step;
}

size_t Group::bytes_held_in_memory(const Job& job) const {
  const auto& saved = job.record().catalog.object(task, object_).saved;
  if (!saved || saved->on_disk) return 0;
  size_t bytes = 0;
  for (const Rank rank : ranks_)
    for (const record::Holder& holder : job.record().catalog.holders(saved->checkpoint, saved->layout, rank))
      bytes += shard_bytes(state_of(rank, 0).size(), holder.shard);
  return bytes;
}

void Group::note_end_of_job() {
  saved_step = step_on_disk_;
  incarnation_ = record::kNoIncarnation;
  failed_.clear();
}

}  // namespace halyard::launcher::store
