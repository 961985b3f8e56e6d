#include "archive/manifest.h"

#include <fmt/format.h>

#include "archive/names.h"
#include "archive/part.h"
#include "archive/sealed_block.h"
#include "base/digest.h"

namespace halyard::archive {
namespace {

constexpr Magic kManifestMagic{'H', 'A', 'L', 'Y', 'M', 'A', 'N', '5'};
constexpr Magic kMarkMagic{'H', 'A', 'L', 'Y', 'M', 'R', 'K', '5'};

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

void put_id(BlockWriter& writer, const CheckpointId& id) {
  for (const uint64_t number : {id.run, uint64_t{id.incarnation}, id.count, id.step}) writer.put(number);
}

CheckpointId get_id(ValueReader& reader) {
  const auto number = [&] { return reader.get<uint64_t>(); };
  return {number(), static_cast<Incarnation>(number()), number(), number()};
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
  put_id(writer, id);
  put_label(writer, label);
  writer.put_text(owner.program);
  writer.put_text(owner.description);
  writer.put(owner.digest_of_unknown_ranks);
  writer.put(uint64_t{parts.size()});
  for (size_t member = 0; member < parts.size(); ++member) {
    writer.put(owner.ranks.at(member));
    writer.put(parts[member]);
  }
  writer.put(command);
  writer.put(outer);
  return std::move(writer).seal(kManifestMagic, 1);
}

std::optional<Manifest> Manifest::decode(ByteView bytes) {
  std::optional<ValueReader> reader = unseal(kManifestMagic, bytes);
  if (!reader || length_of_block(kManifestMagic, bytes) != bytes.size()) return std::nullopt;
  ValueReader& values = *reader;
  const auto number = [&] { return values.get<uint64_t>(); };
  Manifest manifest{get_id(values), get_label(values).value_or(Label())};
  manifest.owner = {values.get_text(), values.get_text(), {}, number()};
  for (uint64_t left = number(); left > 0 && !values.has_overrun(); --left) {
    manifest.owner.ranks.push_back(values.get<Rank>());
    manifest.parts.push_back(values.get<PartSummary>());
  }
  manifest.command = values.get<CommandIdentity>();
  manifest.outer = number();
  if (values.has_overrun() || manifest.parts.empty()) return std::nullopt;
  return manifest;
}

Bytes encode_mark(const Label& label) {
  BlockWriter writer;
  put_label(writer, label);
  return std::move(writer).seal(kMarkMagic, 1);
}

std::optional<Label> decode_mark(ByteView bytes) {
  std::optional<ValueReader> reader = unseal(kMarkMagic, bytes);
  return reader ? get_label(*reader) : std::nullopt;
}

}  // namespace halyard::archive
