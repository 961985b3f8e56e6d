// Tells apart *twins*: checkpoint objects of one group that have the same options and memory.
//
// While any member survives, its calls say which one a replacement is restoring. If none does, only the order in which
// the objects were made can say so, and only if the replacement has left none out. A twin that might be another gets no
// checkpoint, since a loss that is reported is better than a wrong state. Until an object is restored, more memory may
// be added to it, so it is a *possible twin* of any whose memory begins as its own does. A binding that adds the memory
// late can give the object's *shape* when it is made, which shows a twin that has changed places with another object.
#pragma once

#include "bootstrap/left_part.h"
#include "checkpoint/kept_memory.h"

namespace halyard::checkpoint {

// One object's place among those that its process has made.
class Twins {
 public:
  // Objects of one `family` have the same group and options.
  explicit Twins(uint64_t family);
  Twins(const Twins&) = delete;
  ~Twins();

  // As in halyard_checkpoint_set_shape. Only the first call counts.
  void set_shape(uint64_t shape);
  // After each addition to the object's memory.
  void note_memory(const KeptMemory& memory) const;
  // Before the first restore, when the memory is final. Twins are of one `kind`.
  void set_kind(uint64_t kind, const KeptMemory& memory);
  uint64_t kind() const { return kind_; }
  // The number that this process would give the object. The group gives it the greatest.
  uint32_t proposed_number() const { return proposed_number_; }
  void keep_number(uint32_t number) const;

  // Any thread may call it.
  BirthOrder birth_order() const;
  enum class Match { kYes, kNo, kUnknown };
  // Whether the predecessor's object of the same kind that had `order` is this one.
  Match matches(const BirthOrder& order) const;

 private:
  const uint64_t family_;
  uint32_t position_ = 0;
  std::optional<uint16_t> position_in_shape_;
  uint64_t kind_ = 0;
  uint32_t proposed_number_ = 0;
};

}  // namespace halyard::checkpoint
