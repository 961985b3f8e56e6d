// Every small program that makes, restores and destroys checkpoint objects with the same options, as the predecessor of
// every other that makes the same objects in the same order.
#include "checkpoint/twins.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>

namespace halyard::checkpoint {
namespace {

// Objects are made in the order of `kinds`, in which "aab" is two twins and another.
struct Program {
  enum Verb : char { kMake = 'm', kRestore = 'r', kDestroy = 'd' };
  struct Call {
    Verb verb;
    size_t object;
  };

  bool has(Verb verb, size_t object) const {
    return std::ranges::any_of(calls, [&](Call call) { return call.verb == verb && call.object == object; });
  }
  bool makes_twins_first() const {
    std::string restored;
    for (const auto [verb, object] : calls) {
      if (verb == kRestore) restored += kinds[object];
      if (verb == kMake && restored.find(kinds[object]) != std::string::npos) return false;
    }
    return has(kMake, kinds.size() - 1);
  }
  ptrdiff_t place_among_twins(size_t object) const {
    return std::ranges::count(kinds.substr(0, object), kinds[object]);
  }
  std::string text() const {
    std::string all = kinds;
    for (const auto [verb, object] : calls) all += fmt::format(" {}{}", static_cast<char>(verb), object);
    return all;
  }

  std::string kinds;
  std::vector<Call> calls;
};

void extend(Program& program, size_t most_destroyed, std::vector<Program>& all) {
  if (program.makes_twins_first()) all.push_back(program);
  for (size_t object = 0; object < program.kinds.size(); ++object) {
    const bool is_made = program.has(Program::kMake, object);
    for (const Program::Verb verb : {Program::kMake, Program::kRestore, Program::kDestroy}) {
      if (program.has(verb, object) || program.has(Program::kDestroy, object)) continue;
      if ((verb != Program::kMake && !is_made) || (verb == Program::kDestroy && most_destroyed == 0)) continue;
      program.calls.push_back({verb, object});
      extend(program, most_destroyed - (verb == Program::kDestroy), all);
      program.calls.pop_back();
    }
    if (!is_made) return;
  }
}

// When an object is given its memory. Python does the last.
enum class Adding { kAtOnce, kLate, kLateWithShape };

// One process, with a family of its own.
class Process {
 public:
  Process(const Program& program, Adding adding) : objects_(program.kinds.size()) {
    static uint64_t families = 0;
    const uint64_t family = ++families;
    for (const auto [verb, object] : program.calls) {
      const char kind = program.kinds[object];
      KeptMemory memory;
      memory.add({&kind, 1}, {});
      if (verb == Program::kDestroy) objects_[object].reset();
      if (verb == Program::kMake) objects_[object] = std::make_unique<Twins>(family);
      if (verb == Program::kMake && adding == Adding::kLateWithShape) objects_[object]->set_shape(kind);
      if (verb == (adding == Adding::kAtOnce ? Program::kMake : Program::kRestore))
        objects_[object]->note_memory(memory);
      if (verb == Program::kRestore) objects_[object]->set_kind(family << 8 | kind, memory);
    }
  }
  const Twins* restored(size_t object) const {
    return objects_[object] && objects_[object]->kind() != 0 ? objects_[object].get() : nullptr;
  }

 private:
  std::vector<std::unique_ptr<Twins>> objects_;
};

using Pairing = void (*)(bool is_same_program, bool is_same_object, Twins::Match match);

void pair_all(std::initializer_list<const char*> all_kinds, Adding adding, Pairing judge) {
  std::vector<Program> programs;
  for (const char* kinds : all_kinds) {
    Program empty{kinds, {}};
    extend(empty, 1, programs);
  }
  std::vector<Process> processes;
  for (const Program& program : programs) processes.emplace_back(program, adding);
  for (size_t before = 0; before < programs.size(); ++before)
    for (size_t left = 0; left < programs[before].kinds.size(); ++left) {
      if (!processes[before].restored(left)) continue;
      const BirthOrder order = processes[before].restored(left)->birth_order();
      for (size_t after = 0; after < programs.size(); ++after)
        for (size_t object = 0; object < programs[after].kinds.size(); ++object) {
          const Twins* twin = processes[after].restored(object);
          if (!twin || programs[after].kinds[object] != programs[before].kinds[left]) continue;
          judge(before == after, programs[before].place_among_twins(left) == programs[after].place_among_twins(object),
                twin->matches(order));
          ASSERT_FALSE(testing::Test::HasFailure())
              << "object " << left << " of " << programs[before].text() << ", and object " << object << " of "
              << programs[after].text() << ", adding in way " << static_cast<int>(adding);
        }
    }
}

void pair_all(Pairing judge) {
  for (const char* kinds : {"aa", "aaa", "aab", "aba", "baa"})
    for (const Adding adding : {Adding::kAtOnce, Adding::kLate, Adding::kLateWithShape})
      if (!testing::Test::HasFailure()) pair_all({kinds}, adding, judge);
}

TEST(TwinsMadeInOrder, NeverGetEachOthersState) {
  pair_all([](bool, bool is_same_object, Twins::Match match) {
    EXPECT_TRUE(is_same_object || match != Twins::Match::kYes);
  });
}

TEST(TwinsMadeInOrder, GetTheirOwnIfTheReplacementRepeatsThePredecessorsCalls) {
  pair_all([](bool is_same_program, bool is_same_object, Twins::Match match) {
    EXPECT_TRUE(!is_same_program || match == (is_same_object ? Twins::Match::kYes : Twins::Match::kNo));
  });
}

TEST(TwinsWithAShape, NeverGetEachOthersStateWhereverAnotherObjectIsMade) {
  pair_all({"aab", "aba", "baa"}, Adding::kLateWithShape, [](bool, bool is_same_object, Twins::Match match) {
    EXPECT_TRUE(is_same_object || match != Twins::Match::kYes);
  });
}

}  // namespace
}  // namespace halyard::checkpoint
