// The watch needs the loop's lock for each verdict, and sends no beats while it waits for it.
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "agent/loop.h"
#include "path/secret.h"

namespace halyard {
namespace {

bool is_asleep(pid_t thread) {
  std::string id, name, state;
  std::ifstream("/proc/self/task/" + std::to_string(thread) + "/stat") >> id >> name >> state;
  return state == "S";
}

// Another thread asks for the lock during its turn, which is a long one, as on a starved core.
struct SlowWork final : Loop::Work {
  Time turn(std::span<const epoll_event> /*events*/) override {
    watch = std::jthread([this] {
      asking = gettid();
      const std::lock_guard guard(loop.lock());
      served = true;
    });
    do std::this_thread::sleep_for(20ms);
    while (asking == 0 || !is_asleep(asking));
    return {};
  }

  Loop loop{*this, random_word()};
  std::atomic<pid_t> asking = 0;
  bool served = false;
  std::jthread watch;
};

TEST(LoopLock, GoesToWhoeverHasWaitedThroughALongTurnOfAWaitingProgram) {
  for (int attempt = 0; attempt < 5; ++attempt) {
    SlowWork work;
    work.loop.attend(now(), Time());
    Loop::Drive drive(work.loop);
    ASSERT_TRUE(drive.poll(now(), false));
    const std::lock_guard guard(work.loop.lock());
    EXPECT_TRUE(work.served);
  }
}

}  // namespace
}  // namespace halyard
