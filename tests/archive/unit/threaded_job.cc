#include "threaded_job.h"

#include <dirent.h>
#include <fcntl.h>

#include <thread>

#include "archive/resumption.h"
#include "base/digest.h"

namespace halyard::archive {
namespace {

thread_local const DiskHook* own_hook = nullptr;
thread_local int own_member = 0;

bool is_refused(std::string_view call, int descriptor, const char* name = nullptr) {
  if (!own_hook || !*own_hook || descriptor < 0) return false;
  const DiskHook* hook = std::exchange(own_hook, nullptr);  // it may use the disk itself
  fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  if (name) path = (path / name).lexically_normal();
  const int error = (*hook)({own_member, call, path});
  own_hook = hook;
  errno = error;
  return error != 0;
}

uint64_t new_timeline() {
  static std::atomic<uint64_t> last = 0;
  return ++last;
}

Bytes state_at(uint64_t step, int member) {
  Bytes state(ThreadedJob::kStateBytes);
  for (size_t index = 0; index < state.size(); ++index) state[index] = static_cast<std::byte>(mix(step, member, index));
  return state;
}

}  // namespace

class ThreadedJob::Member : public Team {
 public:
  Member(ThreadedJob& job, int its_index) : index(its_index), job_(job) {}

  void gather(ByteView own, ByteSpan all) override {
    job_.offers_[index] = own;
    job_.barrier_.arrive_and_wait();
    for (size_t each = 0; index == 0 && each < job_.offers_.size(); ++each)
      copy_bytes(job_.offers_[each], all.subspan(each * own.size()));
    job_.barrier_.arrive_and_wait();
  }
  void broadcast(ByteSpan bytes, int root) override {
    job_.offers_[index] = bytes;
    job_.barrier_.arrive_and_wait();
    HALYARD_ASSERT(bytes.size() == job_.offers_[root].size());
    if (index != root) copy_bytes(job_.offers_[root], bytes);
    job_.barrier_.arrive_and_wait();
  }

  const int index;
  std::unique_ptr<SharedDirectory> directory;

