#include "checkpoint/storage/directory_thread.h"

#include "base/threads.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

class DirectoryThread::State final : public Link {
 public:
  explicit State(archive::Team& team) : team_(team) {}

  void gather(ByteView own, ByteSpan all) override {
    call_back([&] { team_.gather(own, all); });
  }
  void broadcast(ByteSpan bytes, int root) override {
    call_back([&] { team_.broadcast(bytes, root); });
  }

  void call_back(FunctionRef<void()> body) override {
    std::unique_lock lock(mutex);
    if (is_left_behind) fail(HALYARD_PEER_FAILED, "the checkpoint object has failed");
    on_disk_since = kNever;
    const std::exception_ptr thrown = run_unlocked(lock, body);
    on_disk_since = now();
    if (thrown) std::rethrow_exception(thrown);
  }

  void serve() {
    std::unique_lock lock(mutex);
    for (bool goes_on = true; goes_on; changed.notify_all()) {
      changed.wait(lock, [&] { return is_busy || is_left_behind; });
      goes_on = call != nullptr;
      error = run_unlocked(lock, [&] { goes_on ? std::exchange(call, nullptr)(files, *this) : files.reset(); });
      processor_time = thread_processor_time();
      is_busy = false;
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  bool is_busy = false;  // the thread then has the next two to itself
  Call call;             // with none it closes the files, and ends
  Files files;
  std::exception_ptr error;
  Duration processor_time{};
  Time on_disk_since = kLongAgo;  // never, while it is in the library
  bool is_left_behind = false;

 private:
  static std::exception_ptr run_unlocked(std::unique_lock<std::mutex>& lock, FunctionRef<void()> body) {
    std::exception_ptr thrown;
    lock.unlock();
    try {
      body();
    } catch (...) {
      thrown = std::current_exception();
    }
    lock.lock();
    return thrown;
  }

  archive::Team& team_;
};

DirectoryThread::DirectoryThread(const Session& session, archive::Team& team)
    : session_(session), state_(std::make_shared<State>(team)) {}

DirectoryThread::~DirectoryThread() {
  std::unique_lock lock(state_->mutex);
  if (thread_.joinable()) take_turn(lock);
}

void DirectoryThread::run(Call call) {
  std::unique_lock lock(state_->mutex);
  if (!state_->is_left_behind) {
    if (!thread_.joinable()) thread_ = start_thread("halyard-files", [state = state_] { state->serve(); });
    state_->call = std::move(call);
    if (take_turn(lock) && state_->error) std::rethrow_exception(std::exchange(state_->error, nullptr));
  }
  if (state_->is_left_behind) session_.check();
  if (state_->is_left_behind) fail(HALYARD_PEER_FAILED, "the checkpoint object has failed");
}

bool DirectoryThread::take_turn(std::unique_lock<std::mutex>& lock) {
  state_->is_busy = true;
  state_->changed.notify_all();
  for (Time broken_at = kNever;
       !state_->changed.wait_for(lock, kFailureCheckPeriod, [&] { return !state_->is_busy; });) {
    if (broken_at == kNever && session_.is_broken()) broken_at = now();
    if (now() - kForDiskAfterFailure < std::max(broken_at, state_->on_disk_since)) continue;
    state_->is_left_behind = true;
    thread_.detach();
    return false;
  }
  return true;
}

const archive::SharedDirectory* DirectoryThread::files() const {
  const std::lock_guard lock(state_->mutex);
  return state_->is_busy || state_->is_left_behind ? nullptr : state_->files.get();
}

Duration DirectoryThread::processor_time() const {
  const std::lock_guard lock(state_->mutex);
  return state_->processor_time;
}

}  // namespace halyard::checkpoint
