// A restore from the hosts' stores, of a checkpoint that has other blocks or other members.
#include "archive/recut.h"
#include "checkpoint/storage/storage.h"

namespace halyard::checkpoint {
namespace {

class MessageCourier final : public archive::Courier {
 public:
  static_assert(kMostBytes < Messages::kMaxBytes);

  explicit MessageCourier(Session& session) : messenger_(session, Topic::kRecut) { messenger_.set_urgent(true); }

  void send(size_t member, ByteView message) override { messenger_.send(static_cast<Member>(member), message); }
  std::pair<size_t, Bytes> receive(std::span<const size_t> members) override {
    return messenger_.receive_piece(members);
  }

 private:
  Messenger messenger_;
};

}  // namespace

// Not into the spare snapshot, since a damaged checkpoint from the directory may yet be read into that.
void Storage::recut_from_store(Loaded& loaded) {
  const Members& members = session_.group().members();
  archive::Rounds rounds(team_, members.ranks(), members.self());
  restored_file_ = {};
  loaded.part = {};
  loaded.notes.clear();
  loaded.former_inputs.clear();
  loaded.buffer = PrivatePages::huge(layout_.state_bytes());
  const ByteSpan state = loaded.buffer.span().first(layout_.state_bytes());
  loaded.state = loaded.recut = state;
  Loaded part;
  PrivatePages expanded;
  const auto read = [&](size_t member, archive::UsePart use) {
    const auto place = static_cast<Member>(member);
    expanded = {};
    part = find_in_memory(true, session_.is_whole_job() ? place : members.rank_of(place));
    if (!part.state || !part.layout || part.count != loaded.count) return false;
    loaded.notes[member] = part.layout->notes();
    archive::add_inputs(loaded.former_inputs, part.former_inputs);
    const size_t start = part.layout->preamble().size();
    archive::SavedState saved = part.part.from(start);
    if (part.part_bytes >= part.layout->part_bytes()) return use(*part.layout, saved), true;
    expanded = PrivatePages::huge(part.layout->state_bytes());
    expand_state(*part.layout, saved.at(0, part.part_bytes - start), expanded.span(), [&] { session_.check(); });
    return use(*part.layout, archive::SavedState(expanded.span())), true;
  };
  MessageCourier courier(session_);
  if (archive::recut(rounds, loaded.members, layout_, state, read, loaded.gaps, &courier)) return;
  loaded = {.origin = HALYARD_ORIGIN_LOST,
            .count = loaded.count,
            .label = loaded.label,
            .loss = fmt::format("the checkpoint of step {} has been lost: a part cannot be rebuilt", loaded.step)};
}

}  // namespace halyard::checkpoint
