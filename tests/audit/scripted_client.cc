// A program that makes the calls that its script names, whatever they return, and records each. case.py directs it.
//
// The script is FOLDER/RANK.script. A word of it is a verb, perhaps with numbers, as in send=1,64. What follows a #
// only tells words apart. The verbs are those below, and the drills of drills/. Signals that can be caught do nothing
// but end a `hold`.
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <iostream>
#include <numeric>

#include "client/calls.h"
#include "client/message_plan.h"
#include "drills/drill.h"

namespace audit {
namespace {

constexpr size_t kMiB = 1 << 20;

struct Board {
  uint64_t signal;
  uint8_t bytes[96 * kMiB];
};

class ScriptedClient {
 public:
  explicit ScriptedClient(int rank) : rank_(rank) {
    sigemptyset(&cues_);
    for (const int number : {SIGUSR1, SIGUSR2, SIGINT, SIGTERM, SIGHUP, SIGQUIT}) sigaddset(&cues_, number);
    sigprocmask(SIG_BLOCK, &cues_, nullptr);
  }

  void perform(const Recorder& recorder, const std::string& word) {
    const size_t end = word.find_first_of("=#");
    double first = 0, second = 0;
    if (end != std::string::npos) std::sscanf(&word[end], "=%lf,%lf", &first, &second);
    value_ = 0;
    recorder.note("calling", R"("word":"%s")", word.c_str());
    const double began = now();
    const std::string verb = word.substr(0, end);
    const halyard_status status =
        drills().contains(verb) ? run_drill(recorder, verb, first) : set_up(verb, first, second);
    recorder.note("called", R"("word":"%s","began":%.4f,"status":%d,"named":%d,"cause":%d,"value":%s)", word.c_str(),
                  began, status, halyard_last_error()->rank, halyard_last_error()->cause,
                  std::to_string(value_).c_str());
    if (status != HALYARD_OK) note_error(recorder, "error");
    if (status != HALYARD_OK && is_brittle_) _exit(1);
  }

 private:
  halyard_status run_drill(const Recorder& recorder, const std::string& name, double number) {
    Drill drill(recorder, rank_, static_cast<uint64_t>(number));
    try {
      drills()[name](drill);
    } catch (const CallFailed&) {
      return halyard_last_error()->status;
    }
    value_ = drill.value;
    return HALYARD_OK;
  }

  // Each of these three passes on the verbs that it does not know.
  halyard_status set_up(const std::string& verb, double first, double second) {
    const int number = static_cast<int>(first);
    if (verb == "init") return halyard_init(nullptr);
    if (verb == "finalize") return halyard_finalize();
    if (verb == "abort") return halyard_abort(number);
    if (verb == "connect") return halyard_connect(&number, 1);
    if (verb == "alloc") return halyard_alloc(sizeof(Board), 0, reinterpret_cast<void**>(&board_));
    if (verb == "free") return halyard_free(board_);
    if (verb == "context") return halyard_context_create(&context_);
    if (verb == "group") return group_of_the_first(number);
    if (verb == "halo") return ring();
    if (verb == "init_to_rejoin") return init_to_rejoin();
    if (verb == "rejoin") return rejoin();
    return communicate(verb, first, second);
  }

  halyard_status communicate(const std::string& verb, double first, double second) {
    const int rank = static_cast<int>(first);
    uint64_t* signal = reinterpret_cast<uint64_t*>(board_);
    const halyard_condition signalled{signal, 0, HALYARD_NE, HALYARD_WORD_U64};
    halyard_wait_options options{};
    options.size = sizeof options;
    options.timeout_ns = static_cast<uint64_t>(first * 1e9);
    if (verb == "wait") return halyard_wait(signal, HALYARD_NE, 0, &options, &value_);
    if (verb == "wait_any") return halyard_wait_any(&signalled, 1, &options, &value_);
    if (verb == "wait_all") return halyard_wait_all(&signalled, 1, &options);
    if (verb == "barrier") return halyard_barrier(HALYARD_WORLD);
    if (verb == "get") return halyard_get(context_, &value_, signal, 8, rank);
    if (verb == "send") return send(rank, static_cast<size_t>(second * kMiB));
    if (verb == "quiet") return spoiling(halyard_quiet(context_));
    if (verb == "quiet_rank") return halyard_quiet_ranks(context_, &rank, 1);
    if (verb == "destroy") return spoiling(halyard_context_destroy(context_));
    if (verb == "halo_start") return halyard_halo_start(halo_);
    if (verb == "halo_wait") return halyard_halo_wait(halo_);
    if (verb == "halo_quiet") return halyard_halo_quiet(halo_);
    act(verb, first);
    return HALYARD_OK;
  }

