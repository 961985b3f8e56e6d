// What one store has in flight to and from each other. All its parts share one way to a host, so a part whose messages
// are only queued behind those of others is neither asked for again nor given up.
#pragma once

#include "launcher/store/context.h"

namespace halyard::launcher::store {

class Links {
 public:
  explicit Links(Context& context) : context_(context) {}

  // Data has come from that host, or its disk is at work.
  void note_progress(Token host) { links_[host].progress_at = context_.now; }
  // Its pieces may be queued behind these blocks, so it is told now and then that they are arriving.
  void note_blocks(Token host);
  Time progress_at(Token host) { return links_[host].progress_at; }
  // It has taken data, or its disk is at work. A way may work in only one direction.
  void note_taken(Token host) { links_[host].taken_at = context_.now; }
  Time taken_at(Token host) { return links_[host].taken_at; }

  bool has_room_for_piece(Token host);
  void add_piece(Token host, size_t bytes) { links_[host].piece_bytes += bytes; }
  void remove_piece(Token host, size_t bytes) { links_[host].piece_bytes -= bytes; }

  bool has_room_for_read(Token host);
  // Sends it, and returns its number.
  uint64_t ask(Token host, ReadBlocks read);
  // A host answers in order, so this settles all earlier questions too: they or their answers were lost.
  void note_answer(Token host, uint64_t number);
  bool is_pending(Token host, uint64_t number) { return links_[host].questions.contains(number); }
  // For how long a question has been waiting with no progress.
  Duration unanswered_for(Token host);

  // Finds out which questions were lost. Returns when it should next be called.
  Time poll();

 private:
  struct Link {
    Time progress_at = kLongAgo;
    Time taken_at = kLongAgo;
    Time told_at = kLongAgo;
    size_t piece_bytes = 0;
    std::map<uint64_t, size_t> questions;  // the bytes that each asks for
    size_t read_bytes = 0;                 // their sum
    Time waiting_since{};
    Time probe_at{};
    Time probed_at = kLongAgo;
  };

  size_t most_in_flight(Token host) const;

  Context& context_;
  std::map<Token, Link> links_;
  uint64_t questions_ = 0;
};

}  // namespace halyard::launcher::store
