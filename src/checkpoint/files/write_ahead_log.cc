#include "checkpoint/files/write_ahead_log.h"

#include <endian.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/handles.h"
#include "checkpoint/files/file_notes.h"
#include "checkpoint/files/flush.h"
#include "checkpoint/files/open_calls.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// As SQLite's description of its files has them. Numbers have their high byte first.
struct LogHead {
  uint32_t magic, version, page_bytes, sequence;
  uint64_t salts, checksum;
};
struct FrameHead {
  uint32_t page, pages_if_committed;
  uint64_t salts, checksum;
};

}  // namespace

bool has_write_ahead_log(int database) {
  return has_mark(database, 0, kMarkOfSqlite) && has_mark(database, kPlaceOfWriteVersion, "\2");
}

bool is_log_idle(const std::string& name) {
  constexpr off_t kWritersByte = 120;
  return is_unlocked(descriptor_for_reading(facts_of_file(name + kEndOfLocks)), kWritersByte);
}

bool serves_open_database(const std::string& name) {
  return (name.ends_with(kEndOfLog) || name.ends_with(kEndOfLocks)) &&
         has_write_ahead_log(descriptor_for_reading(facts_of_file(name.substr(0, name.rfind('-')))));
}

// Frames with other salts are left from before the log was last begun anew.
std::optional<Fill> fill_with_log(const std::string& name, int database) {
  const Fd log(has_write_ahead_log(database) ? open(path_of_file(name + kEndOfLog).c_str(), O_RDONLY | O_CLOEXEC) : -1);
  LogHead head{};
  if (!log || pread(log.get(), &head, sizeof head, 0) != sizeof head) return std::nullopt;
  const off_t page_bytes = be32toh(head.page_bytes);
  std::map<off_t, off_t> committed, waiting;  // places in the log, by those in the database
  off_t length = 0, at = sizeof head;
  for (FrameHead frame{}; pread(log.get(), &frame, sizeof frame, at) == sizeof frame && frame.salts == head.salts;
       at += page_bytes) {
    at += sizeof frame;
    waiting[(off_t{be32toh(frame.page)} - 1) * page_bytes] = at;
    if (frame.pages_if_committed == 0) continue;
    length = be32toh(frame.pages_if_committed) * page_bytes;
    for (const auto& [place, source] : std::exchange(waiting, {})) committed[place] = source;
  }
  if (length <= 0) return std::nullopt;
  std::string end(std::min<uint64_t>(length, kMeasuredContainerBytes), 0);
  const off_t first = length - std::ssize(end);
  if (pread(database, end.data(), end.size(), first) < 0) return std::nullopt;
  for (const auto& [place, source] : committed)
    if (place >= first && place + page_bytes <= length && pread(log.get(), &end[place - first], page_bytes, source) < 0)
      return std::nullopt;
  return Fill{static_cast<uint64_t>(length), Fill::blanks_in(end)};
}

}  // namespace halyard::checkpoint
