#include "files/old_manifest.h"

#include "archive/old_files.h"
#include "archive/sealed_block.h"
#include "base/digest.h"

namespace halyard::files {

// Format 3 ends after the parts, and what it lacks is read as zeros.
std::optional<OldManifest> OldManifest::decode(ByteView bytes) {
  using namespace archive;
  if (!is_old_manifest(bytes)) return std::nullopt;
  ValueReader values = unseal(kOldManifestMagic, bytes).value();
  const auto number = [&] { return values.get<uint64_t>(); };
  const CheckpointId id{number(), static_cast<Incarnation>(number()), number(), number()};
  const uint64_t first_run = number();
  Manifest manifest{.id = id, .owner = {values.get_text(), values.get_text(), {}, number()}};
  for (uint64_t left = number(); left > 0 && !values.has_overrun(); --left) {
    manifest.owner.ranks.push_back(values.get<Rank>());
    manifest.parts.push_back(values.get<PartSummary>());
  }
  if (values.has_overrun() || manifest.parts.empty()) return std::nullopt;

  OldSave save{.own = {id.run, id.incarnation, id.count, id.step}, .job = number()};
  manifest.command = values.get<CommandIdentity>();
  manifest.outer = number();
  save.lineage = number();
  save.distance = number();
  if (save.lineage == 0) {  // it gets the one that format 4 gave to its descendants
    const std::string owner = manifest.owner.program + '\n' + manifest.owner.description;
    save.lineage = mix(first_run, digest(std::as_bytes(std::span(owner))), manifest.command.key());
  }
  return OldManifest{std::move(manifest), save};
}

}  // namespace halyard::files