  void act(const std::string& verb, double number) {
    if (verb == "hold") {
      int cue = 0;
      sigwait(&cues_, &cue);
      value_ = cue;
    } else if (verb == "read") {  // how often it was sent this many MiB, or 0 if a byte is wrong
      const Bytes image = noise(0, static_cast<size_t>(number * kMiB));
      value_ = std::equal(image.begin(), image.end(), board_->bytes) ? board_->signal : 0;
    } else if (verb == "print") {  // lines of its own letter, from 1 byte to this many
      for (double bytes = 1; bytes <= number; bytes *= 2)
        std::puts(std::string(static_cast<size_t>(bytes), static_cast<char>('A' + rank_)).c_str());
    } else if (verb == "input") {  // the number that comes next there
      std::cin >> value_;
    } else if (verb == "host_of") {
      int host = -1;
      halyard_current_host_of(static_cast<int>(number), &host);
      value_ = host;
    } else if (verb == "brittle") {  // from now on, any error ends the process
      is_brittle_ = true;
    } else if (verb == "sleep") {
      sleep_for(number);
    } else if (verb == "die") {
      die_in(number);
    } else {
      _exit(verb == "exit" ? static_cast<int>(number) : 2);
    }
  }

  static void die_in(double seconds) {
    sigevent event{};
    event.sigev_signo = SIGKILL;
    timer_t timer{};
    const itimerspec when{{}, {0, 1 + static_cast<long>(seconds * 1e9)}};
    timer_create(CLOCK_MONOTONIC, &event, &timer);
    timer_settime(timer, 0, &when, nullptr);
  }

  static halyard_status init_to_rejoin() {
    auto options = sized<halyard_init_options>();
    options.will_rejoin = 1;
    return halyard_init(&options);
  }

  halyard_status rejoin() {
    context_ = HALYARD_DEFAULT_CONTEXT;
    for (;;)
      if (const halyard_status status = halyard_rejoin(); status != HALYARD_PEER_FAILED) return status;
  }

  static halyard_status group_of_the_first(int count) {
    std::vector<int> ranks(count);
    std::iota(ranks.begin(), ranks.end(), 0);
    halyard_group group{};
    return halyard_group_create(ranks.data(), ranks.size(), 0, &group);
  }

  halyard_status ring() {
    int size = 1;
    halyard_size(&size);
    const halyard_edge edges[]{{(rank_ + 1) % size, 0, 1, 4096, 4096}, {(rank_ + size - 1) % size, 1, 0, 4096, 4096}};
    return halyard_halo_create(HALYARD_WORLD, edges, 2, &halo_);
  }

  halyard_status send(int rank, size_t bytes) {
    const Bytes& source = sources_.emplace_back(noise(0, bytes));
    return halyard_put_signal_nbi(context_, board_->bytes, source.data(), bytes, &board_->signal, 1, HALYARD_SIGNAL_ADD,
                                  rank);
  }

  halyard_status spoiling(halyard_status status) {
    for (Bytes& source : sources_) std::ranges::fill(source, 0);
    return status;
  }

  const int rank_;
  sigset_t cues_{};
  uint64_t value_ = 0;
  bool is_brittle_ = false;
  Board* board_ = nullptr;
  halyard_context context_ = HALYARD_DEFAULT_CONTEXT;
  halyard_halo halo_{};
  std::vector<Bytes> sources_;
};

}  // namespace
}  // namespace audit

int main(int count, char** arguments) {
  const char* rank = std::getenv("HALYARD_RANK");
  if (count < 2 || rank == nullptr) return 2;
  audit::ScriptedClient client(std::atoi(rank));
  std::ifstream script(std::string(arguments[1]) + "/" + rank + ".script");
  const audit::Recorder recorder(arguments[1], std::atoi(rank));
  for (std::string word; script >> word;) client.perform(recorder, word);
}
