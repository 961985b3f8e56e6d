// A drill is a series of calls whose right results follow from a seed. A script names it, as in frees=7.
#pragma once

#include <halyard.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "../client/calls.h"
#include "../client/message_plan.h"

namespace audit {

class Drill {
 public:
  Drill(const Recorder& recorder, int rank, uint64_t number) : recorder(recorder), rank(rank), number(number) {}

  // Members that make the same draws get the same numbers.
  uint64_t draw(uint64_t bound) { return mix(number, ++draws_) % bound; }
  int size() const;

  void expect(bool holds, const std::string& what);
  void returns(halyard_status found, halyard_status wanted, const std::string& what);

  const Recorder& recorder;
  const int rank;
  const uint64_t number;  // a seed, for most
  uint64_t value = 0;     // for the record: how many checks were made, unless the drill sets it

 private:
  uint64_t draws_ = 0;
};

// A drill throws CallFailed if a call that had to succeed did not.
using Drills = std::map<std::string, std::function<void(Drill&)>>;
Drills& drills();
inline bool add_drills(Drills more) { return drills().merge(more), true; }

template <typename Options>
Options sized() {
  Options options{};
  options.size = sizeof options;
  return options;
}

template <typename Value>
Value* allocate(size_t count) {
  void* memory = nullptr;
  must(halyard_alloc(count * sizeof(Value), 0, &memory));
  return static_cast<Value*>(memory);
}

}  // namespace audit
