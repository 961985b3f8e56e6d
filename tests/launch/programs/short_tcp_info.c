// Preloaded, it makes TCP_INFO as short as that of Linux 5.3.
#define _GNU_SOURCE
#include <linux/tcp.h>
#include <netinet/in.h>
#include <stddef.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((visibility("default"))) int getsockopt(int socket, int level, int option, void* value, socklen_t* size) {
  const socklen_t old_size = offsetof(struct tcp_info, tcpi_reord_seen) + sizeof(__u32);
  if (level == IPPROTO_TCP && option == TCP_INFO && *size > old_size) *size = old_size;
  return (int)syscall(SYS_getsockopt, socket, level, option, value, size);
}
