#include "archive/recut_dealer.h"

#include <cstring>

#include "archive/sealed_block.h"
#include "base/digest.h"

namespace halyard::archive {
namespace {

// A member lets its readers have 8 MiB on the way in all, and one reader 2 MiB.
constexpr size_t kMessagesOnTheirWay = 128;
constexpr size_t kMostOfOneReader = 32;
constexpr size_t kExcerptBytes = Courier::kMostBytes - kKiB;  // so that a field's excerpt is one message

// The section's boxes follow it, and then its bytes, unless those are all zeros.
struct ExcerptHead {
  uint64_t piece = 0;
  uint64_t offset = 0;
  Section::Kind kind{};
  uint64_t bytes = 0;
  FieldShape shape;
  uint32_t boxes = 0;
  uint32_t is_same_block = 0;
};
static_assert(std::has_unique_object_representations_v<ExcerptHead>);

bool is_all_zeros(ByteView bytes) {
  return bytes.empty() ||
         (bytes[0] == std::byte{0} && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

Section cells_of_within(const Section& found, const CellBox& box) {
  Section some{found.kind, 0, found.shape};
  for (const CellBox& each : found.boxes)
    if (const CellBox both = each.overlap(found.shape.block()).overlap(box); both.count() > 0)
      some.boxes.push_back(both);
  if (!some.boxes.empty()) some.bytes = found.bytes / row_bytes_of(found) * row_bytes_of(some);
  return some;
}

uint64_t digest_of_block(const Piece& piece) {
  return piece.section && piece.section->is_array() ? digest(bytes_of(piece.section->shape.block())) : 0;
}

}  // namespace

Dealer::Dealer(Rounds& rounds, Courier& courier, size_t parts, const std::vector<Piece>& own_pieces)
    : courier_(courier), self_(rounds.member()), parts_(parts) {
  const auto list = [](const std::vector<CellBox>& all) {
    const ByteView bytes = std::as_bytes(std::span(all));
    return Bytes(bytes.begin(), bytes.end());
  };
  reaches_ = boxes_in(rounds.run<CellBox>([&] { return reach_of(own_pieces, Reach::kWanted); }, list));
  std::ranges::transform(own_pieces, std::back_inserter(own_blocks_), digest_of_block);
}

// A reader whose file fails still ends each of its streams, or the others would wait for it.
void Dealer::deal(OpenPart* part, std::span<const size_t> readers, RecutTarget& target) {
  target_ = &target;
  peers_.clear();
  const std::vector<Piece> pieces = part ? pieces_by_name(*part->layout) : std::vector<Piece>();
  const CellBox given = reach_of(pieces, Reach::kGiven);
  std::vector<size_t> takers;  // this member first, so that the readers do not all begin with the same one
  for (size_t turn = 0; part && turn < reaches_.size(); ++turn)
    if (const size_t member = (self_ + turn) % reaches_.size();
        are_touching(given, reaches_[member]) || member % parts_ == part->number)
      takers.push_back(member), peers_[member].takes = true;
  for (const size_t reader : readers) peers_[reader].gives = true;
  peers_.erase(self_);
  half_window_ = std::clamp<size_t>(kMessagesOnTheirWay / std::max<size_t>(readers.size(), 1), 2, kMostOfOneReader) / 2;
  for (const auto& [member, peer] : peers_) {
    awaited_.push_back(member);
    if (peer.gives) ask(member);
  }

  std::optional<Error> error;
  for (const size_t member : takers) {
    try {
      for (size_t index = 0; !error && index < pieces.size(); ++index)
        if (member == self_)
          target.take(index, pieces[index], part->state);
        else
          deal_piece(member, index, {part->state, pieces[index]}, member % parts_ == part->number);
    } catch (const Error& thrown) {
      error = thrown;
    }
    if (member != self_) say(member, Word::kEnd);
  }
  while (!awaited_.empty()) hear();
  if (error) throw Error(*error);
}

void Dealer::ask(size_t reader) {
  for (ByteView rest = std::as_bytes(std::span(own_blocks_)); !rest.empty();) {
    const ByteView some = rest.first(std::min(rest.size(), kExcerptBytes));
    Bytes message(some.size() + 1, static_cast<std::byte>(Word::kBlocks));
    copy_bytes(some, message);
    courier_.send(reader, message);
    rest = rest.subspan(some.size());
  }
  say(reader, Word::kGrant, 2 * half_window_);
}

bool Dealer::has_same_block(size_t member, size_t index, const Piece& found) {
  const Peer& peer = peers_.at(member);
  while (!peer.has_granted) hear();
  const uint64_t block = digest_of_block(found);
  return block != 0 && (index + 1) * sizeof block <= peer.blocks.size() &&
         std::ranges::equal(bytes_of(block), ByteView(peer.blocks).subspan(index * sizeof block, sizeof block));
}

void Dealer::deal_piece(size_t member, size_t index, SavedPiece saved, bool gives_alike) {
  const std::optional<Section>& found = saved.piece.section;
  is_same_block_ = has_same_block(member, index, saved.piece);
  if (!found || found->kind == Section::Kind::kAlike) {
    for (size_t offset = 0; gives_alike && offset < saved.piece.bytes; offset += kExcerptBytes)
      send_excerpt(member, index, {Section::Kind::kAlike, std::min(kExcerptBytes, saved.piece.bytes - offset)}, offset,
                   [&](ByteSpan to) { copy_bytes(saved.at(offset, to.size()), to); });
    return;
  }
  const CellBox wanted = cells_within(reaches_[member], found->shape.grid_cells);
  if (found->kind == Section::Kind::kOtherGroupsField) return;
  if (is_same_block_) return deal_box(member, index, saved, found->shape.block_and_ghosts());
  if (found->is_array()) return deal_box(member, index, saved, cells_given_by(found->shape).overlap(wanted));
  if (const Section some = cells_of_within(*found, wanted); some.bytes > 0)
    send_excerpt(member, index, some, 0, [&](ByteSpan to) { take_section(*found, saved, some, to); });
}

// It goes in slabs along the slowest axis, or along the next if one plane is too large.
void Dealer::deal_box(size_t member, size_t index, SavedPiece saved, const CellBox& box) {
  const Section& found = saved.piece.section.value();
  const int64_t bytes = box.count() * found.shape.cell_bytes();
  if (bytes == 0) return;
  for (const int axis : {found.shape.axes[2], found.shape.axes[1], found.shape.axes[0]}) {
    if (box.length(axis) == 1 || std::cmp_less_equal(bytes, kExcerptBytes)) continue;
    const int64_t thickness = std::max<int64_t>(static_cast<int64_t>(kExcerptBytes) / (bytes / box.length(axis)), 1);
    for (CellBox slab = box; slab.low[axis] < box.high[axis]; slab.low[axis] += thickness) {
      slab.high[axis] = std::min(slab.low[axis] + thickness, box.high[axis]);
      deal_box(member, index, saved, slab);
    }
    return;
  }
  Section dense{found.kind, static_cast<uint64_t>(bytes), found.shape};
  dense.shape.first = box.low;
  dense.shape.cells = dense.shape.extent = box.lengths();
  dense.shape.origin = {}, dense.shape.ghost = {};
  send_excerpt(member, index, dense, 0, [&](ByteSpan to) { take_with_ghosts(found.shape, saved, dense.shape, to); });
}

void Dealer::send_excerpt(size_t member, size_t index, const Section& section, size_t offset,
                          FunctionRef<void(ByteSpan)> fill) {
  const ExcerptHead head{index,         offset,        section.kind,
                         section.bytes, section.shape, static_cast<uint32_t>(section.boxes.size()),
                         is_same_block_};
  const ByteView boxes = std::as_bytes(std::span(section.boxes));
  const size_t start = sizeof head + boxes.size();
  if (message_.size() <= start + section.bytes) message_.resize(start + section.bytes + 1);
  const ByteSpan message = message_, bytes = message.subspan(start, section.bytes);
  copy_bytes(bytes_of(head), message);
  copy_bytes(boxes, message.subspan(sizeof head));
  fill(bytes);
  const size_t end = is_all_zeros(bytes) ? start : start + bytes.size();
  for (size_t at = 0, length = 0; at < end; at += length) {
    while (peers_.at(member).credit == 0) hear();
    --peers_.at(member).credit;
    length = std::min(end - at, Courier::kMostBytes - 1);
    const auto word = static_cast<std::byte>(at + length == end ? Word::kRest : Word::kSome);
    const std::byte displaced = std::exchange(message[at + length], word);
    courier_.send(member, message.subspan(at, length + 1));
    message[at + length] = displaced;
  }
}

void Dealer::say(size_t member, Word word, uint8_t count) {
  courier_.send(member, std::array{static_cast<std::byte>(count), static_cast<std::byte>(word)});
}

void Dealer::hear() {
  auto [member, message] = courier_.receive(awaited_);
  Peer& peer = peers_.at(member);
  const auto word = static_cast<Word>(message.back());
  message.pop_back();
  if (word == Word::kBlocks) peer.blocks.insert(peer.blocks.end(), message.begin(), message.end());
  if (word == Word::kGrant) peer.credit += static_cast<size_t>(message[0]), peer.has_granted = true;
  if (word == Word::kThanks) peer.takes = false;
  if (word == Word::kEnd) peer.gives = false, say(member, Word::kThanks);
  if (word == Word::kSome || word == Word::kRest) {
    if (++peer.used % half_window_ == 0) say(member, Word::kGrant, half_window_);
    if (peer.unfinished.empty())
      peer.unfinished = std::move(message);
    else
      peer.unfinished.insert(peer.unfinished.end(), message.begin(), message.end());
    if (word == Word::kRest) take_excerpt(std::exchange(peer.unfinished, {}));
  }
  std::erase(awaited_, member);
  if (peer.gives || peer.takes) awaited_.push_back(member);
}

void Dealer::take_excerpt(Bytes excerpt) {
  const auto head = ValueReader(excerpt).get<ExcerptHead>();
  const size_t start = sizeof head + head.boxes * sizeof(CellBox);
  const Section section{head.kind, head.bytes, head.shape,
                        boxes_in(ByteView(excerpt).first(start).subspan(sizeof head))};
  excerpt.resize(start + head.bytes);
  SavedState state(excerpt);
  const Piece piece{"", start, head.bytes, section};
  if (head.is_same_block)
    target_->take_same_block(head.piece, piece, state);
  else
    target_->take(head.piece, piece, state, head.offset);
}

}  // namespace halyard::archive
