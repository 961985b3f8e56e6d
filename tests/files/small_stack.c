/* A handler of crashes may open its log on a stack of 8 KiB, of which the kernel takes nearly half. */
#include <fcntl.h>
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kPaint = 0x5a, kMostBytes = 2048 };
static char stack[1 << 16];
static const char* volatile frame;

static void open_a_file(int signal_number) {
  (void)signal_number;
  frame = __builtin_frame_address(0);
  close(open("/bin/sh", O_RDONLY));
}

int main(void) {
  const stack_t other = {.ss_sp = stack, .ss_size = sizeof stack};
  const struct sigaction action = {.sa_handler = open_a_file, .sa_flags = SA_ONSTACK};
  if (halyard_init(NULL) || sigaltstack(&other, NULL) || sigaction(SIGALRM, &action, NULL)) return 2;
  raise(SIGALRM); /* the loader binds the calls */
  memset(stack, kPaint, sizeof stack);
  raise(SIGALRM);
  const char* deepest = stack;
  while (*deepest == kPaint) ++deepest;
  printf("open took %td bytes\n", frame - deepest);
  return halyard_finalize() || frame - deepest > kMostBytes;
}
