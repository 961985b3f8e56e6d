// Puts, gets and signals. On the default context each is one call into Halyard, and one branch on its status.
#include <cstring>

#include "shmem/constants.h"
#include "shmem/context.h"
#include "shmem/pe.h"

namespace halyard::shmem {
namespace {

static_assert(SHMEM_SIGNAL_SET == HALYARD_SIGNAL_SET && SHMEM_SIGNAL_ADD == HALYARD_SIGNAL_ADD);

// OpenSHMEM allows two things that Halyard refuses: any address with no bytes, and reading a constant.
[[gnu::cold]] void after_failed_get(void* dest, const void* source, size_t bytes, int rank) {
  if (bytes == 0) return;
  const Pe& pe = this_pe();
  if (pe.image.is_constant(source, bytes) && rank >= 0 && rank < pe.size) {
    get_constant(dest, source, bytes, rank);
  } else {
    handle_error();
  }
}

template <typename T, auto kPut>
void put(shmem_ctx_t ctx, void* dest, const void* source, size_t count, int pe) {
  const Route to = route(ctx, pe);
  if (kPut(to.context, dest, source, count * sizeof(T), to.rank) != HALYARD_OK && count != 0) handle_error();
}

template <typename T, auto kGet>
void get(shmem_ctx_t ctx, void* dest, const void* source, size_t count, int pe) {
  const Route from = route(ctx, pe);
  if (kGet(from.context, dest, source, count * sizeof(T), from.rank) != HALYARD_OK) {
    after_failed_get(dest, source, count * sizeof(T), from.rank);
  }
}

template <typename T, auto kPut>
void put_signal(shmem_ctx_t ctx, void* dest, const void* source, size_t count, uint64_t* signal, uint64_t value, int op,
                int pe) {
  const Route to = route(ctx, pe);
  ok(kPut(to.context, dest, source, count * sizeof(T), signal, value, static_cast<halyard_signal_op>(op), to.rank));
}

template <typename T, int kOp>
void update_signal(shmem_ctx_t ctx, T* word, T value, int pe) {
  put_signal<T, halyard_put_signal>(ctx, nullptr, nullptr, 0, word, value, kOp, pe);
}

// The shape of a strided transfer. Its strides are in bytes.
struct Blocks {
  ptrdiff_t dest_stride;
  ptrdiff_t source_stride;
  size_t bytes;
  size_t count;

  template <typename T>
  static Blocks of(ptrdiff_t dst, ptrdiff_t sst, size_t elements, size_t count) {
    return {dst * ptrdiff_t{sizeof(T)}, sst * ptrdiff_t{sizeof(T)}, elements * sizeof(T), elements == 0 ? 0 : count};
  }
  // The specification requires blocks that ascend without overlapping, but other libraries let strides be zero or
  // negative, and programs have used that.
  bool ascend() const { return std::min(dest_stride, source_stride) >= static_cast<ptrdiff_t>(bytes); }

  void one_by_one(decltype(get<char, halyard_get>)* copy, shmem_ctx_t ctx, void* dest, const void* source,
                  int pe) const {
    for (ptrdiff_t i = 0; i < static_cast<ptrdiff_t>(count); ++i) {
      copy(ctx, static_cast<char*>(dest) + i * dest_stride, static_cast<const char*>(source) + i * source_stride, bytes,
           pe);
    }
  }
};

void put_blocks(shmem_ctx_t ctx, void* dest, const void* source, const Blocks& blocks, int pe) {
  if (blocks.count == 0 || !blocks.ascend()) return blocks.one_by_one(put<char, halyard_put>, ctx, dest, source, pe);
  const Route to = route(ctx, pe);
  const halyard_strides strides{
      blocks.bytes, {blocks.count, 1}, {size_t(blocks.source_stride), 0}, {size_t(blocks.dest_stride), 0}};
  ok(halyard_put_strided(to.context, dest, source, &strides, nullptr, 0, HALYARD_SIGNAL_SET, to.rank));
}

void get_blocks(shmem_ctx_t ctx, void* dest, const void* source, const Blocks& blocks, int pe) {
  if (blocks.count == 0 || !blocks.ascend() || this_pe().image.is_constant(source, blocks.bytes)) {
    return blocks.one_by_one(get<char, halyard_get>, ctx, dest, source, pe);
  }
  const Route from = route(ctx, pe);
  const halyard_strides strides{
      blocks.bytes, {blocks.count, 1}, {size_t(blocks.dest_stride), 0}, {size_t(blocks.source_stride), 0}};
  ok(halyard_get_strided(from.context, dest, source, &strides, from.rank));
}

template <typename T, auto kCopy>
void copy_blocks(shmem_ctx_t ctx, void* dest, const void* source, ptrdiff_t dst, ptrdiff_t sst, size_t elements,
                 size_t count, int pe) {
  kCopy(ctx, dest, source, Blocks::of<T>(dst, sst, elements, count), pe);
}

template <typename T, auto kCopy>
void copy_elements(shmem_ctx_t ctx, void* dest, const void* source, ptrdiff_t dst, ptrdiff_t sst, size_t count,
                   int pe) {
  kCopy(ctx, dest, source, Blocks::of<T>(dst, sst, 1, count), pe);
}

template <typename T>
void generic_p(shmem_ctx_t ctx, T* dest, T value, int pe) {
  put<T, halyard_put>(ctx, dest, &value, 1, pe);
}

template <typename T>
T generic_g(shmem_ctx_t ctx, const T* source, int pe) {
  T value{};
  get<T, halyard_get>(ctx, &value, source, 1, pe);
  return value;
}

// clang-format off
template <typename T> constexpr auto& generic_put = put<T, halyard_put>;
template <typename T> constexpr auto& generic_put_nbi = put<T, halyard_put_nbi>;
template <typename T> constexpr auto& generic_get = get<T, halyard_get>;
template <typename T> constexpr auto& generic_get_nbi = get<T, halyard_get_nbi>;
template <typename T> constexpr auto& generic_put_signal = put_signal<T, halyard_put_signal>;
template <typename T> constexpr auto& generic_put_signal_nbi = put_signal<T, halyard_put_signal_nbi>;
template <typename T> constexpr auto& generic_signal_add = update_signal<T, SHMEM_SIGNAL_ADD>;
template <typename T> constexpr auto& generic_signal_set = update_signal<T, SHMEM_SIGNAL_SET>;
template <typename T> constexpr auto& generic_iput = copy_elements<T, put_blocks>;
template <typename T> constexpr auto& generic_iget = copy_elements<T, get_blocks>;
template <typename T> constexpr auto& generic_ibput = copy_blocks<T, put_blocks>;
template <typename T> constexpr auto& generic_ibget = copy_blocks<T, get_blocks>;
// clang-format on

}  // namespace
}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_RMA_CALLS(SHMEMI_DEFINE_WITH_CTX)
