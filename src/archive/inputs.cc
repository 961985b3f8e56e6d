#include "archive/inputs.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>

#include "archive/durable_files.h"
#include "base/digest.h"
#include "base/error.h"
#include "base/file_names.h"

namespace halyard::archive {
namespace {

constexpr Magic kInputsMagic{'H', 'A', 'L', 'Y', 'I', 'N', 'P', '1'};
// Stored digests depend on it.
constexpr uint64_t kInputBlockBytes = 1 * kMiB;
// Some file systems keep times in steps of two seconds.
constexpr int64_t kSecondsToSettle = 3;
constexpr int kMostLinksInARow = 8;

uint64_t number_of_name(std::string_view name) { return digest(std::as_bytes(std::span(name))) | 1; }
uint64_t blocks_in(uint64_t bytes) { return (bytes + kInputBlockBytes - 1) / kInputBlockBytes; }

[[noreturn]] void fail_to_read_input(const std::filesystem::path& path, std::string_view why) {
  fail(HALYARD_NO_RESOURCES, "cannot read the input {}: {}", path.c_str(), why);
}

Fd open_input(const std::filesystem::path& path) {
  Fd file(open_without_hanging(AT_FDCWD, path.c_str(), O_RDONLY));
  if (!file) fail_to_read_input(path, std::generic_category().message(errno));
  return file;
}

std::string describe_change(const Input& saved, const Input& present) {
  std::string what = present.path;
  try {
    what = InputListing(present.path).changed_file(saved.sum, present.sum).value_or(present.path);
  } catch (const Error&) {
    what += ", which is still changing,";
  }
  const std::string sizes = saved.bytes == present.bytes
                                ? "the same size"
                                : fmt::format("{} bytes then, and {} now", saved.bytes, present.bytes);
  if (saved.path == present.path) return fmt::format("was saved with another input: {} has changed ({})", what, sizes);
  return fmt::format("was saved with another input: {} differs from {} ({})", what, saved.path, sizes);
}

}  // namespace

InputListing::InputListing(const std::filesystem::path& path) : path_(path) {
  std::vector<std::pair<uint64_t, uint64_t>> around;
  list("", around);
  for (std::filesystem::path way = path.parent_path(); way.has_relative_path(); way = way.parent_path())
    note_links(way);
}

void InputListing::note_change(const std::filesystem::path& path, const timespec& time) {
  using std::chrono::system_clock;
  const system_clock::time_point at(std::chrono::ceil<system_clock::duration>(std::chrono::seconds(time.tv_sec) +
                                                                              std::chrono::nanoseconds(time.tv_nsec)));
  if (at > changed_at_) changed_at_ = at, changed_last_ = path;
}

void InputListing::note_history(const std::string& name, const struct stat& facts) {
  const std::filesystem::path folder = path_of(name).parent_path();
  if (folder.filename() == "__pycache__") {
    has_bytecode_ = true;
    return;
  }
  struct stat around {};
  stat(folder.c_str(), &around);
  history_ = {mix(history_.writings, number_of_name(name), facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec),
              mix(history_.changes, facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec), mix(history_.links, facts.st_nlink),
              mix(history_.folders, around.st_mtim.tv_sec, around.st_mtim.tv_nsec)};
}

// A new link may lead to an old file, and an old one through a new link.
void InputListing::note_links(const std::filesystem::path& path, int depth) {
  std::error_code error;
  const std::filesystem::path target = read_symlink(path, error);
  struct stat facts {};
  if (error || depth == kMostLinksInARow || lstat(path.c_str(), &facts) != 0) return;
  note_change(path, facts.st_ctim);
  for (std::filesystem::path way = target; way.has_relative_path(); way = way.parent_path())
    note_links(path.parent_path() / way, depth + 1);
}

// Links are followed, but not back into a folder `around`. What is neither a file nor a folder holds no data.
void InputListing::list(const std::string& name, std::vector<std::pair<uint64_t, uint64_t>>& around) {
  const std::filesystem::path path = path_of(name);
  struct stat facts {};
  if (stat(path.c_str(), &facts) != 0 && (name.empty() || (errno != ENOENT && errno != ELOOP)))
    fail_to_read_input(path, std::generic_category().message(errno));
  if (S_ISREG(facts.st_mode)) {
    fstat(open_input(path).get(), &facts);  // NFS asks its server only when a file is opened
    files_.push_back({name, static_cast<uint64_t>(facts.st_size)});
    bytes_ += facts.st_size;
    outline_ = mix(outline_, number_of_name(name), facts.st_size, facts.st_ino, facts.st_ctim.tv_sec,
                   facts.st_ctim.tv_nsec, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec);
    stamp_ = mix(stamp_, outline_, facts.st_dev);
    note_history(name, facts);
  }
  if (S_ISREG(facts.st_mode)) note_change(path, facts.st_ctim);
  note_links(path);
  const std::pair<uint64_t, uint64_t> folder(facts.st_dev, facts.st_ino);
  if (!S_ISDIR(facts.st_mode) || std::ranges::count(around, folder) != 0) return;
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator each(path, error), end; !error && each != end; each.increment(error))
    names.push_back(std::filesystem::path(name) / each->path().filename());
  if (error) fail_to_read_input(path, error.message());
  // The job's own beacon is no input, and making it has changed the folder's date.
  const auto is_beacon = [](const std::filesystem::path& each) {
    return each.filename().native().starts_with(kBeaconPrefix);
  };
  if (std::erase_if(names, is_beacon) == 0) note_change(path, facts.st_ctim);
  // Kubernetes keeps a volume's files in a hidden folder that is named for the time, and has a link to each beside it.
  if (is_symlink(path / "..data", error))
    std::erase_if(names, [](const std::filesystem::path& each) { return each.filename().native().starts_with(".."); });
  std::ranges::sort(names);
  around.push_back(folder);
  for (const std::string& each : names) list(each, around);
  around.pop_back();
}

