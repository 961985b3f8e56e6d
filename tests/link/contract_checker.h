// Takes the place of both processes' memory, and checks every write against the contract as it happens.
#pragma once

#include <deque>
#include <map>
#include <stdexcept>

#include "link/environment.h"
#include "link/operation.h"

namespace halyard::sim {

struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Every payload is a slice of this. None of its bytes is zero, and a buffer is cleared before it is used, so memory
// itself shows what has been written.
ByteView noise();

// One operation, as the program meant it.
struct Intent {
  enum class Kind { kPut, kScatter, kGet, kMessage };

  Kind kind = Kind::kPut;
  size_t bytes = 0;
  size_t misalignment = 0;
  size_t block = 0;  // kScatter
  size_t stride = 0;
  uint8_t width = 0;  // kPut: of its signal or atomic word, if it has one
  bool fetch = false;
  bool blocking = false;
  bool ordered = false;  // behind the one before it, as the signal of a strided put is
  bool use_second_path = false;
  bool in_turn = false;
};

// An operation, and how far it has got.
struct Record : Intent {
  uint64_t id = 0;
  int from = 0;
  StreamId stream = 0;
  Epoch epoch = 0;
  Record* after = nullptr;
  OperationId operation_id = 0;

  ByteView expected;  // at `place`
  Bytes source;
  std::byte* place = nullptr;  // in the target's memory; for a get or a fetch, in the sender's
  uint64_t address = 0;
  bool updated = false;    // its word has been updated, or its message delivered
  bool cancelled = false;  // the link has said that its reply will go nowhere
  bool consumed = false;   // its bytes were all seen in place, and its buffer has been given to another
};

class ContractChecker {
 public:
  Record& add(const Intent& intent);
  Record& owned_by(CancelTag cancel_tag) {
    return records_.at(cancel_tag - 1);
  }  // each request has an owner thread of its own
  // Gives the operation a buffer, the one most lately used if it fits, and says how to ask a link for it.
  Operation prepare(Record& record);

  std::byte* locate(uint64_t address, uint64_t bytes);
  void store(std::byte* to, ByteView from);
  uint64_t update(const std::byte* word, const Header& header);
  void deliver(uint64_t tag, ByteView body);

  // The link has said that it is done with the source, or with the whole operation.
  static void release_source(Record& record);
  void complete(Record& record);
  // The link has released the operation's buffers, although the operation may not be complete.
  void take_back(Record& record);
  // At the end, when every operation is complete.
  void check_untouched() const;

 private:
  struct Buffer {
    Bytes memory;
    Record* owner = nullptr;
  };

  void assign_buffer(Record& record, size_t extent);
  Buffer* buffer_at(const std::byte* place);
  void check_order(const Record& record);
  void consume(Record& record, const char* promise);
  void free_buffer(Record& record);

  std::deque<Record> records_;
  std::deque<Buffer> buffers_;
  std::map<const std::byte*, Buffer*> by_place_;
  std::map<size_t, std::vector<size_t>> vacant_;                      // by size
  std::map<std::pair<int, StreamId>, std::deque<Record*>> unlanded_;  // in the order of issue
  alignas(8) std::array<std::byte, 64> words_{};
};

}  // namespace halyard::sim
