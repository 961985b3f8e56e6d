#include "archive/npy.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "archive/sealed_block.h"
#include "base/error.h"

namespace halyard::archive {
namespace {

constexpr std::string_view kNpyMagic = "\x93NUMPY";

// Reads the few kinds of Python literal that a header has.
class DictReader {
 public:
  explicit DictReader(std::string_view text) : rest_(text) {}

  bool take(std::string_view word) {
    rest_.remove_prefix(std::min(rest_.size(), rest_.find_first_not_of(" \t\r\n")));
    const bool is_there = rest_.starts_with(word);
    if (is_there) rest_.remove_prefix(word.size());
    return is_there;
  }
  static void require(bool holds) {
    if (!holds) fail(HALYARD_INVALID_ARGUMENT, "has a damaged header");
  }
  std::string_view text() {
    const bool is_single = take("'");
    require(is_single || take("\""));
    const size_t end = rest_.find(is_single ? '\'' : '"');
    require(end != std::string_view::npos);
    return std::exchange(rest_, rest_.substr(end + 1)).substr(0, end);
  }
  int64_t length() {
    int64_t number = -1;
    take("");
    rest_.remove_prefix(std::from_chars(rest_.data(), rest_.data() + rest_.size(), number).ptr - rest_.data());
    require(number >= 0);
    take("L");  // from Python 2
    return number;
  }
  void items(std::string_view open, std::string_view close, FunctionRef<void()> read_item) {
    require(take(open));
    while (!take(close)) {
      read_item();
      if (!take(",")) return require(take(close));
    }
  }

 private:
  std::string_view rest_;
};

}  // namespace

NpyHeader NpyHeader::of_field(ValueType type, const Cells& cells, int dimensions, int components,
                              bool is_fortran_order) {
  NpyHeader header{type, is_fortran_order && components == 1, {cells.begin(), cells.begin() + dimensions}};
  if (components > 1) header.shape.push_back(components);
  return header;
}

NpyHeader NpyHeader::parse(ByteView start) {
  ValueReader values(start);
  if (const std::string magic = values.get_text(kNpyMagic.size()); magic != kNpyMagic)
    fail(HALYARD_INVALID_ARGUMENT, "{}",
         magic.starts_with("PK") ? "is a .npz archive; save the one array with numpy.save" : "is not a .npy file");
  const auto [major, minor] = values.get<std::array<uint8_t, 2>>();
  if (!values.has_overrun() && (major < 1 || major > 3 || minor != 0))
    fail(HALYARD_INVALID_ARGUMENT, "is in version {}.{} of the format, and only 1.0 to 3.0 are known", major, minor);
  const size_t length = major == 1 ? values.get<uint16_t>() : values.get<uint32_t>();
  NpyHeader header{.bytes = (major == 1 ? 10 : 12) + length};
  if (header.bytes > kMostBytes) fail(HALYARD_INVALID_ARGUMENT, "has a header too long for an array of numbers");
  const std::string dict = values.get_text(length);
  if (values.has_overrun()) fail(HALYARD_INVALID_ARGUMENT, "is truncated: it ends in its header");

  DictReader reader(dict);
  std::set<std::string_view> keys;
  reader.items("{", "}", [&] {
    const std::string_view key = reader.text();
    DictReader::require(keys.insert(key).second && reader.take(":"));
    if (key == "descr") {
      const std::string_view code = reader.take("[") ? "records" : reader.text();
      const std::optional<ValueType> type = ValueType::parse(code);
      if (!type)
        fail(HALYARD_INVALID_ARGUMENT, "holds values of the type '{}', which are not plain numbers",
             code.substr(0, 20));
      header.type = *type;
    } else if (key == "shape") {
      reader.items("(", ")", [&] { header.shape.push_back(reader.length()); });
    } else {
      header.is_fortran_order = reader.take("True");
      DictReader::require(key == "fortran_order" && (header.is_fortran_order || reader.take("False")));
    }
  });
  DictReader::require(keys.size() == 3);
  return header;
}

std::string NpyHeader::encode() const {
  std::string dict = fmt::format("{{'descr': '{}', 'fortran_order': {}, 'shape': {}, }}", type.code(),
                                 is_fortran_order ? "True" : "False", shape_text());
  dict.resize(round_up(10 + dict.size() + 1, 64) - 10, ' ');
  dict.back() = '\n';
  return std::string(kNpyMagic) +
         std::string{1, 0, static_cast<char>(dict.size()), static_cast<char>(dict.size() >> 8)} + dict;
}

std::string NpyHeader::shape_text() const {
  return fmt::format("({}{})", fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
}

void require_plain_file_or_none(const std::filesystem::path& path) {
  if (std::error_code error; exists(path, error) && !is_regular_file(path, error))
    fail(HALYARD_INVALID_ARGUMENT, "cannot write {}, which is not a plain file", path.c_str());
}

}  // namespace halyard::archive
