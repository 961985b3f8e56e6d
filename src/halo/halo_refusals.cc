// Keeps a start that one member has refused, and does not repeat, from shifting a halo object's later steps. The
// member's next strips follow a note of what it has missed, and both ends of each edge compare that with their own.
// A member that may have missed a step or not could agree with each of two neighbours that differ. So it keeps what all
// their notes have in common, and passes that on with its next strips.
#include <algorithm>

#include "base/digest.h"
#include "collective/groups.h"
#include "halo/box_copy.h"
#include "halo/halo.h"

namespace halyard {
namespace {

// A broken group needs no note, since its recovery resets every object. So one that cannot have its note is broken.
void note_or_break(Group& group, FunctionRef<void()> note) {
  try {
    const Group::UseGuard use(group);
    note();
  } catch (const Error&) {
    group.state().break_after_own_error();
  }
}

}  // namespace

void Halo::note_unnamed_start(const Groups& groups) {
  const auto start = std::make_shared<UnnamedStart>();
  for (const std::shared_ptr<Group>& group : groups.living_groups()) {
    note_or_break(*group, [&] {
      const std::lock_guard lock(group->attachments().mutex);
      for (const auto& attachment : group->attachments().living)
        if (auto* const halo = dynamic_cast<Halo*>(attachment.get()))
          halo->refused_.add([&] { return halo->digest_sources(); }, start);
    });
  }
}

// A second start of the cells that are on their way already is of the present step, and leaves nothing to repeat.
void Halo::note_refused_start() {
  const auto read = [&] {
    RefusedStarts::Digests digests = digest_sources();
    const auto is_as_sent = [&](uint32_t section) {
      return digests[section] == digest_section([&](size_t edge) {
               const EdgeBuffers& buffers = edges_[edge].buffers;
               return buffers.sent_section(buffers.outgoing(step_ % 2), section);
             });
    };
    if (is_started() && !digests.empty() && std::ranges::all_of(selection_, is_as_sent)) digests.clear();
    return digests;
  };
  note_or_break(group_, [&] { refused_.add(read, nullptr); });
}

uint64_t Halo::digest_section(FunctionRef<ByteView(size_t edge)> part) const {
  uint64_t result = 0;
  for (const size_t edge : send_order_) result = mix(result, digest(part(edge)));
  return result;
}

RefusedStarts::Digests Halo::digest_sources() const {
  RefusedStarts::Digests digests(descriptions_.empty() ? 0 : descriptions_[0].sections.size());
  PrivatePages copy;
  for (size_t section = 0; section < digests.size(); ++section) {
    digests[section] = digest_section([&](size_t edge) {
      copy = PrivatePages(descriptions_[edge].sections[section].send_bytes);
      if (owner_.peek)
        owner_.peek(edge, section, copy.span());
      else if (const PrivatePages& outbox = edges_[edge].program_outbox)
        BoxCopy({}, {}, {1, 1, 1}, std::ssize(copy.span()), {0, 1, 2}).peek(copy.data(), outbox.data());
      return copy.span();
    });
  }
  return digests;
}

// The fence makes the notes land before the strips' signals.
void Halo::announce_missed_starts() {
  if (const MissedCalls starts = refused_.take(selection_, [&] { return digest_sources(); }); starts.most != 0)
    missed_ = {step_ + 1, starts, group_.agent().self().rank, true};
  if (!std::exchange(missed_.is_news, false)) return;
  const EdgeNotes::Missed note{step_ + 1, missed_.starts, static_cast<uint32_t>(step_ + 1 - missed_.exchange),
                               missed_.gone_on};
  const size_t offset = offsetof(EdgeNotes, missed) + step_ % 2 * sizeof note;
  for (const size_t index : send_order_) {
    const Edge& edge = edges_[index];
    group_.agent().transfers().put(group_.context(), edge.rank, edge.destination.notes + offset, bytes_of(note),
                                   nullptr, Buffer::kCopied);
  }
  group_.context().fence();
}

void Halo::require_same_step(const Edge& edge) {
  const uint64_t exchange = step_ + 1;
  const EdgeNotes::Missed& note = edge.buffers.notes().missed[step_ % 2];
  const bool has_note = note.exchange == exchange;
  if (missed_.exchange == exchange) return narrow(missed_, has_note && note.age == 0 ? note : EdgeNotes::Missed());
  if (!has_note) return;
  if (Missed none{.exchange = exchange}; note.age == 0) return narrow(none, note);
  if (exchange - note.age == missed_.exchange) narrow(missed_, note);
}

void Halo::narrow(Missed& own, const EdgeNotes::Missed& theirs) {
  own.is_news |= theirs.starts.least > own.starts.least || theirs.starts.most < own.starts.most;
  if (theirs.starts.least > own.starts.least) own.gone_on = theirs.gone_on;
  own.starts = {std::max(own.starts.least, theirs.starts.least), std::min(own.starts.most, theirs.starts.most)};
  if (own.starts.least <= own.starts.most) return;
  fail(HALYARD_MISMATCH,
       "rank {} had a start refused before exchange {}, and has gone on with other cells, so it is a step away from "
       "other "
       "members; repeat a refused start before changing the cells, and call halyard_recover now",
       own.gone_on, own.exchange);
}

}  // namespace halyard
