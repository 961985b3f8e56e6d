#include <dlfcn.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <thread>

#include "base/sanitizer.h"
#include "path/handshake.h"
#include "seal/record_reader.h"

namespace halyard {
namespace {

Bytes random_bytes(std::mt19937_64& random, size_t count) {
  Bytes bytes(count);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  return bytes;
}

Bytes sealed(Sealer& sealer, ByteView content) {
  Bytes record(content.size() + kRecordOverhead);
  sealer.seal({content}, record);
  return record;
}

Bytes joined(std::initializer_list<Bytes> parts) {
  Bytes all;
  for (const Bytes& part : parts) all.insert(all.end(), part.begin(), part.end());
  return all;
}

struct Reading {
  explicit Reading(Opener opener) : reader(std::move(opener), pool) {}
  bool take(Bytes bytes) {
    return reader.take(bytes, [&](ByteView more) { content.insert(content.end(), more.begin(), more.end()); });
  }

  BlockPool pool;
  RecordReader reader;
  Bytes content;
};

class Records : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "checksum") setup_.sealing = Sealing::kChecksum;
    setup_.cipher_library = GetParam() == "gcrypt" ? CipherLibrary::gcrypt() : CipherLibrary::openssl();
    if (!setup_.cipher_library && GetParam() == "gcrypt") GTEST_SKIP() << "this machine has no libgcrypt";
    ASSERT_TRUE(setup_.cipher_library);
  }

  KeySchedule::Setup setup_{.secret = {std::byte{7}}, .sealing = Sealing::kEncrypted};
  std::mt19937_64 random_{1};
};
INSTANTIATE_TEST_SUITE_P(, Records, testing::Values("gcrypt", "openssl", "checksum"),
                         [](const auto& info) { return info.param; });

TEST_P(Records, OpenHoweverTheStreamIsSplitAndAcrossChangesOfKey) {
  setup_.bytes_per_key = 100 * kKiB;
  Sealer sealer(setup_);
  Reading reading{Opener(setup_)};
  Bytes sent, stream;
  for (size_t count = 0; count < 200; ++count) {
    const Bytes content = random_bytes(random_, count ? 1 + random_() % (count % 10 ? 300 : 40000) : kMaxRecordContent);
    const Bytes record = sealed(sealer, content);
    sent.insert(sent.end(), content.begin(), content.end());
    stream.insert(stream.end(), record.begin(), record.end());
  }
  for (ByteView rest = stream; !rest.empty();) {
    const size_t count = std::min<size_t>(rest.size(), 1 + random_() % (random_() % 4 ? 12 : 3000));
    ASSERT_TRUE(reading.take({rest.begin(), rest.begin() + count}));
    rest = rest.subspan(count);
  }
  EXPECT_EQ(reading.content, sent);
  EXPECT_FALSE(reading.reader.within_record());
}

// Also when the flip makes the length larger: the reader does not wait for more.
TEST_P(Records, EveryFlippedBitIsSeenByTheEndOfItsRecord) {
  Sealer sealer(setup_);
  const Bytes first = random_bytes(random_, 10);
  const Bytes before = sealed(sealer, first), record = sealed(sealer, random_bytes(random_, 100));
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    Bytes damaged = record;
    damaged[bit / 8] ^= std::byte{1} << bit % 8;
    Reading reading{Opener(setup_)};
    ASSERT_FALSE(reading.take(joined({before, damaged}))) << bit;
    ASSERT_FALSE(reading.take(record)) << "nothing opens after damage";
    ASSERT_EQ(reading.content, first);
  }
}

TEST_P(Records, OneThatIsReplayedMovedCutOrOfAnotherStreamIsRefused) {
  Sealer sealer(setup_);
  const Bytes content(50, std::byte{3});
  const Bytes a = sealed(sealer, content), b = sealed(sealer, content), c = sealed(sealer, content);
  KeySchedule::Setup other = setup_;
  other.secret[31] = std::byte{1};
  Sealer stranger(other);
  sealed(stranger, content);
  const auto under_head_of_b = [&](Bytes record) { return copy_bytes({b.data(), kRecordHeadBytes}, record), record; };
  const Bytes foreign = sealed(stranger, content);
  for (const Bytes& second : {a, c, foreign, under_head_of_b(a), under_head_of_b(c), under_head_of_b(foreign),
                              Bytes(b.begin(), b.end() - 20), Bytes(b.size())}) {
    Reading reading{Opener(setup_)};
    EXPECT_FALSE(reading.take(joined({a, second, c})));
    EXPECT_EQ(reading.content, content);
  }
}

