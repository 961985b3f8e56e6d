// Non-blocking puts and gets that are left to a quiet, a barrier or the end of a context, which fails.
//
// When that returns, the sources are spoilt, and half of the time made unreadable. The puts must land all the same,
// once and in their fences' order, and nothing may touch the buffers again. Another thread's blocking gets must be
// whole.
#pragma once

#include <future>
#include <span>

#include "team.h"

namespace audit {

class AbandonedPuts {
 public:
  // Sends `stamp` to every member that will take it.
  AbandonedPuts(const Team& team, const Recorder& recorder, uint64_t stamp);
  AbandonedPuts(const AbandonedPuts&) = delete;
  ~AbandonedPuts();

  // Records whether the buffers have been left alone.
  void inspect();

 private:
  static constexpr size_t kSourceWords = sizeof(PeerArea::abandoned_data) / 8, kDecoyWords = 512, kReplyWords = 4096;

  bool send(halyard_context context, int member, uint64_t stamp) const;
  void await_arrival(halyard_context context, const std::vector<int>& targets, uint64_t stamp) const;
  int fetch_from_each(halyard_context context) const;
  std::span<uint64_t> reply(int member) const;

  const Team& team_;
  const Recorder& recorder_;
  std::span<uint64_t> words_;  // the source, the decoy, a reply from each member, and a word fetched from each
  uint64_t digest_ = 0;
  std::future<int> gets_cut_short_;
};

}  // namespace audit
