#include "launcher/store/links.h"

namespace halyard::launcher::store {

// The mesh drops what it cannot queue, so the pieces and the answers for one host must fit in its queue together.
// Damage loses all that follows it, so then only a few messages are worth sending.
size_t Links::most_in_flight(Token host) const {
  constexpr size_t kMessagesBesideDamage = 4;
  const uint64_t blocks = context_.damage.most_blocks(host, context_.now);
  return std::min<size_t>(2 * context_.config.window,
                          blocks < kMostBlocksInMessage ? kMessagesBesideDamage * blocks * kBlockBytes : 64 * kMiB);
}

void Links::note_blocks(Token host) {
  note_progress(host);
  Link& link = links_[host];
  if (link.told_at > context_.now - kFirstRetry) return;
  link.told_at = context_.now;
  context_.send(host, Working{});
}

bool Links::has_room_for_piece(Token host) { return links_[host].piece_bytes < most_in_flight(host); }

bool Links::has_room_for_read(Token host) { return links_[host].read_bytes < most_in_flight(host); }

uint64_t Links::ask(Token host, ReadBlocks read) {
  Link& link = links_[host];
  if (link.questions.empty()) link.waiting_since = context_.now, link.probe_at = context_.now + kFirstRetry;
  read.number = ++questions_;
  link.read_bytes += link.questions[read.number] = read.count * kBlockBytes;
  context_.send(host, read);
  return read.number;
}

void Links::note_answer(Token host, uint64_t number) {
  Link& link = links_[host];
  for (auto each = link.questions.begin(); each != link.questions.end() && each->first <= number;) {
    link.read_bytes -= each->second;
    each = link.questions.erase(each);
    link.waiting_since = context_.now;
    link.probe_at = context_.now + kFirstRetry;
  }
}

Duration Links::unanswered_for(Token host) {
  const Link& link = links_[host];
  return link.questions.empty() ? 0s : context_.now - std::max(link.waiting_since, link.progress_at);
}

Time Links::poll() {
  std::erase_if(links_,
                [&](const auto& each) { return each.second.piece_bytes == 0 && !context_.record->member(each.first); });
  Time next = kNever;
  for (auto& [host, link] : links_) {
    if (link.questions.empty()) continue;
    link.probe_at = std::min(link.probe_at, context_.damage.ask_at(host, link.probed_at));
    if (context_.now >= link.probe_at) {
      link.probed_at = context_.now;
      context_.send(host, ReadBlocks{.number = ++questions_});
      link.probe_at = context_.now + std::clamp(context_.now - link.waiting_since, kFirstRetry, kLongestRetry);
    }
    next = std::min(next, link.probe_at);
  }
  return next;
}

}  // namespace halyard::launcher::store
