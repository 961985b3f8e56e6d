#include "archive/manifest.h"

#include <fmt/core.h>

#include "archive/names.h"
#include "archive/part.h"
#include "archive/sealed_block.h"
#include "base/digest.h"

namespace halyard::archive {
namespace {

constexpr Magic kManifestMagic{'H', 'A', 'L', 'Y', 'M', 'A', 'N', '3'};

bool has_ranks(const Owner& found, const std::vector<Rank>& ranks) {
  if (found.digest_of_unknown_ranks != 0)
    return found.digest_of_unknown_ranks == digest(std::as_bytes(std::span(ranks)));
  return found.ranks == ranks || found.ranks.front() == kNoRank;
}

}  // namespace

std::string CheckpointId::text() const { return fmt::format("{}-{}-{}-step-{}", run, incarnation, count, step); }

std::optional<CheckpointId> CheckpointId::parse(std::string_view text) {
  const CheckpointId id{number_in(text, 0), static_cast<Incarnation>(number_in(text, 1)), number_in(text, 2),
                        number_in(text, 4)};
  const bool has_later_runs = id.run <= INT64_MAX;
  return has_later_runs && id.text() == text ? std::optional(id) : std::nullopt;
}

std::optional<std::string> difference(const Owner& found, const Owner& wanted, bool may_resize) {
  if (found.program != wanted.program)
    return fmt::format("was written by the program '{}', and this is '{}'", found.program, wanted.program);
  const bool is_resized = found.ranks.size() != wanted.ranks.size();
  if (is_resized && !may_resize)
    return fmt::format("was written by a group of {} ranks, and this one has {} and no name of its own",
                       found.ranks.size(), wanted.ranks.size());
  if (!is_resized && !has_ranks(found, wanted.ranks))
    return "was written by a group of other ranks, which needs a name of its own";
  if (found.description != wanted.description)
    return fmt::format("is of '{}', and this run is of '{}'", found.description, wanted.description);
  return std::nullopt;
}

PartSummary PartSummary::of(ByteView part) {
  return {part.size(), digest(part),
          digest(part.first(std::min(part.size(), Layout::preamble_bytes(part).value_or(0))))};
}

Bytes Manifest::encode() const {
  BlockWriter writer;
  for (const uint64_t number : {id.run, uint64_t{id.incarnation}, id.count, id.step, first_run}) writer.put(number);
  writer.put_text(owner.program);
  writer.put_text(owner.description);
  writer.put(owner.digest_of_unknown_ranks);
  writer.put(uint64_t{parts.size()});
  for (size_t member = 0; member < parts.size(); ++member) {
    writer.put(owner.ranks.at(member));
    writer.put(parts[member]);
  }
  writer.put(job);
  writer.put(command);
  for (const uint64_t number : {outer, lineage, distance}) writer.put(number);
  return std::move(writer).seal(kManifestMagic, 1);
}

std::optional<Manifest> Manifest::decode(ByteView bytes) {
  std::optional<ValueReader> reader = unseal(kManifestMagic, bytes);
  if (!reader || length_of_block(kManifestMagic, bytes) != bytes.size()) return std::nullopt;
  ValueReader& values = *reader;
  const auto number = [&] { return values.get<uint64_t>(); };
  Manifest manifest;
  manifest.id = {number(), static_cast<Incarnation>(number()), number(), number()};
  manifest.first_run = number();
  manifest.owner = {values.get_text(), values.get_text(), {}, number()};
  for (uint64_t left = number(); left > 0 && !values.has_overrun(); --left) {
    manifest.owner.ranks.push_back(values.get<Rank>());
    manifest.parts.push_back(values.get<PartSummary>());
  }
  if (values.has_overrun() || manifest.parts.empty()) return std::nullopt;
  manifest.job = number();
  manifest.command = values.get<CommandIdentity>();
  manifest.outer = number();
  manifest.lineage = number();
  manifest.distance = number();
  return manifest;
}

}  // namespace halyard::archive
