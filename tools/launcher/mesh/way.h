// The direct way to one peer, in one lane: a queue, the connection on which it is sent, and calls for a new one.
//
// The way is *stuck* when the peer's machine has acknowledged nothing for half a second. Since that is the kernel's
// word, a peer that is only paused or busy does not count. A connection is never closed for being stuck, as it may be
// on a full link. It is retired once a new one is proven, and still delivers what it holds if it ever can.
#pragma once

#include "launcher/mesh/callee.h"
#include "launcher/mesh/connection.h"

namespace halyard {
struct TcpInfo;
}

namespace halyard::launcher::mesh {

class Way {
 public:
  static constexpr Duration kStuckAfter = 500ms;
  static constexpr size_t kLongestCheapCopy = 16 * kKiB;  // of a frame that may well arrive anyway

  // What all the ways of one launcher share.
  struct Context {
    Loop& loop;
    Secret secret;
    Sealing sealing = Sealing::kEncrypted;
    Token self = kNoToken;
    JobId job = 0;
    std::function<void(Token from, Lane, Bytes frame)> on_frame;  // may destroy any way
    // The frame waits for a way that is stuck, so a copy should go by another.
    std::function<void(Token to, Lane, const Bytes& frame)> on_held_up;
    std::function<void(Token from)> on_damage;          // it may send
    std::function<void(Token from)> on_refusal;         // of a call, which may have been damaged
    std::function<void(Token from)> on_slow_arrival{};  // as in Transport
  };

  // `peer` may gain its addresses later.
  Way(const Context& context, const Contact& peer, Lane lane) : context_(context), peer_(peer), lane_(lane) {}

  // The frame must not be empty.
  void send(Bytes frame);
  // The peer has called.
  void accept(std::unique_ptr<Connection> connection, bool replaces);
  // The peer has found the way stuck from its end.
  void doubt();

  bool is_stuck() const { return stuck_; }
  bool is_gone() const;
  bool is_flushed() const;

 private:
  struct Line {
    std::unique_ptr<Connection> connection;
    bool retired_there = false;  // the peer sends no more on it
  };
  using Lines = std::list<Line>;
  struct Queued {
    Bytes frame;
    Time since;
  };

  Lines::iterator add(std::unique_ptr<Connection> connection);
  void serve(Lines::iterator line);
  void note_arrivals(const Connection& connection, const std::vector<Bytes>& frames);
  void note_failed_call(int error);
  void adopt(Connection& connection);
  void get_going();
  void get_stuck();
  void feed();
  Bytes dequeue();
  void watch();
  void review_after(Duration delay);
  void review();
  bool review_connection();
  bool crawls(const TcpInfo& info);
  void dial(size_t most_addresses);
  void redial();
  void drop_calls();

  const Context& context_;
  const Contact& peer_;
  Lane lane_;
  Lines lines_;                    // oldest first
  Connection* current_ = nullptr;  // every other proven one has been retired here
  std::list<Queued> queue_;
  size_t queued_bytes_ = 0;
  SharedBytes last_fed_;  // if it is short, and the kernel may still have it
  Time used_at_{};
  Time well_at_{};                       // when it last worked, or had nothing to do
  size_t most_arrived_ = 0;              // of a frame, since one of that length last came whole
  Time arrival_told_at_{};               // or else, when that frame began to come
  std::optional<uint64_t> crawls_from_;  // the bytes that had been acknowledged when the window became tiny
  bool stuck_ = false;
  size_t unrefused_calls_ = 0;  // of the latest round
  int refused_rounds_ = 0;      // in a row
  Timer reviewer_{context_.loop};
};

}  // namespace halyard::launcher::mesh
