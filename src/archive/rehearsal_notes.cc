#include "archive/rehearsal_notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <iomanip>

#include "base/error.h"
#include "base/text.h"

namespace halyard::archive {
namespace {

std::ostream& operator<<(std::ostream& stream, Moment moment) { return stream << moment.step << ' ' << moment.is_end; }
std::istream& operator>>(std::istream& stream, Moment& moment) { return stream >> moment.step >> moment.is_end; }

std::ofstream create_with_folders(const std::filesystem::path& file) {
  std::filesystem::create_directories(file.parent_path());
  std::ofstream stream(file);
  stream.imbue(std::locale::classic());  // the program's may group digits
  return stream;
}

void end_line(std::ostream& stream, const std::filesystem::path& file) {
  if (!(stream << '\n').flush()) fail_errno("write " + file.string());
}

std::vector<uint64_t> numbers_in(const std::filesystem::path& folder) {
  std::vector<uint64_t> numbers;
  if (std::filesystem::exists(folder))
    for (const auto& entry : std::filesystem::directory_iterator(folder))
      numbers.push_back(parse_integer(entry.path().filename().native(), 0, UINT64_MAX));
  std::ranges::sort(numbers);
  return numbers;
}

// A rank may have been killed in the middle of a line.
void read_notes(std::istream& stream, Notes& notes) {
  stream >> std::quoted(notes.object_name);
  while (stream.get() == ' ') stream >> std::quoted(notes.arrays.emplace_back());
  for (Notes::Row row{.digests = std::vector<uint64_t>(notes.arrays.size())}; stream >> row.moment >> row.time;) {
    for (uint64_t& digest : row.digests) stream >> digest;
    if (stream.get() == '\n') notes.rows.push_back(row);
  }
}

}  // namespace

NoteWriter::NoteWriter(std::filesystem::path file, const Notes& heading) : file_(std::move(file)) {
  std::ofstream stream = create_with_folders(file_);
  stream << std::quoted(heading.object_name);
  for (const std::string& array : heading.arrays) stream << ' ' << std::quoted(array);
  end_line(stream, file_);
  rows_ = Fd(open(file_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!rows_) fail_errno("open " + file_.string());
}

void NoteWriter::add(Moment moment, const std::vector<uint64_t>& digests) {
  std::string row = fmt::format("{} {:d} {}", moment.step, moment.is_end, now().time_since_epoch().count());
  for (const uint64_t digest : digests) row += fmt::format(" {}", digest);
  if (dprintf(rows_.get(), "%s\n", row.c_str()) < 0) fail_errno("write " + file_.string());
}

void RehearsalFolder::set_stop(uint64_t object, Stop stop) const {
  const std::filesystem::path file = place_of("stops", object);
  std::ofstream stream = create_with_folders(file);
  end_line(stream << stop.moment << ' ' << stop.kind << ' ' << stop.pause.count(), file);
}

std::optional<Stop> RehearsalFolder::stop(uint64_t object) const {
  std::ifstream stream(place_of("stops", object));
  stream.imbue(std::locale::classic());
  Stop stop;
  int kind = 0;
  Duration::rep pause = 0;
  if (!(stream >> stop.moment >> kind >> pause)) return std::nullopt;
  stop.kind = static_cast<Stop::Kind>(kind);
  stop.pause = Duration(pause);
  return stop;
}

void RehearsalFolder::set_last_step(uint64_t object, uint64_t step) const {
  const std::filesystem::path file = place_of("last-steps", object);
  std::ofstream stream = create_with_folders(file);
  end_line(stream << step, file);
}

std::optional<uint64_t> RehearsalFolder::last_step(uint64_t object) const {
  std::ifstream stream(place_of("last-steps", object));
  std::string word;
  return stream >> word ? std::optional<uint64_t>(parse_integer(word, 0, UINT64_MAX)) : std::nullopt;
}

void RehearsalFolder::set_changed_files(const ChangedFiles& of_this_process) const {
  std::ofstream stream = create_with_folders(place_of("files", getpid()));
  for (const auto& [path, length] : of_this_process) stream << std::quoted(path) << ' ' << length << '\n';
}

ChangedFiles RehearsalFolder::changed_files() const {
  ChangedFiles files;
  for (const uint64_t process : numbers_in(path_ / "files")) {
    std::ifstream stream(place_of("files", process));
    std::string path;
    for (uint64_t length = 0; stream >> std::quoted(path) >> length;)
      if (const auto [known, is_new] = files.emplace(path, length); length < known->second) known->second = length;
  }
  return files;
}

NoteWriter RehearsalFolder::begin_notes(uint64_t object, Rank rank, const Notes& heading) const {
  return {place_of("notes", object) / std::to_string(rank) / std::to_string(heading.incarnation), heading};
}

std::vector<uint64_t> RehearsalFolder::objects() const { return numbers_in(path_ / "notes"); }

std::vector<Rank> RehearsalFolder::ranks(uint64_t object) const {
  const std::vector<uint64_t> numbers = numbers_in(place_of("notes", object));
  return {numbers.begin(), numbers.end()};
}

std::vector<Notes> RehearsalFolder::notes(uint64_t object, Rank rank) const {
  const std::filesystem::path folder = place_of("notes", object) / std::to_string(rank);
  std::vector<Notes> all;
  for (const uint64_t incarnation : numbers_in(folder)) {
    std::ifstream stream(folder / std::to_string(incarnation));
    all.emplace_back().incarnation = incarnation;
    read_notes(stream, all.back());
  }
  return all;
}

}  // namespace halyard::archive
