// What the threads of a simulated process do: random calls, each of which waits as the agent's would.
#pragma once

#include <functional>

#include "link/world.h"

namespace halyard::sim {

class Program {
 public:
  // Chooses its behaviour at random: how many threads and contexts, which sizes, and how often it fences.
  Program(World& world, int side);

  // Lets each thread go on until it must wait. Every thread ends with a quiet.
  void advance();
  bool finished() const;
  // When a thread that is computing will next call.
  Time due() const;

 private:
  struct Context {
    StreamId stream;
    Epoch epoch = 0;
  };
  struct Thread {
    size_t context;
    std::function<bool()> awaited;
    Time computing_until{};
    bool ending = false;
  };

  void call(Thread& thread);
  void transfer(Thread& thread, const Intent& intent);
  void put_strided(Thread& thread);
  void send_message(Thread& thread);
  void quiet(Thread& thread);
  void fail_quiet(Thread& thread);
  size_t draw_size(size_t most);

  World& world_;
  Dice& dice_;
  Process& process_;
  std::vector<Context> contexts_;
  std::vector<Thread> threads_;
  Record* last_message_ = nullptr;

  size_t calls_left_;
  size_t bytes_left_;
  size_t usual_size_;
  double fence_chance_;
  double quiet_chance_;
  double blocking_chance_;
  double request_chance_;
  double compute_chance_;
};

}  // namespace halyard::sim
