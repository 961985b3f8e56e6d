#include "launcher/hostfile/protocol.h"

#include <sodium.h>

namespace halyard::launcher::hostfile {
namespace {

constexpr std::string_view kBulletinMark = "\036halyard-bulletin ";

}  // namespace

std::string line_of(const Bulletin& bulletin) {
  const Bytes bytes = encoding::encode(bulletin);
  std::vector<char> hex(2 * bytes.size() + 1);
  return std::string(kBulletinMark) +
         sodium_bin2hex(hex.data(), hex.size(), reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

std::optional<Bulletin> bulletin_in(std::string_view line) try {
  // A login script may have left a line unfinished.
  const size_t mark = line.find(kBulletinMark);
  if (mark == std::string_view::npos) return std::nullopt;
  line.remove_prefix(mark + kBulletinMark.size());
  Bytes bytes(line.size() / 2);
  if (bytes.empty() || sodium_hex2bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), line.data(),
                                      line.size(), nullptr, nullptr, nullptr) != 0)
    return std::nullopt;
  return encoding::decode<Bulletin>(bytes);
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace halyard::launcher::hostfile
