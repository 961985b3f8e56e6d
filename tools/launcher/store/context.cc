#include "launcher/store/context.h"

namespace halyard::launcher::store {

std::vector<Outgoing> bundle(std::vector<Outgoing> messages) {
  constexpr size_t kLongestBundle = 512 * kKiB;
  std::vector<Outgoing> bundles;
  std::map<std::pair<Token, Channel>, size_t> latest;
  for (Outgoing& each : messages) {
    const auto [found, is_first] = latest.try_emplace({each.to, each.channel});
    if (is_first || each.goes_alone || bundles[found->second].message.size() + each.message.size() > kLongestBundle) {
      found->second = bundles.size();
      bundles.push_back(std::move(each));
    } else {
      Bytes& joined = bundles[found->second].message;
      joined.insert(joined.end(), each.message.begin(), each.message.end());
    }
  }
  return bundles;
}

std::vector<Body> unbundle(Bytes message) {
  const auto kept = std::make_shared<const Bytes>(std::move(message));
  std::vector<Body> bodies;
  for (ByteView rest = *kept; !rest.empty();) {
    encoding::take(rest, bodies.emplace_back());
    if (auto* piece = std::get_if<Piece>(&bodies.back())) piece->message = kept;
  }
  return bodies;
}

const record::Saved* Context::saved(const CheckpointId& id) const {
  const std::optional<record::Saved>& latest = catalog().object(id.world, id.object).saved;
  return latest && latest->checkpoint.id == id ? &*latest : nullptr;
}

bool Context::has_own_words(const Checkpoint& checkpoint) const {
  return checkpoint.words == config.words &&
         (!checkpoint.command.is_known() || checkpoint.is_task == record->has_tasks());
}

bool Context::is_news(const Checkpoint& found) const {
  const auto& [world, id, stamp] = found.id;
  if (record->has_tasks() ? record->tasks.done.contains(world) : world != 0) return false;
  if (stamp.run == catalog().of(world).run) return false;
  if (catalog().may_resume(world, id)) return true;
  const record::StoredObject& object = catalog().object(world, id);
  return is_late_work(object, found.label) || object.is_in_doubt(found);
}

std::string Context::name_of(Token host) const {
  const record::Member* member = record->member(host);
  if (!member) return "a host that has left the job";
  return member->index == kNoHost ? "a spare" : fmt::format("host {}", member->index);
}

void Context::send(Token to, Body body) {
  if (to == config.self) return to_self.push_back(std::move(body));
  const auto* piece = std::get_if<Piece>(&body);
  const auto* blocks = std::get_if<Blocks>(&body);
  constexpr size_t kRoomForFields = 256;  // and for those that the transport appends, so that the bytes are copied once
  Bytes message;
  message.reserve(kRoomForFields + (piece ? piece->bytes.size() : blocks && blocks->bytes ? blocks->bytes->size() : 0));
  encoding::put(message, body);
  outbox.push_back({to,
                    piece || blocks || std::holds_alternative<HandedFile>(body) ? Channel::kShards : Channel::kStore,
                    std::move(message), damage.is_damaging(to, now)});
}

void Context::send(Token to, const Piece& piece, ByteView stripes) {
  const uint64_t first = piece.first + piece.unchanged;
  const size_t bytes = piece.label.bytes(first + piece.changed) - piece.label.bytes(first);
  Bytes message = encoding::encode(Body(piece));
  message.resize(message.size() - sizeof(encoding::Length));  // of `bytes`, which are the last field
  encoding::put(message, static_cast<encoding::Length>(bytes));
  const size_t size = message.size() + bytes;
  message.reserve(size + encoding::kRoomAtEnd);
  encode_shard(piece.label.shard, stripes, message);
  HALYARD_ASSERT(piece.bytes.empty() && message.size() == size);
  if (to == config.self) return to_self.push_back(std::move(unbundle(std::move(message)).front()));
  outbox.push_back({to, Channel::kShards, std::move(message), damage.is_damaging(to, now)});
}

void Context::warn(const std::string& sentence) {
  constexpr size_t kWarningsRemembered = 64;
  if (std::ranges::count(warned, sentence) > 0) return;
  if (warned.size() == kWarningsRemembered) warned.pop_front();
  warned.push_back(sentence);
  warnings.push_back(sentence);
}

}  // namespace halyard::launcher::store
