// Delays packets, on kernels that lack netem. `box` diverts loopback's packets to netfilter queues, and this program
// holds each one for a fixed time before it lets it go on. Packets of one queue keep their order.
//
//   cc -O2 delay.c -o delay -lnetfilter_queue -lnfnetlink -lpthread
//   ./delay MICROSECONDS QUEUES          goes into the background once queues 0 to QUEUES-1 are being served
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <libnetfilter_queue/libnetfilter_queue.h>
#include <linux/netfilter.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { CAPACITY = 1 << 16, MOST_QUEUES = 64, READS_AT_ONCE = 64 };

// The packets themselves stay in the kernel. This is a ring of their ids, oldest first.
typedef struct {
  struct nfq_handle* netlink;
  struct nfq_q_handle* queue;
  struct {
    uint32_t id;
    int64_t release_ns;
  } held[CAPACITY];
  uint32_t oldest, end;
} Line;

static int64_t delay_ns;

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static int hold(struct nfq_q_handle* queue, struct nfgenmsg* message, struct nfq_data* packet, void* context) {
  (void)queue, (void)message;
  Line* line = context;
  line->held[line->end % CAPACITY].id = ntohl(nfq_get_msg_packet_hdr(packet)->packet_id);
  line->held[line->end++ % CAPACITY].release_ns = now_ns() + delay_ns;
  return 0;
}

static Line* open_line(uint16_t number) {
  Line* line = calloc(1, sizeof *line);
  if (!line || !(line->netlink = nfq_open()) || !(line->queue = nfq_create_queue(line->netlink, number, hold, line)))
    err(1, "open queue %d", number);
  if (nfq_set_mode(line->queue, NFQNL_COPY_META, 0) < 0 || nfq_set_queue_maxlen(line->queue, CAPACITY) < 0 ||
      nfq_set_queue_flags(line->queue, NFQA_CFG_F_GSO, NFQA_CFG_F_GSO) < 0)
    err(1, "configure queue %d", number);
  nfnl_rcvbufsiz(nfq_nfnlh(line->netlink), 64 << 20);  // an overflow here would be loss that nobody asked for
  return line;
}

// Releases every packet whose time has come. Returns the nanoseconds until the next one's, or -1 if none is held.
static int64_t release(Line* line) {
  const int64_t present = now_ns();
  const uint32_t first = line->oldest;
  while (line->oldest != line->end && line->held[line->oldest % CAPACITY].release_ns <= present) line->oldest++;
  if (line->oldest != first)
    nfq_set_verdict_batch(line->queue, line->held[(line->oldest - 1) % CAPACITY].id, NF_ACCEPT);
  if (line->oldest == line->end) return -1;
  const int64_t left = line->held[line->oldest % CAPACITY].release_ns - now_ns();
  return left > 0 ? left : 0;
}

static void* serve(void* context) {
  Line* line = context;
  prctl(PR_SET_TIMERSLACK, 1);
  struct pollfd input = {nfq_fd(line->netlink), POLLIN, 0};
  for (char buffer[4096];;) {
    const int64_t left = release(line);
    ppoll(&input, 1, left < 0 ? NULL : &(struct timespec){left / 1000000000, left % 1000000000}, NULL);
    for (int reads = 0; reads < READS_AT_ONCE; reads++) {
      const ssize_t count = recv(input.fd, buffer, sizeof buffer, MSG_DONTWAIT);
      if (count <= 0) break;
      nfq_handle_packet(line->netlink, buffer, (int)count);
    }
  }
}

int main(int argc, char** argv) {
  const long queues = argc == 3 ? strtol(argv[2], NULL, 10) : 0;
  if (queues < 1 || queues > MOST_QUEUES) errx(2, "usage: delay MICROSECONDS QUEUES");
  delay_ns = strtoll(argv[1], NULL, 10) * 1000;
  Line* lines[MOST_QUEUES];
  for (long number = 0; number < queues; number++) lines[number] = open_line(number);
  if (daemon(1, 0) != 0) err(1, "go into the background");
  for (long number = 1; number < queues; number++)
    if (pthread_create(&(pthread_t){0}, NULL, serve, lines[number]) != 0) return 1;
  serve(lines[0]);
}
