#include "bench/turns.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "bench/exchange.h"
#include "bench/packet_loss.h"
#include "bench/worker.h"

namespace halyard::bench {
namespace {

class OwnTurns final : public Turns {
 public:
  explicit OwnTurns(const HaloOptions& options) : options_(options), exchange_(options) {
    exchange_.restart(0, 0, HaloExchange::kNoEnd);
  }

  // The slowest rank's pace takes a diameter's steps to reach all the others. After as many again, no rank can still
  // be timing its own, so one that stops leaves its core to nobody who would gain by that.
  Duration take() override {
    const PacketLoss loss(options_.loss);
    make_untimed(std::max(options_.warmup, exchange_.diameter()));
    const Compression compression_before = Compression::read();
    const Duration cpu_before = cpu_time(CLOCK_PROCESS_CPUTIME_ID);
    const Time began = now();
    for (uint64_t step = 0; step < options_.turn; ++step) measured_.exchange.add(exchange_.step());
    const Duration elapsed = now() - began;
    measured_.cpu += cpu_time(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
    measured_.compression += Compression::read() - compression_before;
    make_untimed(exchange_.diameter());
    return elapsed;
  }

  void forget() override { measured_ = {}; }

  Measurements finish() override {
    measured_.edges_between_hosts = exchange_.edges_leaving_host();
    measured_.wrong_bytes = exchange_.wrong_bytes();
    return measured_;
  }

 private:
  void make_untimed(uint64_t steps) {
    for (uint64_t step = 0; step < steps; ++step) exchange_.step();
  }

  const HaloOptions& options_;
  HaloExchange exchange_;
  Measurements measured_;
};

// Two named pipes between a rank and its twin. Both run this very program, so values cross as they lie in memory.
class TwinPipes {
 public:
  TwinPipes(const std::filesystem::path& prefix, bool gives_orders) {
    (gives_orders ? out_ : in_) = open_pipe(prefix, "orders", gives_orders);
    (gives_orders ? in_ : out_) = open_pipe(prefix, "answers", !gives_orders);
  }

  void write(const auto& value) const { move_all(::write, out_, bytes_of(value)); }
  template <typename T>
  T read() const {
    T value{};
    move_all(::read, in_, writable_bytes_of(value));
    return value;
  }

 private:
  // It waits for the twin. If that never comes, its job has failed, and the command ends this one.
  static Fd open_pipe(const std::filesystem::path& prefix, const char* use, bool writes) {
    const std::string name = fmt::format("{}-{}-{}", prefix.string(), my_rank(), use);
    if (mkfifo(name.c_str(), 0600) != 0 && errno != EEXIST) fail_errno("make the pipe " + name);
    return Fd::checked(open(name.c_str(), (writes ? O_WRONLY : O_RDONLY) | O_CLOEXEC), "open a pipe");
  }

  static void move_all(auto call, const Fd& pipe, auto bytes) {
    while (!bytes.empty()) {
      const ssize_t moved = call(pipe.get(), bytes.data(), bytes.size());
      if (moved > 0)
        bytes = bytes.subspan(moved);
      else if (moved == 0 || errno != EINTR)
        fail(HALYARD_PEER_FAILED, "rank {} has lost its twin in another variant's job", my_rank());
    }
  }

  Fd in_;
  Fd out_;
};

enum class TurnOrder : uint8_t { kTake, kForget, kFinish };

class SideTurns final : public Turns {
 public:
  explicit SideTurns(const std::filesystem::path& pipes) : twin_(pipes, true) {}

  Duration take() override {
    twin_.write(TurnOrder::kTake);
    return twin_.read<Duration>();
  }

  void forget() override { twin_.write(TurnOrder::kForget); }

  Measurements finish() override {
    twin_.write(TurnOrder::kFinish);
    return twin_.read<Measurements>();
  }

 private:
  TwinPipes twin_;
};

}  // namespace

std::unique_ptr<Turns> turns_in_this_process(const HaloOptions& options) { return std::make_unique<OwnTurns>(options); }

std::unique_ptr<Turns> turns_in_side_job(const std::filesystem::path& pipes) {
  return std::make_unique<SideTurns>(pipes);
}

uint64_t serve_turns(const HaloOptions& options, const std::filesystem::path& pipes) {
  OwnTurns turns(options);
  const TwinPipes twin(pipes, false);
  for (TurnOrder order{}; (order = twin.read<TurnOrder>()) != TurnOrder::kFinish;)
    order == TurnOrder::kTake ? twin.write(turns.take()) : turns.forget();
  const Measurements measured = turns.finish();
  twin.write(measured);
  return measured.wrong_bytes;
}

}  // namespace halyard::bench