TEST_P(Records, AreTheSameFromPartsInPlaceAndFromTheOtherLibrary) {
  setup_.bytes_per_key = 100 * kKiB;
  KeySchedule::Setup reference = setup_;
  reference.cipher_library = CipherLibrary::openssl();
  Sealer sealer(setup_), whole(reference);
  for (int count = 0; count < 3000; ++count) {
    const Bytes content = random_bytes(random_, 1 + random_() % (count % 100 ? 2000 : kMaxRecordContent));
    const size_t one = random_() % (content.size() + 1), two = random_() % (content.size() - one + 1);
    Bytes record(content.size() + kRecordOverhead);
    const ByteSpan in_place = ByteSpan(record).subspan(kRecordHeadBytes, one);
    copy_bytes(ByteView(content).first(one), in_place);
    sealer.seal({in_place, ByteView(content).subspan(one, two), ByteView(content).subspan(one + two)}, record);
    ASSERT_EQ(record, sealed(whole, content)) << one << " " << two << " " << content.size();
  }
}

TEST_P(Records, AreTheSameWithAStillEnd) {
  KeySchedule::Setup reference = setup_;
  reference.cipher_library = CipherLibrary::openssl();
  Sealer sealer(setup_), whole(reference);
  for (const size_t still : {1, 5, 15, 16, 17, 32, 1000, 65536}) {
    for (size_t gathered = 0; gathered <= 80; ++gathered) {
      const Bytes content = random_bytes(random_, gathered + still);
      Bytes record(content.size() + kRecordOverhead);
      sealer.seal({ByteView(content).first(gathered)}, record, ByteView(content).last(still));
      ASSERT_EQ(record, sealed(whole, content)) << gathered << " " << still;
    }
  }
}

TEST(KeySchedule, RepeatsNoNonceAndReplacesAWornKey) {
  KeySchedule keys({.secret = {}, .sealing = Sealing::kEncrypted, .bytes_per_key = 100 * (kKeyWearPerRecord + 16)},
                   Cipher::Use::kEncrypt);
  std::set<Cipher::Iv> nonces;
  std::set<std::array<std::byte, 32>> under_one_nonce;
  for (int count = 0; count < 1000; ++count, keys.advance(16)) {
    nonces.insert(keys.nonce());
    std::array<std::byte, 32> result{};
    keys.cipher()->encrypt({}, result, {});
    under_one_nonce.insert(result);
  }
  EXPECT_EQ(nonces.size(), 1000);
  EXPECT_EQ(under_one_nonce.size(), 10);
}

// The seventh sample of RFC 7253, whose key and block both count up from zero.
TEST(Cipher, GivesThePublishedAnswer) {
  for (const CipherLibrary* library : {CipherLibrary::openssl(), &CipherLibrary::fastest()}) {
    Cipher::Key key{};
    Cipher::Iv iv{};
    std::array<std::byte, 32> result{};
    for (size_t index = 0; index < key.size(); ++index) result[index] = key[index] = static_cast<std::byte>(index);
    for (size_t index = 0; index < iv.size(); ++index) iv[index] = static_cast<std::byte>(0xbb - 0x11 * index);
    iv.back() = std::byte{6};
    const auto cipher = library->make_cipher(Cipher::Use::kEncrypt);
    cipher->set_key(key);
    cipher->encrypt(iv, result, {});
    std::string digits;
    for (const std::byte byte : result) digits += fmt::format("{:02x}", std::to_integer<int>(byte));
    EXPECT_EQ(digits, "5ce88ec2e0692706a915c00aeb8b2396f40e1c743f52436bdf06d8fa1eca343d") << library->name();
  }
}

// As the source of a get's reply may. A cipher that read it twice would make records that look damaged.
TEST_P(Records, OpenThoughTheirSourceIsChanging) {
  Sealer sealer(setup_);
  Reading reading{Opener(setup_)};
  Bytes source(64 * kKiB);
  const std::jthread writer([&](const std::stop_token& stop) {
    const sanitizer::Unwatched unwatched;
    for (volatile std::byte* const byte = &source[100]; !stop.stop_requested();) *byte = ~*byte;
  });
  // Until the writer has been seen to run beside this thread, which with one core it hardly does.
  std::byte last{};
  const Time end = now() + 2s;
  for (int changes = 0; changes < 100 && now() < end; reading.content.clear()) {
    ASSERT_TRUE(reading.take(sealed(sealer, source)));
    changes += std::exchange(last, reading.content[100]) != reading.content[100];
  }
}

