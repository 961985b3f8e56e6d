#include "launcher/store/format_3.h"

namespace halyard::launcher::store {

Trailer decode_format_3(ByteView encoded) {
  const auto take = [&](auto&... fields) { (encoding::take(encoded, fields), ...); };
  Trailer trailer;
  Label& label = trailer.label;
  Checkpoint& checkpoint = label.checkpoint;
  take(checkpoint.id, checkpoint.step, checkpoint.members, checkpoint.world_ranks, checkpoint.redundancy,
       checkpoint.lineage);
  take(label.rank, label.shard, label.part_bytes, label.checksum, trailer.command);
  if (encoding::taken<bool>(encoded)) {
    record::Receipt& receipt = trailer.receipt.emplace();
    take(receipt.run, receipt.layout, receipt.holders, receipt.voters, receipt.disks_lost, receipt.role);
  }
  trailer.digests = encoding::decode<std::vector<uint64_t>>(encoded);
  checkpoint.distance = record::steps_between(0, checkpoint.step);
  checkpoint.command.arguments = trailer.command;
  checkpoint.is_task = checkpoint.id.world > 0;
  return trailer;
}

}  // namespace halyard::launcher::store
