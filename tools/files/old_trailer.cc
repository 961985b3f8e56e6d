#include "files/old_trailer.h"

#include "launcher/store/old_format.h"

namespace halyard::files {
namespace {

namespace record = launcher::record;
namespace encoding = launcher::encoding;

// Takes the fields in turn. Format 4 has added those that are given to `take_if_4`.
class OldFields {
 public:
  OldFields(ByteView encoded, bool is_format_4) : rest_(encoded), is_format_4_(is_format_4) {}

  void take(auto&... fields) { (encoding::take(rest_, fields), ...); }
  void take_if_4(auto&... fields) { is_format_4_ ? take(fields...) : void(); }
  bool is_at_end() const { return rest_.empty(); }

 private:
  ByteView rest_;
  bool is_format_4_;
};

std::optional<record::Receipt> take_receipt(OldFields& fields) {
  bool has_receipt = false, is_of_copy = false;
  fields.take(has_receipt);
  if (!has_receipt) return std::nullopt;
  record::Receipt receipt;
  struct {
    uint64_t distance, count;
    record::Stamp stamp;
    uint64_t step;
  } passed_over{};
  fields.take(receipt.run, receipt.layout, receipt.holders, receipt.voters, receipt.disks_lost, receipt.role);
  fields.take_if_4(receipt.witnesses, passed_over, receipt.held, is_of_copy);
  if (passed_over.stamp != record::Stamp()) receipt.abandoned = {passed_over.stamp};
  if (is_of_copy) receipt.kind = record::Receipt::Kind::kCopy;
  return receipt;
}

OldTrailer decode_old_trailer(ByteView encoded, bool is_format_4) {
  OldFields fields(encoded, is_format_4);
  OldTrailer old;
  auto& [label, receipt, digests, writer] = old.trailer;
  record::Checkpoint& checkpoint = label.checkpoint;
  record::Stamp parent;
  fields.take(checkpoint.id, checkpoint.step, checkpoint.members, checkpoint.world_ranks, checkpoint.redundancy,
              old.save.lineage);
  fields.take_if_4(old.save.distance, parent, checkpoint.parent_step, checkpoint.outer, checkpoint.outer_step,
                   checkpoint.name, checkpoint.command, checkpoint.is_task);
  fields.take(label.rank, label.shard, label.part_bytes, label.checksum, checkpoint.words);
  receipt = take_receipt(fields);
  fields.take(digests);
  if (!fields.is_at_end()) fields.take(writer);

  const auto mark_of = [](const record::Stamp& stamp, uint64_t step) {
    return OldSave::Mark{stamp.run, stamp.incarnation, stamp.count, step};
  };
  old.save.own = mark_of(checkpoint.id.stamp, checkpoint.step);
  if (parent != record::Stamp()) old.save.parent = mark_of(parent, checkpoint.parent_step);
  checkpoint.parent_count = parent.count;
  if (!is_format_4) checkpoint.command.arguments = checkpoint.words, checkpoint.is_task = checkpoint.id.world > 0;
  // A checkpoint of format 3 did not become a later job's by being copied, but only by being accepted.
  const bool was_accepted = receipt && receipt->kind == record::Receipt::Kind::kCommit;
  if (checkpoint.command.has_only_words() && !was_accepted) checkpoint.words = checkpoint.command.arguments;
  return old;
}

}  // namespace

std::optional<OldTrailer> OldTrailer::read(const Fd& file) try {
  namespace store = launcher::store;
  const store::LastBlock block = store::read_last_block(file);
  std::optional<archive::ValueReader> values = archive::unseal(store::kFormat4Magic, block.bytes);
  const bool is_format_4 = values.has_value();
  if (!is_format_4) values = archive::unseal(store::kFormat3Magic, block.bytes);
  if (!values) return std::nullopt;
  const std::string encoded = values->get_text();
  OldTrailer old = decode_old_trailer(std::as_bytes(std::span(encoded)), is_format_4);
  old.offset = block.offset;
  return old;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace halyard::files
