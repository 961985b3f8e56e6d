/* A halo exchange in each of the styles that OpenSHMEM stencil codes use, and on no library at all.

   usage: stencil CASE...      where a case is STYLE:BYTES:NEIGHBOURS, optionally followed by :uneven and :shuffled

   floor     memcpy and a flag where the neighbour's memory can be mapped, and otherwise a bare TCP socket on loopback
   signal    one put with a signal for each neighbour
   rows      a put for each row of 256 bytes, then a fence and a flag
   words     a put for each word, then a fence and a flag
   strided   one strided put of words, then a fence and a flag
   barrier   a put for each row, then a barrier, which includes a quiet

   The PEs stand in a ring, and a PE's neighbours are the nearest ones on both sides. "shuffled" permutes the ring.
   "uneven" gives each edge between an eighth and fifteen eighths of BYTES. In every step each word is written afresh by
   its sender and checked by its receiver. */
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common.h"

enum { kMostNeighbours = 26, kMostPes = 256, kRowWords = 32, kFlagStride = 8 };
enum Style { kFloor, kSignal, kRows, kWords, kStrided, kBarrier, kStyles };
static const char* const kStyleNames[] = {"floor", "signal", "rows", "words", "strided", "barrier"};
static const double kLeastSeconds = 0.06;

/* Edge e of one PE is edge e ^ 1 of its neighbour. */
struct Edge {
  int pe;
  size_t words;
  uint64_t* outgoing;
  int socket; /* -1 unless the floor uses one */
};

struct Exchange {
  enum Style style;
  int count;
  struct Edge edges[kMostNeighbours];
  size_t stride;   /* between the words of a strip in the inbox */
  size_t capacity; /* of a strip in the inbox, in words */
  uint64_t* inbox; /* two strips for each edge, used in alternate steps */
  uint64_t* flags; /* one for each of those strips, each on its own cache line */
};

static uint64_t* strip(const struct Exchange* x, int edge, uint64_t step) {
  return x->inbox + (2 * edge + step % 2) * x->capacity;
}
static uint64_t* flag(const struct Exchange* x, int edge, uint64_t step) {
  return x->flags + (2 * edge + step % 2) * kFlagStride;
}
static uint64_t first_word(int sender, int edge, uint64_t step) {
  return step << 40 | (uint64_t)(sender * 32 + edge) << 24;
}

static void place_edges(struct Exchange* x, size_t words, int uneven, int shuffled) {
  const int pes = shmem_n_pes();
  int ring[kMostPes];
  uint64_t state = 88172645463325252;
  for (int at = 0; at < pes; ++at) {
    const int other = shuffled ? (int)(next_random(&state) % (at + 1)) : at;
    ring[at] = other == at ? at : ring[other];
    ring[other] = at;
  }
  int own = 0;
  while (ring[own] != shmem_my_pe()) ++own;
  for (int e = 0; e < x->count; ++e) {
    const int distance = e / 2 + 1;
    const int theirs = (own + (e % 2 ? pes - distance : distance)) % pes;
    const size_t eighths = uneven ? 1 + (size_t)((e % 2 ? theirs : own) * 7 + distance * 4) % 15 : 8;
    const size_t length = (words * eighths + 7) / 8;
    x->edges[e] = (struct Edge){ring[theirs], length, malloc(length * sizeof(uint64_t)), -1};
  }
}