// As when a program's exit handlers run while the library's threads go on.
TEST(OpenSslDeathTest, StillSealsAfterTheProgramHasCleanedItUp) {
  const auto seal_after_cleaning_up = [] {
    const KeySchedule::Setup setup{
        .secret = {}, .sealing = Sealing::kEncrypted, .cipher_library = CipherLibrary::openssl(), .bytes_per_key = 1};
    Sealer sealer(setup);
    for (const char* file : {"libcrypto.so.4", "libcrypto.so.3", "libcrypto.so.1.1"})
      if (void* const handle = dlopen(file, RTLD_NOW | RTLD_NOLOAD))
        reinterpret_cast<void (*)()>(dlsym(handle, "OPENSSL_cleanup"))();
    Reading reading{Opener(setup)};
    const Bytes content(100);
    _exit(reading.take(sealed(sealer, content)) && reading.take(sealed(sealer, content)) ? 0 : 1);
  };
  EXPECT_EXIT(seal_after_cleaning_up(), testing::ExitedWithCode(0), "");
}

bool is_openssls_heap_full = false;

// Gives OpenSSL a heap that ends the process if a block that is freed has been written to beyond its end.
void give_openssl_a_checked_heap() {
  constexpr size_t kMargin = 512;
  static std::map<void*, size_t> sizes;
  void* (*const allocate)(size_t, const char*, int) = [](size_t bytes, const char*, int) {
    void* const block = std::memset(std::malloc(bytes + kMargin), 0x55, bytes + kMargin);
    return sizes.insert_or_assign(block, bytes).first->first;
  };
  void* (*const grow)(void*, size_t, const char*, int) = [](void* block, size_t bytes, const char*, int) -> void* {
    const size_t old_bytes = block ? sizes[block] : 0;
    if (is_openssls_heap_full) return nullptr;
    void* const larger = std::memset(std::malloc(bytes + kMargin), 0x55, bytes + kMargin);
    if (block) std::memcpy(larger, block, std::min(bytes, old_bytes));
    return sizes.insert_or_assign(larger, bytes).first->first;
  };
  void (*const check)(void*, const char*, int) = [](void* block, const char*, int) {
    if (block && std::count(static_cast<char*>(block) + sizes[block],
                            static_cast<char*>(block) + sizes[block] + kMargin, 0x55) != kMargin)
      _exit(2);
  };
  using SetFunctions = int (*)(decltype(allocate), decltype(grow), decltype(check));
  for (const char* file : {"libcrypto.so.4", "libcrypto.so.3", "libcrypto.so.1.1"})
    if (void* const handle = dlopen(file, RTLD_NOW))
      if (!reinterpret_cast<SetFunctions>(dlsym(handle, "CRYPTO_set_mem_functions"))(allocate, grow, check)) _exit(3);
}

TEST(OpenSslDeathTest, WritesPastNoBlockWhenItsTableCannotGrow) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // OpenSSL takes another heap only before its first allocation
  const auto seal_with_no_memory = [] {
    give_openssl_a_checked_heap();
    int refusals = 0;
    {
      Sealer sealer({.secret = {}, .sealing = Sealing::kEncrypted, .cipher_library = CipherLibrary::openssl()});
      is_openssls_heap_full = true;
      for (int attempt = 0; attempt < 2; ++attempt) try {
          sealed(sealer, Bytes(kMaxRecordContent));
        } catch (const std::bad_alloc&) {
          ++refusals;
        }
    }
    _exit(refusals == 2 ? 0 : 1);
  };
  EXPECT_EXIT(seal_with_no_memory(), testing::ExitedWithCode(0), "");
}

std::pair<Seals, Seals> shake_hands(const Secret& secret, Sealing sealing) {
  Handshake caller(secret, {.sealing = sealing}), acceptor(secret);
  ByteView bytes = caller.opening();
  for (Handshake* end : {&acceptor, &caller, &acceptor}) {
    copy_bytes(bytes, end->space());
    bytes = end->received(bytes.size());
  }
  return {caller.take_seals(), acceptor.take_seals()};
}

TEST(Seals, DifferForEachConnectionAndDirection) {
  const Secret secret("the job's own secret");
  const Bytes content(64, std::byte{'x'});
  for (const Sealing sealing : {Sealing::kEncrypted, Sealing::kChecksum}) {
    std::set<Bytes> records;
    for (int connection = 0; connection < 3; ++connection) {
      auto [caller, acceptor] = shake_hands(secret, sealing);
      for (auto [from, to] : {std::pair{&caller, &acceptor}, {&acceptor, &caller}}) {
        const Bytes record = sealed(from->outgoing, content);
        records.insert(record);
        EXPECT_EQ(std::search_n(record.begin(), record.end(), 8, content[0]) == record.end(),
                  sealing == Sealing::kEncrypted);
        Reading reading(std::move(to->incoming));
        EXPECT_TRUE(reading.take(record));
        EXPECT_EQ(reading.content, content);
      }
    }
    EXPECT_EQ(records.size(), 6);
  }
}

}  // namespace
}  // namespace halyard
