#include "launcher/store/choice_notes.h"

#include <fmt/format.h>

#include "archive/names.h"
#include "archive/rejection.h"

namespace halyard::launcher::store {
namespace {

std::string ending_for(record::WorldId world, record::ObjectId object) {
  return fmt::format("-of-{}-{:016x}", world, object);
}

}  // namespace

NotedChoices choices_among(std::span<const std::string> names) {
  NotedChoices choices;
  for (const std::string& name : names) {
    const size_t end = name.rfind("-of-");
    const std::optional<archive::Label> label = archive::latest_choice_among({{name.substr(0, end)}});
    if (!label || end == std::string::npos) continue;
    const std::string ending = name.substr(end);
    const auto world = static_cast<record::WorldId>(archive::number_in(ending, 2));
    if (archive::Label& known = choices[{world, archive::number_in(ending, 3, 16)}]; known.choice < label->choice)
      known = *label;
  }
  return choices;
}

void ChoiceNotes::read(const Disk& disk) {
  std::vector<std::string> names;
  for (const auto& [name, bytes] : disk.notes(false)) names.push_back(name);
  noted_ = choices_among(names);
}

void ChoiceNotes::write(Disk& disk, const Checkpoint& committed) {
  const auto& [world, object, stamp] = committed.id;
  const auto known = noted_.find({world, object});
  if (known != noted_.end() && known->second.choice >= committed.label.choice) return;
  const std::optional<std::string> name = archive::note_of_choice(committed.label);
  if (!name) return;
  disk.add_note(*name + ending_for(world, object), {});
  noted_[{world, object}] = archive::latest_choice_among({&*name, 1}).value();
}

void ChoiceNotes::add_to(std::vector<record::Finding>& findings) const {
  constexpr record::Stamp kBeforeAnyRun{.run = 1};
  for (const auto& [key, label] : noted_) {
    const Checkpoint noted{.id = {key.first, key.second, kBeforeAnyRun}, .step = label.step, .label = label};
    if (context_.catalog().may_resume(key.first, key.second) && context_.is_news(noted))
      findings.push_back({.checkpoint = noted, .flaw = record::Finding::Flaw::kOnlyNoted});
  }
}

}  // namespace halyard::launcher::store
