/* bucket FOLDER MOUNT_POINT: shows a folder as a file system that has no rename, as mounts of object stores do. With
 * RENAME=1 it has one. While a file 'slow' lies beside FOLDER, each operation on a name takes DELAY_MS. */
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static int root;
static const char* in(const char* path) {
  if (getenv("DELAY_MS") && !faccessat(root, "../slow", F_OK, 0)) usleep(1000 * atoi(getenv("DELAY_MS")));
  return path[1] ? path + 1 : ".";
}
static int result(long value) { return value < 0 ? -errno : (int)value; }

static int get_attributes(const char* path, struct stat* facts, struct fuse_file_info* file) {
  return result(file ? fstat(file->fh, facts) : fstatat(root, in(path), facts, AT_SYMLINK_NOFOLLOW));
}
static int list(const char* path, void* buffer, fuse_fill_dir_t fill, off_t offset, struct fuse_file_info* file,
                enum fuse_readdir_flags flags) {
  DIR* folder = fdopendir(openat(root, in(path), O_RDONLY | O_DIRECTORY));
  if (!folder) return -ENOENT;
  for (struct dirent* entry; (entry = readdir(folder));) fill(buffer, entry->d_name, NULL, 0, 0);
  return closedir(folder);
}
static int create(const char* path, mode_t mode, struct fuse_file_info* file) {
  const int opened = openat(root, in(path), file->flags, mode);
  return opened < 0 ? -errno : (file->fh = opened, 0);
}
static int open_file(const char* path, struct fuse_file_info* file) { return create(path, 0, file); }
static int read_file(const char* path, char* bytes, size_t count, off_t at, struct fuse_file_info* file) {
  return result(pread(file->fh, bytes, count, at));
}
static int write_file(const char* path, const char* bytes, size_t count, off_t at, struct fuse_file_info* file) {
  return result(pwrite(file->fh, bytes, count, at));
}
static int release(const char* path, struct fuse_file_info* file) { return close(file->fh); }
static int make_folder(const char* path, mode_t mode) { return result(mkdirat(root, in(path), mode)); }
static int remove_file(const char* path) { return result(unlinkat(root, in(path), 0)); }
static int remove_folder(const char* path) { return result(unlinkat(root, in(path), AT_REMOVEDIR)); }
static int touch(const char* path, const struct timespec times[2], struct fuse_file_info* file) {
  return result(utimensat(root, in(path), times, 0));
}
static int move(const char* from, const char* to, unsigned flags) {
  return getenv("RENAME") ? result(renameat(root, in(from), root, in(to))) : -ENOSYS;
}
static void* start(struct fuse_conn_info* connection, struct fuse_config* config) {
  return config->hard_remove = 1, NULL;
}

int main(int count, char** arguments) {
  static const struct fuse_operations operations = {.init = start,
                                                    .getattr = get_attributes,
                                                    .readdir = list,
                                                    .create = create,
                                                    .open = open_file,
                                                    .read = read_file,
                                                    .write = write_file,
                                                    .release = release,
                                                    .mkdir = make_folder,
                                                    .unlink = remove_file,
                                                    .rmdir = remove_folder,
                                                    .utimens = touch,
                                                    .rename = move};
  root = open(arguments[1], O_RDONLY | O_DIRECTORY);
  return fuse_main(2, ((char*[]){arguments[0], arguments[2], NULL}), &operations, NULL);
}
