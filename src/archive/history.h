// An object's committed checkpoints in a shared directory, as one job sees them. It does no I/O, and every member has
// the same.
#pragma once

#include "archive/manifest.h"
#include "archive/rule.h"

namespace halyard::archive {

struct Held {
  enum class Standing : uint64_t {
    kUsable,     // as far as is known
    kDamaged,    // its manifest or a part is
    kForeign,    // it is another command's, or another owner's
    kIntruders,  // another job has saved it between two incarnations of this one
  };

  CheckpointId id;
  Standing standing = Standing::kUsable;
  std::optional<Label> label;  // a damaged one may have none, and is then never removed
};

// What the hosts have to set against a directory's checkpoints.
struct Rival {
  std::optional<Label> label;      // of the one that they have, or have had
  bool is_whole = true;            // it is then preferred to a copy of it
  std::vector<Label> committed{};  // all that they know of, which may show a choice that the directory lacks
};

class History {
 public:
  History() = default;
  // The latest id comes first.
  History(std::vector<Held> held, std::optional<Label> noted_choice)
      : held_(std::move(held)), noted_choice_(std::move(noted_choice)) {}
  Bytes encode() const;
  static History decode(ByteView bytes);

  const std::vector<Held>& held() const { return held_; }
  // The latest that the folder had when it was opened. See rejection.h.
  const std::optional<Label>& noted_choice() const { return noted_choice_; }
  bool has(const CheckpointId& id) const;
  uint64_t highest_count() const;
  uint64_t highest_choice() const;

  // The usable one that the rule prefers, unless it prefers the rival.
  const Held* best(const Wish& wish, const Rival& rival = {}) const;
  const Held* best_if_nothing_were_rejected(const Wish& wish) const;
  bool has_copy_of(const Label& label) const;
  // The best damaged one that would have been taken in place of `chosen`, or may have been.
  const Held* missed(const std::optional<Label>& chosen, const Wish& wish) const;
  // The best whose work `chosen` does not hold.
  const Held* passed_over(const Label& chosen, const Held* except) const;
  // Those that have this fate once `latest`, which is one of them, is the job's own.
  std::vector<Held> with_fate(Fate fate, const Label& latest) const;
  // Among the usable ones.
  const Held* nearest_ancestor_of(const Label& next) const;
  bool has_fallback_for(const Label& next) const;
  // Whether a directory that is to get a checkpoint once in so many steps, or every one if that is 0, needs this one.
  bool is_due(const Label& next, uint64_t interval) const;

  void add(const CheckpointId& id, const Label& label);
  void remove(const CheckpointId& id);
  void note_damage(const CheckpointId& id);

 private:
  std::vector<Held> held_;
  std::optional<Label> noted_choice_;
};

}  // namespace halyard::archive
