// A large operation beside a stream of lesser ones that never lets the window drain.
#include <gtest/gtest.h>

#include "link/send_queue.h"

namespace halyard {
namespace {

constexpr StreamId kFlood = kFirstContextStream;
constexpr StreamId kOther = kFirstContextStream + 1;

class Starvation : public testing::Test, private Transport {
 protected:
  OperationId put(StreamId stream, size_t bytes) {
    return issue(stream, {.header = {.kind = FrameKind::kWrite}, .source = ByteView(memory_).first(bytes)});
  }
  OperationId get(StreamId stream, size_t bytes) {
    return issue(stream, {.header = {.kind = FrameKind::kGet}, .destination = ByteSpan(memory_).first(bytes)});
  }

  // Completes one operation at a time, and has the flood take whatever room that frees.
  void expect_admission(const std::function<OperationId()>& flood, const std::function<OperationId()>& large) {
    const auto fill = [&] {
      while (!queue_.find(kFlood) || queue_.find(kFlood)->queue.empty()) flood();
    };
    fill();
    const OperationId id = large();
    for (size_t freed = 0; !queue_.admitted(kOther, id); ++freed) {
      ASSERT_LT(freed, kWindowFragments);
      const Header oldest = window_[window_.begin()].header;
      window_.acknowledge(oldest.sequence + 1);
      if (oldest.is_request()) {
        requests_.claim({.length = static_cast<uint32_t>(reply_bytes), .token = oldest.token});
        requests_.close(oldest.token);
      }
      queue_.refill([](Fragment&) {});
      fill();
    }
  }

  size_t reply_bytes = 0;

 private:
  OperationId issue(StreamId stream, Operation operation) {
    return queue_.issue(stream, operation, [](Fragment&) {});
  }
  bool ready(PathId) const override { return true; }
  void send(PathId, const Header&, ByteView) override {}
  PooledBuffer stage(size_t, bool) override { return {}; }
  PathStats stats(PathId) override { return {}; }

  Bytes memory_ = Bytes(kMaxPayload);
  BlockPool blocks_;
  SendWindow window_{0};
  Requests requests_;
  SendQueue queue_{window_, requests_, blocks_, *this};
};

TEST_F(Starvation, SmallPutsLetALargeOneIn) {
  expect_admission([&] { return put(kFlood, kSmallPayloadBytes); }, [&] { return put(kOther, 64 * kKiB); });
}

TEST_F(Starvation, LargePutsLetALargerOneIn) {
  expect_admission([&] { return put(kFlood, 2 * kSmallPayloadBytes); }, [&] { return put(kOther, kMaxPayload); });
}

TEST_F(Starvation, ShortGetsLetALongOneIn) {
  reply_bytes = 8 * kKiB;
  expect_admission([&] { return get(kFlood, reply_bytes); }, [&] { return get(kOther, kMaxPayload); });
}

}  // namespace
}  // namespace halyard
