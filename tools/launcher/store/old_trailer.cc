#include "launcher/store/old_trailer.h"

#include "archive/sealed_block.h"
#include "base/digest.h"

namespace halyard::launcher::store {

std::optional<Trailer> decode_old_trailer(ByteView block) {
  std::optional<archive::ValueReader> values = archive::unseal({'H', 'A', 'L', 'Y', 'S', 'T', 'R', '4'}, block);
  const bool is_4 = values.has_value();
  if (!is_4) values = archive::unseal({'H', 'A', 'L', 'Y', 'S', 'T', 'R', '3'}, block);
  if (!values) return std::nullopt;
  const std::string text = values->get_text();
  ByteView encoded = std::as_bytes(std::span(text));
  const auto take = [&](auto&... fields) { (encoding::take(encoded, fields), ...); };

  Trailer trailer;
  Checkpoint& checkpoint = trailer.label.checkpoint;
  archive::Label& label = checkpoint.label;
  record::Stamp parent;
  take(checkpoint.id, checkpoint.step, checkpoint.members, checkpoint.world_ranks, checkpoint.redundancy, label.work);
  if (is_4)
    take(label.distance, parent, checkpoint.parent_step, checkpoint.outer, checkpoint.outer_step, checkpoint.name,
         checkpoint.command, checkpoint.is_task);
  take(trailer.label.rank, trailer.label.shard, trailer.label.part_bytes, trailer.label.checksum, checkpoint.words);
  bool is_accepted = false;
  if (encoding::taken<bool>(encoded)) {
    record::Receipt& receipt = trailer.receipt.emplace();
    take(receipt.run, receipt.layout, receipt.holders, receipt.voters, receipt.disks_lost, receipt.role);
    std::array<uint64_t, 6> passed_over{};  // a distance, a count, a stamp and a step
    bool is_of_copy = false;
    if (is_4) take(receipt.witnesses, passed_over, receipt.held, is_of_copy);
    if (passed_over[2] != 0) receipt.abandoned = {{passed_over[2], passed_over[3], passed_over[4]}};
    if (is_of_copy) receipt.kind = record::Receipt::Kind::kCopy;
    is_accepted = !is_of_copy;
  }
  take(trailer.digests);
  if (!encoded.empty()) take(trailer.writer);

  if (!is_4) {
    label.distance = std::min(checkpoint.step, -checkpoint.step);
    checkpoint.command.arguments = checkpoint.words;
    checkpoint.is_task = checkpoint.id.world > 0;
  }
  if (checkpoint.command.has_only_words() && !is_accepted) checkpoint.words = checkpoint.command.arguments;
  const auto point_of = [&](const record::Stamp& stamp) {
    return archive::Point{mix(label.work, stamp.run, stamp.incarnation), stamp.count};
  };
  label.point = point_of(checkpoint.id.stamp);
  label.step = checkpoint.step;
  checkpoint.parent_count = parent.count;
  if (parent != record::Stamp()) label.ancestry = {point_of(parent)};
  return trailer;
}

}  // namespace halyard::launcher::store