static void open_sockets(struct Exchange* x) {
  int* ports = shmem_calloc(kMostNeighbours, sizeof *ports);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  for (int e = 0; e < x->count; ++e) {
    if (shmem_ptr(x->inbox, x->edges[e].pe)) continue;
    const int opened = x->edges[e].socket = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in bound = {0};
    socklen_t size = sizeof bound;
    if (e % 2) continue;
    require(!bind(opened, (struct sockaddr*)&address, size) && !listen(opened, 1), "cannot listen");
    getsockname(opened, (struct sockaddr*)&bound, &size);
    shmem_int_p(&ports[e ^ 1], bound.sin_port, x->edges[e].pe);
  }
  shmem_barrier_all();
  for (int e = 1; e < x->count; e += 2) {
    address.sin_port = (in_port_t)ports[e];
    if (x->edges[e].socket >= 0)
      require(!connect(x->edges[e].socket, (struct sockaddr*)&address, sizeof address), "cannot connect");
  }
  for (int e = 0; e < x->count; ++e) {
    const int listener = x->edges[e].socket;
    if (listener < 0) continue;
    if (e % 2 == 0) x->edges[e].socket = accept(listener, NULL, NULL), close(listener);
    setsockopt(x->edges[e].socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  }
  shmem_free(ports);
}

static size_t moved(ssize_t result) { return result > 0 ? (size_t)result : 0; }

static void exchange_on_floor(const struct Exchange* x, uint64_t step) {
  size_t sent[kMostNeighbours] = {0};
  size_t received[kMostNeighbours] = {0};
  struct pollfd sockets[kMostNeighbours];
  for (int e = 0; e < x->count; ++e) {
    const struct Edge* edge = &x->edges[e];
    sockets[e] = (struct pollfd){edge->socket, 0, edge->socket >= 0 ? POLLOUT : 0};
    if (edge->socket >= 0) continue;
    memcpy(shmem_ptr(strip(x, e ^ 1, step), edge->pe), edge->outgoing, edge->words * 8);
    __atomic_store_n((uint64_t*)shmem_ptr(flag(x, e ^ 1, step), edge->pe), step, __ATOMIC_RELEASE);
  }
  for (int busy = 1; busy;) {
    busy = 0;
    for (int e = 0; e < x->count; ++e) {
      const struct Edge* edge = &x->edges[e];
      const size_t bytes = edge->words * 8;
      if (sockets[e].revents & POLLOUT)
        sent[e] += moved(send(edge->socket, (char*)edge->outgoing + sent[e], bytes - sent[e], MSG_DONTWAIT));
      if (sockets[e].revents & POLLIN)
        received[e] +=
            moved(recv(edge->socket, (char*)strip(x, e, step) + received[e], bytes - received[e], MSG_DONTWAIT));
      sockets[e].events = (short)((sent[e] < bytes ? POLLOUT : 0) | (received[e] < bytes ? POLLIN : 0));
      busy |= edge->socket >= 0 && sockets[e].events;
    }
    while (busy && poll(sockets, x->count, 0) == 0) sched_yield();
  }
  for (int e = 0; e < x->count; ++e)
    while (x->edges[e].socket < 0 && __atomic_load_n(flag(x, e, step), __ATOMIC_ACQUIRE) != step) sched_yield();
}

static void exchange_with_puts(const struct Exchange* x, uint64_t step) {
  const size_t piece = x->style == kWords ? 1 : kRowWords;
  for (int e = 0; e < x->count; ++e) {
    const struct Edge* edge = &x->edges[e];
    uint64_t* target = strip(x, e ^ 1, step);
    if (x->style == kSignal)
      shmem_uint64_put_signal(target, edge->outgoing, edge->words, flag(x, e ^ 1, step), step, SHMEM_SIGNAL_SET,
                              edge->pe);
    else if (x->style == kStrided)
      shmem_uint64_iput(target, edge->outgoing, (ptrdiff_t)x->stride, 1, edge->words, edge->pe);
    else
      for (size_t at = 0; at < edge->words; at += piece)
        shmem_uint64_put(target + at, edge->outgoing + at, edge->words - at < piece ? edge->words - at : piece,
                         edge->pe);
  }
  if (x->style == kBarrier) {
    shmem_barrier_all();
    return;
  }
  if (x->style != kSignal) {
    shmem_fence();
    for (int e = 0; e < x->count; ++e) shmem_uint64_p(flag(x, e ^ 1, step), step, x->edges[e].pe);
  }
  for (int e = 0; e < x->count; ++e) shmem_uint64_wait_until(flag(x, e, step), SHMEM_CMP_EQ, step);
}

static void take_step(const struct Exchange* x, uint64_t step) {
  for (int e = 0; e < x->count; ++e) {
    uint64_t* restrict words = x->edges[e].outgoing;
    const uint64_t first = first_word(shmem_my_pe(), e, step);
    for (size_t at = 0, end = x->edges[e].words; at < end; ++at) words[at] = first + at;
  }
  (x->style == kFloor ? exchange_on_floor : exchange_with_puts)(x, step);
  for (int e = 0; e < x->count; ++e) {
    const uint64_t* words = strip(x, e, step);
    const uint64_t first = first_word(x->edges[e].pe, e ^ 1, step);
    uint64_t difference = 0;
    for (size_t at = 0, end = x->edges[e].words; at < end; ++at) difference |= words[at * x->stride] ^ (first + at);
    require(difference == 0, "a strip is wrong");
  }
}

/* Takes ever more steps between two barriers, until they last long enough to be timed. */
static double steps_per_second(const struct Exchange* x) {
  static double own, longest;
  uint64_t step = 0;
  while (step < 2) take_step(x, ++step);
  for (uint64_t steps = 3;;
       steps = (uint64_t)((double)steps * (longest > kLeastSeconds / 8 ? 1.3 * kLeastSeconds / longest : 8))) {
    shmem_barrier_all();
    const double began = seconds();
    for (const uint64_t end = step + steps; step < end;) take_step(x, ++step);
    own = seconds() - began;
    shmem_double_max_reduce(SHMEM_TEAM_WORLD, &longest, &own, 1);
    if (longest >= kLeastSeconds) return (double)steps / longest;
    ++steps;
  }
}

static void run_case(const char* text) {
  char style[16];
  size_t bytes = 0;
  struct Exchange x = {0};
  require(sscanf(text, "%15[a-z]:%zu:%d", style, &bytes, &x.count) == 3, "a case is STYLE:BYTES:NEIGHBOURS");
  while (x.style < kStyles && strcmp(style, kStyleNames[x.style]) != 0) ++x.style;
  require(x.style < kStyles && bytes >= 8, "unknown style, or fewer than 8 bytes");
  require(x.count > 0 && x.count % 2 == 0 && x.count <= kMostNeighbours && x.count < shmem_n_pes() &&
              shmem_n_pes() <= kMostPes,
          "the number of neighbours must be even, at most 26, and less than the number of PEs");
  const int uneven = strstr(text, ":uneven") != NULL;
  place_edges(&x, bytes / 8, uneven, strstr(text, ":shuffled") != NULL);
  x.stride = x.style == kStrided ? 2 : 1;
  x.capacity = (bytes / 8 * x.stride * (uneven ? 2 : 1) + 7) / 8 * 8;
  x.inbox = shmem_malloc(2 * x.count * x.capacity * sizeof(uint64_t));
  x.flags = shmem_calloc(2 * x.count * kFlagStride, sizeof(uint64_t));
  if (x.style == kFloor) open_sockets(&x);

  report("stencil", text, steps_per_second(&x), "steps/s");
  for (int e = 0; e < x.count; ++e) {
    free(x.edges[e].outgoing);
    if (x.edges[e].socket >= 0) close(x.edges[e].socket);
  }
  shmem_free(x.flags);
  shmem_free(x.inbox);
}

int main(int argc, char** argv) {
  shmem_init();
  for (int index = 1; index < argc; ++index) run_case(argv[index]);
  shmem_finalize();
}
