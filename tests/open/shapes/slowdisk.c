/* slowdisk FOLDER KNOBS MOUNTPOINT: shows FOLDER through FUSE. Files in KNOBS change how it behaves:
 *   rate    KiB a second, for reads and for writes
 *   stall   while it exists, writes and syncs do not return
 *   noread, nowrite, nosync   while it exists, those calls fail with EIO */
#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <errno.h>
#include <fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static int top, knobs;
#define AT(path) top, (path[1] ? path + 1 : ".")
#define DONE(call) ((call) < 0 ? -errno : 0)
static int is_set(const char* knob) { return faccessat(knobs, knob, F_OK, 0) == 0; }
static void stall(void) {
  while (is_set("stall")) usleep(20000);
}
static void take_time(size_t bytes) {
  static pthread_mutex_t arm = PTHREAD_MUTEX_INITIALIZER;
  char text[32] = "";
  long rate = 0;
  const int file = openat(knobs, "rate", O_RDONLY);
  if (file < 0) return;
  if (read(file, text, sizeof text - 1) > 0) sscanf(text, "%ld", &rate);
  close(file);
  pthread_mutex_lock(&arm);
  if (rate > 0) usleep(bytes * 1e6 / 1024 / rate);
  pthread_mutex_unlock(&arm);
}
static void* on_init(struct fuse_conn_info* c, struct fuse_config* config) {
  return config->hard_remove = config->nullpath_ok = 1, NULL;
}
static int on_getattr(const char* p, struct stat* s, struct fuse_file_info* f) {
  return DONE(f ? fstat(f->fh, s) : fstatat(AT(p), s, AT_SYMLINK_NOFOLLOW));
}
static int on_create(const char* p, mode_t mode, struct fuse_file_info* f) {
  const int fd = openat(AT(p), f->flags, mode);
  return f->fh = fd, DONE(fd);
}
static int on_open(const char* p, struct fuse_file_info* f) { return on_create(p, 0, f); }
static int on_release(const char* p, struct fuse_file_info* f) { return DONE(close(f->fh)); }
static int on_mkdir(const char* p, mode_t mode) { return DONE(mkdirat(AT(p), mode)); }
static int on_unlink(const char* p) { return DONE(unlinkat(AT(p), 0)); }
static int on_rmdir(const char* p) { return DONE(unlinkat(AT(p), AT_REMOVEDIR)); }
static int on_rename(const char* p, const char* q, unsigned flags) { return DONE(renameat2(AT(p), AT(q), flags)); }
static int on_fsync(const char* p, int data, struct fuse_file_info* f) { return stall(), is_set("nosync") ? -EIO : 0; }
static int on_readdir(const char* p, void* out, fuse_fill_dir_t fill, off_t at, struct fuse_file_info* f,
                      enum fuse_readdir_flags flags) {
  DIR* folder = fdopendir(openat(f->fh, ".", O_RDONLY));
  if (!folder) return -errno;
  for (struct dirent* each; (each = readdir(folder));) fill(out, each->d_name, NULL, 0, 0);
  return closedir(folder);
}
static int on_read(const char* p, char* bytes, size_t size, off_t at, struct fuse_file_info* f) {
  if (is_set("noread")) return -EIO;
  const ssize_t done = pread(f->fh, bytes, size, at);
  return done < 0 ? -errno : (take_time(done), done);
}
static int on_write(const char* p, const char* bytes, size_t size, off_t at, struct fuse_file_info* f) {
  if (stall(), is_set("nowrite")) return -EIO;
  const ssize_t done = pwrite(f->fh, bytes, size, at);
  return done < 0 ? -errno : (take_time(done), done);
}
int main(int count, char** words) {
  const struct fuse_operations calls = {.init = on_init,
                                        .getattr = on_getattr,
                                        .create = on_create,
                                        .open = on_open,
                                        .opendir = on_open,
                                        .release = on_release,
                                        .releasedir = on_release,
                                        .mkdir = on_mkdir,
                                        .unlink = on_unlink,
                                        .rmdir = on_rmdir,
                                        .rename = on_rename,
                                        .fsync = on_fsync,
                                        .fsyncdir = on_fsync,
                                        .readdir = on_readdir,
                                        .read = on_read,
                                        .write = on_write};
  top = open(words[1], O_RDONLY), knobs = open(words[2], O_RDONLY);
  return fuse_main(2, ((char*[]){words[0], words[3], NULL}), &calls, NULL);
}
