#include "checkpoint/files/totals.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <functional>

#include "checkpoint/files/samples.h"
#include "checkpoint/files/undeclared_files.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }
bool is_of_a_name(char letter) { return letter == '_' || ((letter | ' ') >= 'a' && (letter | ' ') <= 'z'); }
bool is_text(char letter) { return (letter >= ' ' && letter <= '~') || (letter >= '\t' && letter <= '\r'); }

// The bits of a positive real number rise with it, like a whole one's.
std::vector<double> sizes_of_numbers_in(const std::string& bytes) {
  if (!std::ranges::all_of(bytes, is_text)) {
    uint64_t word = 0;
    if (bytes.size() != sizeof(uint32_t) && bytes.size() != sizeof word) return {};
    std::memcpy(&word, bytes.data(), bytes.size());
    return {static_cast<double>(word)};
  }
  const double clock = static_cast<double>(file_time()) / 1e9, day = 24 * 60 * 60;
  std::vector<double> sizes;
  for (const char* at = bytes.c_str(); *at != 0;) {
    if (is_digit(*at)) {
      char* end = nullptr;
      if (const double size = std::strtod(at, &end); std::abs(size - clock) > day) sizes.push_back(size);
      at = end;
    } else if (is_of_a_name(*at++)) {
      while (is_digit(*at)) ++at;
    }
  }
  return sizes;
}

}  // namespace

void Totals::on_opening(const std::string& name, const Opening& opening, bool is_of_lost_steps) {
  if (const auto bytes = bytes_.extract({opening.device, opening.inode}); bytes && is_of_lost_steps)
    read_.try_emplace(name, Read{sizes_of_numbers_in(bytes.mapped())});
  if (const auto file = read_.find(name); file != read_.end())
    file->second.is_opened_for_writing |= opening.how != Opening::How::kRead;
}

void Totals::look(FileDoubts& doubts) {
  std::erase_if(read_, [&](const auto& each) {
    if (!each.second.is_opened_for_writing) return false;
    const Bytes bytes = sample_of(each.first, 0, 2 * kLongestTotalBytes);
    const std::vector<double> now = sizes_of_numbers_in({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    if (!now.empty() && std::ranges::equal(now, each.second.sizes, std::greater()))
      doubts.emplace(each.first, FileDoubt::kCountedAgain);
    return true;
  });
}

}  // namespace halyard::checkpoint