Duration InputListing::time_to_settle() const {
  const int64_t age = time(nullptr) - std::chrono::system_clock::to_time_t(changed_at_);
  return std::chrono::seconds(std::clamp<int64_t>(kSecondsToSettle - age, 0, kSecondsToSettle));
}

std::optional<std::filesystem::path> InputListing::changed_after(std::chrono::system_clock::time_point time) const {
  return changed_at_ > time ? std::optional(changed_last_) : std::nullopt;
}

std::vector<std::filesystem::path> InputListing::files() const {
  std::vector<std::filesystem::path> paths;
  for (const File& file : files_) paths.push_back(path_of(file.name));
  return paths;
}

InputSum InputListing::read_share(size_t share, size_t shares, FunctionRef<void()> check) const {
  uint64_t blocks = 0;
  for (const File& file : files_) blocks += blocks_in(file.bytes);
  const uint64_t first = blocks * share / shares, end = blocks * (share + 1) / shares;
  InputSum sum;
  Bytes buffer(std::min(bytes_, kInputBlockBytes));
  for (uint64_t next = 0; const File& file : files_) {
    const uint64_t name = number_of_name(file.name), start = std::exchange(next, next + blocks_in(file.bytes));
    const auto add = [&](uint64_t term) { sum += {term, term * name}; };
    if (share == 0) add(mix(name, file.bytes));
    if (std::max(first, start) >= std::min(end, next)) continue;
    const Fd opened = open_input(path_of(file.name));
    for (uint64_t block = std::max(first, start); block < std::min(end, next); ++block) {
      check();
      const uint64_t offset = (block - start) * kInputBlockBytes;
      const ByteSpan piece = ByteSpan(buffer).first(std::min(kInputBlockBytes, file.bytes - offset));
      try {
        if (!read_at(opened, offset, piece)) fail_to_read_input(path_of(file.name), "it is being changed");
      } catch (const std::system_error& error) {
        fail_to_read_input(path_of(file.name), error.code().message());
      }
      add(mix(name, offset, digest(piece)));
    }
  }
  return sum;
}

