#include "launcher/mesh/beacon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "base/digest.h"
#include "base/file_names.h"
#include "base/handles.h"

namespace halyard::launcher::mesh {
namespace {

constexpr Duration kBeaconPeriod = 1s;
constexpr Duration kBeaconLook = 250ms;
constexpr Duration kBeaconOut = 5s;  // without a change; several keepers write it, and one may be paused
constexpr Duration kBeaconRemoval = 1s;

// Others may be able to plant anything in the directory. A file server shows the latest bytes only to a new opening.
Fd open_beacon(const std::filesystem::path& path, int flags) {
  Fd file(open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status {};
  const bool is_own = file && fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 1 &&
                      status.st_uid == geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
  return is_own ? std::move(file) : Fd();
}

void write_beacon(const std::filesystem::path& path, Bytes contents) {
  const uint64_t word = random_word();
  std::ranges::copy(bytes_of(word), std::back_inserter(contents));
  if (const Fd file = open_beacon(path, O_WRONLY | O_CREAT))
    std::ignore = write(file.get(), contents.data(), contents.size());
}

// Empty unless it begins with `mark`.
Bytes read_beacon(const std::filesystem::path& path, const Bytes& mark) {
  Bytes contents(mark.size() + sizeof(uint64_t));
  const Fd file = open_beacon(path, O_RDONLY);
  const bool is_whole = file && read(file.get(), contents.data(), contents.size()) == std::ssize(contents);
  return is_whole && std::ranges::equal(mark, std::span(contents).first(mark.size())) ? contents : Bytes();
}

}  // namespace

struct Beacon::Shared {
  enum class State : uint8_t { kLit, kLeftToOthers, kToBeRemoved, kRemoved };

  void set(State next) {
    const std::lock_guard lock(mutex);
    state = next;
    changed.notify_all();
  }
  // Returns the state once `is_awaited` holds for it, or after that time.
  State await(Duration limit, FunctionRef<bool(State)> is_awaited) {
    std::unique_lock lock(mutex);
    changed.wait_for(lock, limit, [&] { return is_awaited(state); });
    return state;
  }

  std::mutex mutex;
  std::condition_variable changed;
  State state = State::kLit;
};

// The name is there for all to see, so it must not let them test guesses at the secret.
Beacon::Beacon(Loop& loop, const Secret& secret, std::string_view how_started, const std::filesystem::path& folder)
    : path_(folder / fmt::format("{}{:016x}", kBeaconPrefix, digest(std::as_bytes(std::span(how_started))))),
      next_look_(loop) {
  std::ranges::copy(secret.prove("beacon", {std::as_bytes(std::span(how_started))}), std::back_inserter(mark_));
}

void Beacon::watch(Loop::Handler on_change) {
  on_change_ = std::move(on_change);
  look();
}

void Beacon::look() {
  next_look_.set(kBeaconLook, [this] { look(); });
  const Bytes contents = read_beacon(path_, mark_);
  if (!contents.empty() && contents != last_read_) {
    last_read_ = contents;
    changed_at_ = now();
  }
  const bool is_seen = !contents.empty() && now() - changed_at_ < kBeaconOut;
  if (!contents.empty() && !is_seen) unlink(path_.c_str());
  if (std::exchange(is_seen_, is_seen) != is_seen) on_change_();
}

void Beacon::set_lit(bool is_lit) {
  using State = Shared::State;
  if (is_lit == (writer_ != nullptr)) return;
  if (!is_lit) return std::exchange(writer_, nullptr)->set(State::kLeftToOthers);
  const auto keep_lit = [shared = writer_ = std::make_shared<Shared>(), path = path_, mark = mark_] {
    State state = State::kLit;
    while (state == State::kLit) {
      write_beacon(path, mark);
      state = shared->await(kBeaconPeriod, [](State each) { return each != State::kLit; });
    }
    if (state != State::kToBeRemoved) return;
    unlink(path.c_str());
    shared->set(State::kRemoved);
  };
  try {
    start_thread("halyard-beacon", keep_lit).detach();
  } catch (const std::system_error&) {
    writer_.reset();
  }
}

void Beacon::put_out() {
  if (!writer_) return;
  const std::shared_ptr<Shared> writer = std::exchange(writer_, nullptr);
  writer->set(Shared::State::kToBeRemoved);
  writer->await(kBeaconRemoval, [](Shared::State each) { return each == Shared::State::kRemoved; });
}

}  // namespace halyard::launcher::mesh