 private:
  ThreadedJob& job_;
};

ThreadedJob::ThreadedJob(const fs::path& directory, uint64_t job, Incarnation incarnation, int members)
    : options{.directory = directory,
              .name = "name",
              .owner = {"wave", "a model"},
              .layout = Layout({{"u", kStateBytes}}),
              .job = job,
              .incarnation = incarnation},
      barrier_(members),
      offers_(members) {
  for (int member = 0; member < members; ++member) {
    options.owner.ranks.push_back(member);
    members_.push_back(std::make_shared<Member>(*this, member));
  }
}

std::string ThreadedJob::at_every_member(const std::function<std::string(Member&)>& work) {
  std::vector<std::string> outcomes(members_.size());
  std::vector<std::jthread> threads;
  threads.reserve(members_.size());
  for (const std::shared_ptr<Member>& member : members_)
    threads.emplace_back([&] {
      own_hook = &hook;
      own_member = member->index;
      try {
        outcomes[member->index] = work(*member);
      } catch (const Error& error) {
        outcomes[member->index] = fmt::format("[{}] {}", static_cast<int>(error.status()), error.what());
      }
    });
  threads.clear();
  EXPECT_THAT(outcomes, testing::Each(outcomes[0]));
  return outcomes[0];
}

std::string ThreadedJob::open() {
  if (members_[0]->directory) return "";
  return at_every_member([&](Member& member) {
    SharedDirectory::Options own = options;
    own.member = member.index;
    member.directory = std::make_unique<SharedDirectory>(own, member);
    return "";
  });
}

std::string ThreadedJob::restore() {
  if (std::string error = open(); !error.empty()) return error;
  wish.job = options.job;
  const Quest quest{.wish = wish, .directory = options.directory, .timeline = new_timeline()};
  return at_every_member([&](Member& member) {
    Bytes state(options.layout.state_bytes());
    const auto no_hosts = [] { return std::optional<Offer>(); };
    const auto read = [&](const Rival& rival) { return member.directory->restore(state, wish, rival); };
    const Resumption found = resume(quest, {{}, &member.directory->history(), no_hosts, read}).value();
    const std::optional<Label>& label = found.label;
    EXPECT_TRUE(!label || state == state_at(label->step, member.index));
    if (member.index == 0) {
      timeline_ = found.timeline;
      odometer_ = label ? Odometer(*label) : Odometer();
      for (const std::string& warning : found.warnings) fmt::print(stderr, "warning: {}\n", warning);
    }
    if (found.loss) throw Error(HALYARD_NO_CHECKPOINT, *found.loss);
    return label ? fmt::format("step {}", label->step) : "";
  });
}

std::string ThreadedJob::save(uint64_t step) {
  if (std::string error = open(); !error.empty()) return error;
  const History& history = members_[0]->directory->history();
  if (!timeline_) {  // as if the state had come from the hosts
    const Held* latest = history.best({options.job});
    timeline_ = latest ? Timeline::after(latest->label.value(), options.job, new_timeline())
                       : Timeline::afresh(options.job, new_timeline());
    if (latest) odometer_ = Odometer(latest->label.value());
  }
  count_ = std::max(count_, history.highest_count()) + 1;
  odometer_.pass(step);
  const Label label = timeline_->label(count_, step, odometer_.distance());
  return at_every_member([&](Member& member) {
    Bytes part(options.layout.part_bytes());
    copy_bytes(options.layout.preamble(), part);
    copy_bytes(state_at(step, member.index), ByteSpan(part).last(kStateBytes));
    member.directory->save(label, part);
    return "";
  });
}

void ThreadedJob::release() {
  for (const std::shared_ptr<Member>& member : members_)
    if (member->directory) member->directory->release();
}

testing::Matcher<std::string> Fails(halyard_status status, const std::string& pattern) {
  return testing::ContainsRegex(fmt::format(R"(^\[{}\] .*{})", static_cast<int>(status), pattern));
}

DirectoryTest::DirectoryTest() {
  std::string pattern = fs::temp_directory_path() / "archive-XXXXXX";
  EXPECT_TRUE(mkdtemp(pattern.data()));
  scratch_ = fs::canonical(pattern);
  directory_ = scratch_ / "saved";
}

void DirectoryTest::save_steps(std::initializer_list<uint64_t> steps, int members) {
  ThreadedJob job(directory_, ++jobs_, 0, members);
  job.restore();
  for (const uint64_t step : steps) EXPECT_EQ(job.save(step), "");
  job.release();
}

std::string DirectoryTest::restored(int members) {
  ThreadedJob job(directory_, ++jobs_, 0, members);
  std::string outcome = job.restore();
  job.release();
  return outcome;
}

std::set<fs::path> DirectoryTest::files(std::string_view ending) const {
  std::set<fs::path> found;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory_))
    if (entry.path().native().ends_with(ending)) found.insert(entry.path());
  return found;
}

}  // namespace halyard::archive

using halyard::archive::is_refused;

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker chooses these names
extern "C" {
int __real_openat(int, const char*, int, ...);
int __real_mkdirat(int, const char*, mode_t);
int __real_unlinkat(int, const char*, int);
ssize_t __real_write(int, const void*, size_t);
int __real_fcntl(int, int, ...);
dirent* __real_readdir(DIR*);

int __wrap_openat(int folder, const char* name, int flags, mode_t mode) {
  return is_refused("openat", folder, name) ? -1 : __real_openat(folder, name, flags, mode);
}
int __wrap_mkdirat(int folder, const char* name, mode_t mode) {
  return is_refused("mkdirat", folder, name) ? -1 : __real_mkdirat(folder, name, mode);
}
int __wrap_unlinkat(int folder, const char* name, int flags) {
  return is_refused("unlinkat", folder, name) ? -1 : __real_unlinkat(folder, name, flags);
}
ssize_t __wrap_write(int file, const void* bytes, size_t count) {
  return is_refused("write", file) ? -1 : __real_write(file, bytes, count);
}
int __wrap_fsync(int file) { return is_refused("fsync", file) ? -1 : 0; }  // no test here cuts the power
int __wrap_fcntl(int file, int command, void* argument) {
  return is_refused(command == F_OFD_GETLK ? "test lock" : "lock", file) ? -1 : __real_fcntl(file, command, argument);
}
dirent* __wrap_readdir(DIR* folder) {
  dirent* entry = __real_readdir(folder);
  return entry && is_refused("readdir", dirfd(folder), entry->d_name) ? (errno = 0, __wrap_readdir(folder)) : entry;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