std::optional<std::filesystem::path> InputListing::changed_file(const InputSum& before, const InputSum& after) const {
  for (const File& file : files_)
    if ((after.digest - before.digest) * number_of_name(file.name) == after.locator - before.locator)
      return path_of(file.name);
  return std::nullopt;
}

void require_input(const std::filesystem::path& path, const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  if (path.native() == kNoInput) return;
  std::error_code error;
  const fs::file_status status = fs::status(path, error);
  if (error) fail(HALYARD_INVALID_ARGUMENT, "cannot read the input '{}': {}", path.c_str(), error.message());
  if (!is_regular_file(status) && !is_directory(status))
    fail(HALYARD_INVALID_ARGUMENT, "the input {} must be a file or a folder, since it is read again", path.c_str());
  const fs::path within = directory.empty() ? fs::path() : fs::relative(fs::absolute(directory), path, error);
  if (!within.empty() && *within.begin() != "..")
    fail(HALYARD_INVALID_ARGUMENT,
         "the input {} holds the checkpoint directory {}, so each save would change it; declare the files in it",
         path.c_str(), directory.c_str());
}

PairedInputs pair_inputs(const Inputs& saved, const Inputs& present) {
  PairedInputs all{.only_saved = saved};
  for (const Input& input : present) {
    if (const auto same = std::ranges::find(all.only_saved, input.path, &Input::path); same == all.only_saved.end())
      all.only_present.push_back(input);
    else
      all.pairs.emplace_back(*same, input), all.only_saved.erase(same);
  }
  if (all.only_saved.size() != all.only_present.size()) return all;
  for (size_t index = 0; index < all.only_saved.size(); ++index)
    all.pairs.emplace_back(all.only_saved[index], all.only_present[index]);
  return {.pairs = std::move(all.pairs)};
}

std::optional<std::string> difference(const Inputs& saved, const Inputs& present) {
  const auto [pairs, only_saved, only_present] = pair_inputs(saved, present);
  if (only_saved.size() > only_present.size())
    return fmt::format("was saved with the input {}, which is not declared now", only_saved.back().path);
  if (!only_present.empty()) return fmt::format("was saved without the input {}", only_present.back().path);
  for (const auto& [before, after] : pairs)
    if (before.bytes != after.bytes || before.sum.digest != after.sum.digest) return describe_change(before, after);
  return std::nullopt;
}

uint64_t digest_of_inputs(const Inputs& inputs) {
  uint64_t all = 0;
  for (const Input& input : inputs)
    all += mix(number_of_name(std::filesystem::path(input.path).filename().native()), input.sum.digest);
  return all;
}

void add_inputs(Inputs& all, const Inputs& more) {
  const auto facts = [](const Input& input) { return std::tie(input.path, input.bytes, input.sum.digest); };
  all.insert(all.end(), more.begin(), more.end());
  std::ranges::sort(all, {}, facts);
  const auto are_alike = [&](const Input& one, const Input& other) { return facts(one) == facts(other); };
  all.erase(std::unique(all.begin(), all.end(), are_alike), all.end());
}

Bytes encode_inputs(const Inputs& inputs) {
  BlockWriter writer;
  writer.put(uint64_t{inputs.size()});
  for (const Input& input : inputs) writer.put_text(input.path), writer.put(input.bytes), writer.put(input.sum);
  return std::move(writer).seal(kInputsMagic, 1);
}

Inputs decode_inputs(ByteView bytes) {
  Inputs inputs;
  std::optional<ValueReader> reader = unseal(kInputsMagic, bytes);
  if (!reader) return inputs;
  for (auto left = reader->get<uint64_t>(); left > 0 && !reader->has_overrun(); --left)
    inputs.push_back({reader->get_text(), reader->get<uint64_t>(), reader->get<InputSum>()});
  return inputs;
}

}  // namespace halyard::archive
