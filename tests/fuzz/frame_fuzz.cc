// A peer that knows the secret and sends anything at all, against a real Link that has operations of its own under way.
// Every region, source and destination is an allocation of its own, freed as early as the link allows, so that the
// address sanitizer guards them.
#include <list>
#include <memory>

#include "fuzz/script.h"
#include "link/link.h"
#include "memory/regions.h"
#include "memory/words.h"

namespace halyard::fuzz {
namespace {

constexpr PathId kPaths = 3;
constexpr StreamId kStream = kFirstContextStream;
constexpr size_t kByteBudget = 3 * kWindowBytes;  // for one input, to keep it quick

const Bytes filler(2 * kMaxPayload, std::byte{0xa5});

class Victim final : private Transport, private Target {
 public:
  explicit Victim(Script& script)
      : script_(script), first_(script.number()), link_(*this, *this, link_shared_, first_) {
    static Bytes heap(kMaxPayload + 4096);
    static Bytes odd(1001);
    regions_.add(heap);
    regions_.add(ByteSpan(odd).subspan(3));
    for (PathId path = 0; path < kPaths; ++path) link_.on_path_up(path, path, path != 0);
  }

  void act() {
    const uint8_t choice = script_.take();
    const PathId path = choice / 8 % kPaths;
    try {
      switch (choice % 8) {
        case 0:
        case 1:
          return hear_header(path, choice % 8 == 0);
        case 2:
          return hear(path, script_.bytes(script_.take()));
        case 3:
          return hear_payload(path, script_.number(), choice & 128);
        case 4:
          return issue();
        case 5:
          now_ += std::chrono::microseconds(script_.number() % 1'000'000);
          return service();
        case 6:
          return choice & 128 ? link_.on_quiet(kStream, now_) : void(moods_ = script_.take());
        default:
          return redial(path);
      }
    } catch (const MalformedFrame&) {
      redial(path);
    }
  }

  bool exhausted() const { return bytes_ > kByteBudget; }

 private:
  struct Lent {
    OperationId operation_id;
    Bytes memory;
  };

  void hear_header(PathId path, bool whole) {
    Header header{.kind = FrameKind(script_.take() % 9), .flags = script_.take(), .op = script_.take()};
    header.width = script_.take();
    header.length = script_.number();
    header.sequence = first_ + script_.number();
    header.ack = first_ + script_.number();
    header.behind = script_.number();
    header.token = script_.number();
    header.ack_delay = script_.number();
    header.loss_level = script_.take();
    header.skip = header.flags & 128 ? header.loss_level : 0;
    for (uint64_t* field : {&header.address, &header.word, &header.operand, &header.extra}) *field = script_.number();

    Bytes frame(bytes_of(header).begin(), bytes_of(header).end());
    if (whole) frame.insert(frame.end(), filler.begin(), filler.begin() + std::min(header.length, kMaxPayload));
    hear(path, frame);
  }

  void hear_payload(PathId path, size_t count, bool direct) {
    count = std::min(count, link_.payload_to_come(path));
    const ByteSpan place = direct ? link_.direct_target(path, count) : ByteSpan();
    if (place.empty()) return hear(path, ByteView(filler).first(count));
    HALYARD_ASSERT(place.size() <= count);
    std::ranges::fill(place, filler[0]);
    link_.on_placed(path, place.size());
  }

  void hear(PathId path, ByteView bytes) {
    bytes_ += bytes.size();
    link_.on_bytes(path, bytes, now_);
  }

  void issue() {
    const uint8_t choice = script_.take();
    const size_t size = 1 + script_.number() % (choice & 1 ? kMaxPayload : filler.size());
    Bytes memory(size);
    Operation operation{.header = {.kind = FrameKind::kWrite, .width = 8}, .source = memory, .copy = (choice & 2) != 0};
    if (choice & 1) operation = {.header = {.kind = FrameKind::kGet, .operand = size}, .destination = memory};
    operation.epoch = epoch_ += choice >> 2 & 1;
    bytes_ += size;
    lent_.push_back({link_.issue(kStream, operation, now_), std::move(memory)});
  }

  void service() {
    link_.service(now_);
    while (!lent_.empty() && link_.send_queue().complete_before(kStream, lent_.front().operation_id + 1))
      lent_.pop_front();
  }

  void redial(PathId path) {
    link_.on_path_down(path);
    link_.on_path_up(path, path, path != 0);
  }

  bool ready(PathId path) const override { return !(moods_ >> path & 1); }
  void send(PathId path, const Header& header, ByteView payload) override {
    HALYARD_ASSERT(path < kPaths && well_formed(header) && header.length == payload.size());
    const Bytes copy(payload.begin(), payload.end());
    bytes_ += sizeof header + copy.size();
  }
  PooledBuffer stage(size_t, bool) override { return {}; }
  PathStats stats(PathId /*path*/) override {
    return {.delivered = (moods_ & 8) != 0, .in_flight = (moods_ & 16) != 0};
  }

  std::byte* locate(uint64_t address, uint64_t bytes) override { return regions_.locate(Address(address), bytes); }
  void store(std::byte* to, ByteView from) override { std::ranges::copy(from, to); }
  uint64_t update(std::byte* word, const Header& header) override {
    HALYARD_ASSERT(regions_.find(word, header.width) && reinterpret_cast<uintptr_t>(word) % header.width == 0);
    return update_word(word, header.width, static_cast<halyard_atomic_op>(header.op), header.operand, header.extra);
  }
  bool has_room_for_message() const override { return !(moods_ & 32); }
  void deliver(uint64_t /*tag*/, ByteView body) override { message_.assign(body.begin(), body.end()); }

  Script& script_;
  Sequence first_;
  Regions regions_;
  Counters counters_;
  LinkShared link_shared_{counters_};
  Link link_;
  std::list<Lent> lent_;
  Bytes message_;
  Time now_{1h};
  Epoch epoch_ = 0;
  uint8_t moods_ = 0;  // a bit for each question that the link can ask
  size_t bytes_ = 0;
};

}  // namespace
}  // namespace halyard::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  halyard::fuzz::Script script(data, size);
  halyard::fuzz::Victim victim(script);
  while (!script.over() && !victim.exhausted()) victim.act();
  return 0;
}
