// The wait and test families. Each depends on every PE, since the standard's calls do not say whom they wait for.
#include <random>
#include <span>
#include <type_traits>
#include <vector>

#include "shmem/pe.h"
#include "shmem/private_calls.h"
#include "shmem/thresholds.h"

namespace halyard::shmem {
namespace {

static_assert(SHMEM_CMP_EQ == HALYARD_EQ && SHMEM_CMP_NE == HALYARD_NE && SHMEM_CMP_GT == HALYARD_GT &&
              SHMEM_CMP_GE == HALYARD_GE && SHMEM_CMP_LT == HALYARD_LT && SHMEM_CMP_LE == HALYARD_LE);

constexpr halyard_wait_options kLookAgain{
    .size = sizeof(halyard_wait_options), .timeout_ns = kLookAgainNs, .is_slice = 1};

// Once nothing else in this process can write, the slices get a number, and so count in a standstill of the job.
[[gnu::cold]] halyard_status keep_waiting(std::span<const halyard_condition> conditions, size_t& index) {
  static uint64_t last_number = uint64_t{1} << 62;  // far from those of other bindings
  halyard_wait_options options = kLookAgain;
  for (uint64_t slice = 1;; ++slice) {
    if (options.is_slice == 1 && slice % kSlicesBetweenThreadCounts == 0 && halyard_private_is_alone())
      options.is_slice = ++last_number;
    const halyard_status status = halyard_wait_any(conditions.data(), conditions.size(), &options, &index);
    if (status != HALYARD_TIMED_OUT) return status;
  }
}

// `index` is set to the condition that holds.
inline bool await(std::span<const halyard_condition> conditions, size_t& index) {
  const halyard_status status = halyard_wait_any(conditions.data(), conditions.size(), &kLookAgain, &index);
  return ok(status == HALYARD_TIMED_OUT ? keep_waiting(conditions, index) : status);
}

inline bool poll(std::span<const halyard_condition> conditions, size_t& index) {
  int met = 0;
  return ok(halyard_test_any(conditions.data(), conditions.size(), nullptr, &met, &index)) && met;
}

template <typename T>
halyard_condition condition(const T* word, int cmp, T value) {
  constexpr bool kSigned = std::is_signed_v<T>;
  constexpr halyard_word_type kType = sizeof(T) == 8   ? (kSigned ? HALYARD_WORD_I64 : HALYARD_WORD_U64)
                                      : sizeof(T) == 4 ? (kSigned ? HALYARD_WORD_I32 : HALYARD_WORD_U32)
                                                       : (kSigned ? HALYARD_WORD_I16 : HALYARD_WORD_U16);
  return {word, static_cast<uint64_t>(value), static_cast<halyard_compare>(cmp), kType};
}

// This is only a quick filter, since the kernel may be half way through writing the word. Halyard's own test knows when
// it is.
template <typename T>
[[gnu::no_sanitize_thread]] bool seems_to_hold(const halyard_condition& condition) {
  const T seen = __atomic_load_n(static_cast<const T*>(condition.word), __ATOMIC_RELAXED);
  const T value = static_cast<T>(condition.value);
  const bool by_comparison[] = {seen == value, seen != value, seen > value, seen >= value, seen < value, seen <= value};
  return by_comparison[condition.compare];
}

template <typename T, auto kSearch>
bool one(T* word, int cmp, T value) {
  const halyard_condition only = condition(word, cmp, value);
  size_t index = 0;
  return kSearch({&only, 1}, index);
}

template <typename T>
void generic_wait(T* word, T value) {
  one<T, await>(word, SHMEM_CMP_NE, value);
}

// The conditions on the words that `excluded` leaves in. `values` is one value or an array of them.
template <typename T, typename Values>
std::vector<halyard_condition> wait_set(T* words, size_t count, const int* excluded, int cmp, Values values) {
  std::vector<halyard_condition> conditions;  // not thread_local, which exit destroys before the exit handlers run
  conditions.reserve(count);
  for (size_t i = 0; i < count; ++i) {
    if (excluded && excluded[i]) continue;
    if constexpr (std::is_pointer_v<Values>) {
      conditions.push_back(condition(&words[i], cmp, values[i]));
    } else {
      conditions.push_back(condition(&words[i], cmp, values));
    }
  }
  return conditions;
}

// Repeated calls must eventually return every word that is ready. A rotating start could fall into step with the
// caller's loop, and never reach some.
void start_at_random(std::span<halyard_condition> conditions) {
  thread_local std::minstd_rand random;
  std::swap(conditions.front(), conditions[random() % conditions.size()]);
}

template <typename T, typename Values, auto kSearch>
bool all(T* words, size_t count, const int* excluded, int cmp, Values values) {
  size_t index = 0;
  for (const halyard_condition& each : wait_set(words, count, excluded, cmp, values)) {
    if (!kSearch({&each, 1}, index)) return false;
  }
  return true;
}

template <typename T, typename Values, auto kSearch>
size_t any(T* words, size_t count, const int* excluded, int cmp, Values values) {
  std::vector conditions = wait_set(words, count, excluded, cmp, values);
  if (conditions.empty()) return SIZE_MAX;
  start_at_random(conditions);
  size_t index = 0;
  return kSearch(conditions, index) ? static_cast<const T*>(conditions[index].word) - words : SIZE_MAX;
}

template <typename T, typename Values, auto kSearch>
size_t some(T* words, size_t count, size_t* indices, const int* excluded, int cmp, Values values) {
  const std::vector conditions = wait_set(words, count, excluded, cmp, values);
  size_t first = 0;
  if (conditions.empty() || !kSearch(conditions, first)) return 0;
  size_t found = 0;
  for (size_t i = 0, only = 0; i < conditions.size(); ++i) {
    if (i == first || (seems_to_hold<T>(conditions[i]) && poll({&conditions[i], 1}, only)))
      indices[found++] = static_cast<const T*>(conditions[i].word) - words;
  }
  return found;
}

// clang-format off
template <typename T> constexpr auto& generic_wait_until = one<T, await>;
template <typename T> constexpr auto& generic_wait_until_all = all<T, T, await>;
template <typename T> constexpr auto& generic_wait_until_any = any<T, T, await>;
template <typename T> constexpr auto& generic_wait_until_some = some<T, T, await>;
template <typename T> constexpr auto& generic_wait_until_all_vector = all<T, const T*, await>;
template <typename T> constexpr auto& generic_wait_until_any_vector = any<T, const T*, await>;
template <typename T> constexpr auto& generic_wait_until_some_vector = some<T, const T*, await>;
template <typename T> constexpr auto& generic_test = one<T, poll>;
template <typename T> constexpr auto& generic_test_all = all<T, T, poll>;
template <typename T> constexpr auto& generic_test_any = any<T, T, poll>;
template <typename T> constexpr auto& generic_test_some = some<T, T, poll>;
template <typename T> constexpr auto& generic_test_all_vector = all<T, const T*, poll>;
template <typename T> constexpr auto& generic_test_any_vector = any<T, const T*, poll>;
template <typename T> constexpr auto& generic_test_some_vector = some<T, const T*, poll>;
// clang-format on

}  // namespace

}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_WAIT_CALLS(SHMEMI_DEFINE)
SHMEMI_OLD_NAME(shmem_wait, shmem_long_wait)

// The name is overloaded in C++, so it cannot be given by SHMEMI_OLD_NAME.
SHMEMI_CALL(void, shmem_wait_until, (long* ivar, int cmp, long cmp_value)) { one<long, await>(ivar, cmp, cmp_value); }

SHMEMI_CALL(uint64_t, shmem_signal_wait_until, (uint64_t * sig_addr, int cmp, uint64_t cmp_value)) {
  uint64_t seen = 0;
  ok(halyard_wait(sig_addr, static_cast<halyard_compare>(cmp), cmp_value, nullptr, &seen));
  return seen;
}

SHMEMI_CALL(uint64_t, shmem_signal_fetch, (const uint64_t* sig_addr)) {
  // Programs poll with this. A test that can never be met still polls the network, and reports a failure.
  int met = 0;
  uint64_t seen = 0;
  ok(halyard_test(sig_addr, HALYARD_LT, 0, nullptr, &met, &seen));
  return seen;
}
