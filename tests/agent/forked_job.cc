#include "agent/forked_job.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <sstream>

namespace halyard::test {
namespace {

constexpr int kMaxRanks = 64;
constexpr size_t kMaxGathered = 256;
constexpr unsigned kHungAfterSeconds = 90;

class ExitAtFirstFailure : public testing::EmptyTestEventListener {
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (!result.failed()) return;
    std::fflush(stdout);
    std::_Exit(1);
  }
};

// Returns 0 in the child.
pid_t fork_with(const std::string& settings) {
  std::fflush(stdout);
  if (const pid_t child = fork()) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setpgid(0, 0);  // if the shell that started the tests exits, the kernel hangs up a group that has a stopped member
  alarm(kHungAfterSeconds);
  testing::UnitTest::GetInstance()->listeners().Append(new ExitAtFirstFailure);
  std::istringstream words(settings);
  for (std::string word; words >> word;)
    setenv(word.substr(0, word.find('=')).c_str(), word.substr(word.find('=') + 1).c_str(), 1);
  return 0;
}

int reap(pid_t child) {
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

}  // namespace

struct ForkedJob::Shared {
  std::atomic<int> stage;
  std::atomic<int> arrivals;
  std::atomic<pid_t> pids[kMaxRanks];
  char gathered[kMaxRanks * kMaxGathered];
};

ForkedJob::ForkedJob(int ranks, std::string settings, std::span<uint8_t> variables)
    : ranks_(ranks),
      settings_("HALYARD_SECRET=the-secret-of-this-test " + std::move(settings)),
      variables_(variables),
      shared_(static_cast<Shared*>(
          mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))) {}

ForkedJob::~ForkedJob() {
  for (size_t rank = 0; rank < reaped_.size(); ++rank)
    if (!reaped_[rank] && kill(pid(rank), SIGKILL) == 0) reap(pid(rank));
  munmap(shared_, sizeof(Shared));
}

void ForkedJob::start(const std::function<void(int)>& body, const std::function<void(int)>& before) {
  for (own_rank_ = 0; own_rank_ < ranks_; ++own_rank_) {
    const pid_t child = fork_with(settings_);
    if (child == 0) be_rank(body, before);
    ASSERT_GT(child, 0);
    shared_->pids[own_rank_] = child;
    reaped_.push_back(false);
  }
}

void ForkedJob::be_rank(const std::function<void(int)>& body, const std::function<void(int)>& before) {
  SCOPED_TRACE("in rank " + std::to_string(own_rank_));
  if (before) before(own_rank_);
  const halyard_init_options options{.size = sizeof options,
                                     .allgather = allgather,
                                     .allgather_argument = this,
                                     .rank = own_rank_,
                                     .ranks = ranks_,
                                     .variables = variables_.data(),
                                     .variables_bytes = variables_.size()};
  EXPECT_OK(halyard_init(&options));
  body(own_rank_);
  _exit(0);
}

void ForkedJob::run(const std::function<void(int)>& body, const std::function<void(int)>& before) {
  const auto whole = [&](int rank) {
    body(rank);
    EXPECT_OK(halyard_finalize());
  };
  start(whole, before);
  expect_all_to_succeed();
}

void ForkedJob::expect_all_to_succeed() {
  for (int left = ranks_; left > 0; --left) {
    int status = -1;
    const auto rank = std::find(shared_->pids, shared_->pids + ranks_, wait(&status)) - shared_->pids;
    reaped_.at(rank) = true;
    ASSERT_EQ(status, 0) << "rank " << rank;
  }
}

int ForkedJob::await_exit(int rank) {
  reaped_[rank] = true;
  return reap(pid(rank));
}

int ForkedJob::allgather(const void* mine, void* all, size_t bytes, void* self) {
  if (bytes > kMaxGathered) return 1;
  auto& job = *static_cast<ForkedJob*>(self);
  std::memcpy(job.shared_->gathered + job.own_rank_ * bytes, mine, bytes);
  job.meet();
  std::memcpy(all, job.shared_->gathered, job.ranks_ * bytes);
  job.meet();
  return 0;
}

pid_t ForkedJob::pid(int rank) const {
  await_that([&] { return shared_->pids[rank] != 0; });
  return shared_->pids[rank];
}

void ForkedJob::pause(int rank) const {
  kill(pid(rank), SIGSTOP);
  await_pause(rank);
}

void ForkedJob::await_pause(int rank) const { await_stopped(pid(rank)); }

void ForkedJob::resume(int rank) const { kill(pid(rank), SIGCONT); }

void ForkedJob::next_stage() const { ++shared_->stage; }

int ForkedJob::stage() const { return shared_->stage; }

void ForkedJob::await_stage(int stage) const {
  await_that([&] { return shared_->stage >= stage; });
}

void ForkedJob::meet() const {
  const int everyone = (shared_->arrivals++ / ranks_ + 1) * ranks_;
  await_that([&] { return shared_->arrivals >= everyone; });
}

long resident_mebibytes() {
  long pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * getpagesize() >> 20;
}

void refuse_system_call(uint32_t number, uint32_t error) {
  std::array<sock_filter, 4> rules{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{rules.size(), rules.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

void in_a_fresh_process(const std::string& settings, const std::function<void()>& body) {
  const pid_t child = fork_with(settings);
  if (child == 0) body(), _exit(0);
  EXPECT_EQ(reap(child), 0);
}

}  // namespace halyard::test
