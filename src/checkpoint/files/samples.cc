#include "checkpoint/files/samples.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/file_names.h"
#include "base/handles.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

Bytes sample_of(const std::string& name, uint64_t offset, size_t bytes) {
  if (bytes == 0) return {};
  const Fd file(open(path_of_file(name).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  Bytes sample(bytes);
  sample.resize(file ? std::max<ssize_t>(pread(file.get(), sample.data(), bytes, static_cast<off_t>(offset)), 0) : 0);
  return sample;
}

Bytes sample_before(const std::string& name, uint64_t length) {
  const size_t bytes = std::min(kFileSampleBytes, length);
  return sample_of(name, length - bytes, bytes);
}

// Data may also be the same throughout, and a short match may be luck.
bool repeats_its_end(const std::string& name, uint64_t length) {
  const size_t bytes = std::min(kSearchedFileBytes, length);
  const Bytes old = sample_of(name, length - bytes, bytes), added = sample_of(name, length, kFileSampleBytes);
  constexpr size_t kWord = 8;
  if (added.empty() || (added.size() > kWord && std::equal(added.begin() + kWord, added.end(), added.begin())))
    return false;
  for (ByteView rest = old; rest.size() >= std::min(added.size(), kWord); rest = rest.subspan(1))
    if (const size_t common = std::min(rest.size(), added.size()); std::memcmp(rest.data(), added.data(), common) == 0)
      return true;
  return false;
}

bool ends_a_line(const std::string& name, uint64_t length) {
  const Bytes end = sample_before(name, length);
  return !end.empty() && end.back() == std::byte{'\n'} && std::ranges::count(end, std::byte{}) == 0;
}

std::optional<WrittenWord> WrittenWord::of(const std::string& name, uint64_t length) {
  const size_t word = length % 8 == 0 ? 8 : length % 4 == 0 ? 4 : 1;
  if (length < word) return std::nullopt;
  const Bytes filling = sample_of(name, length - word, word);
  const Bytes start = sample_of(name, 0, std::min(kSearchedFileBytes, length));
  for (size_t end = start.size() / word * word; end > 0; end -= word)
    if (!std::ranges::equal(ByteView(start).subspan(end - word, word), filling))
      return WrittenWord{end - word, sample_of(name, end - word, word)};
  return std::nullopt;
}

bool WrittenWord::is_filled_again(const std::string& name, uint64_t length) const {
  const Bytes present = sample_of(name, offset, word.size());
  return present != word && present == sample_of(name, length - word.size(), word.size());
}

}  // namespace halyard::checkpoint
