#include "archive/old_manifest.h"

#include "archive/sealed_block.h"
#include "base/digest.h"

namespace halyard::archive {

// Format 3 ends after the parts, and what it lacks is read as zeros.
std::optional<Manifest> decode_old_manifest(ByteView bytes) {
  constexpr Magic kMagic{'H', 'A', 'L', 'Y', 'M', 'A', 'N', '3'};
  std::optional<ValueReader> reader = unseal(kMagic, bytes);
  if (!reader || length_of_block(kMagic, bytes) != bytes.size()) return std::nullopt;
  ValueReader& values = *reader;
  const auto number = [&] { return values.get<uint64_t>(); };
  Manifest manifest{.id = get_id(values)};
  const uint64_t first_run = number();
  manifest.owner = {values.get_text(), values.get_text(), {}, number()};
  for (uint64_t left = number(); left > 0 && !values.has_overrun(); --left) {
    manifest.owner.ranks.push_back(values.get<Rank>());
    manifest.parts.push_back(values.get<PartSummary>());
  }
  if (values.has_overrun() || manifest.parts.empty()) return std::nullopt;
  const uint64_t job = number();
  manifest.command = values.get<CommandIdentity>();
  manifest.outer = number();
  const uint64_t lineage = number(), distance = number();
  const CheckpointId& id = manifest.id;
  const uint64_t work = lineage != 0 ? lineage : first_run;
  manifest.label = {
      work, job, {mix(work, id.run, id.incarnation), id.count}, id.step, distance != 0 ? distance : id.step};
  return manifest;
}

}  // namespace halyard::archive
