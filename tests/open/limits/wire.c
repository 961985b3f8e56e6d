/* usage: wire MICROSECONDS     A tun device that gives each packet back so much later. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { kRoom = 32768, kLongest = 1600 };
static struct {
  long due;
  long bytes;
  char content[kLongest];
} queue[kRoom];

static long microseconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

int main(int count, char** words) {
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  struct ifreq request = {.ifr_name = "wire", .ifr_flags = IFF_TUN | IFF_NO_PI};
  if (count != 2 || ioctl(device, TUNSETIFF, &request) != 0) return 1;
  puts("up");
  fflush(stdout);
  for (long head = 0, tail = 0;;) {
    while (tail - head < kRoom && (queue[tail % kRoom].bytes = read(device, queue[tail % kRoom].content, kLongest)) > 0)
      queue[tail++ % kRoom].due = microseconds() + atol(words[1]);
    for (; head < tail && queue[head % kRoom].due <= microseconds(); ++head)
      if (write(device, queue[head % kRoom].content, queue[head % kRoom].bytes) < 0) perror("wire");
    const long left = head < tail ? queue[head % kRoom].due - microseconds() : 500000;
    const struct timespec pause = {0, 1000 * (left < 200 ? 200 : left)};
    ppoll(&(struct pollfd){device, POLLIN, 0}, 1, &pause, NULL);
  }
}
