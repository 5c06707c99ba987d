/* Preloaded into a node to fail or delay its access to the files under WINNOW_FAULTY_DIRECTORY.
 * The first byte of the file WINNOW_DISK_FAULT_FILE selects the fault while the node runs,
 * and the rest of that file counts the failed calls and those with direct I/O. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

/* The ordinals of DiskFaultLibrary.Mode. */
enum { HEALTHY, UNREADABLE, HUNG, SLOW, DEAD, INTERMITTENT };

struct fault_file {
  volatile char mode;
  _Atomic int64_t failed_call_count;
  _Atomic int64_t failed_block_call_count;
  _Atomic int64_t direct_read_count;
  _Atomic int64_t direct_write_count;
};

static struct fault_file healthy;
static struct fault_file *fault = &healthy;
static const char *directory;

__attribute__((constructor)) static void map_fault_file(void) {
  int descriptor = open(getenv("WINNOW_DISK_FAULT_FILE"), O_RDWR);
  directory = getenv("WINNOW_FAULTY_DIRECTORY");
  fault = mmap(NULL, sizeof *fault, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

/* Stores the path of the descriptor in path, which has PATH_MAX zeroed bytes. */
static bool is_in_directory(int descriptor, char *path) {
  char link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, PATH_MAX - 1) > 0 && !strncmp(path, directory, strlen(directory));
}

/* Returns true for a quarter of the calls, in no regular pattern. */
static bool draw_failure(void) {
  static _Atomic uint64_t call_count;
  uint64_t hash = ++call_count * 0x9e3779b97f4a7c15;
  return (hash ^ hash >> 31) * 0xbf58476d1ce4e5b9 >> 62 == 0;
}

/* Applies the delay of the current fault, and returns whether the call must fail. */
static bool apply_fault(int descriptor, bool reading) {
  if (fault->mode == HEALTHY) return false;
  char path[PATH_MAX] = {0};
  if (!is_in_directory(descriptor, path)) return false;
  if (fault->mode == SLOW) usleep(500000);
  while (fault->mode == HUNG) usleep(20000);
  char mode = fault->mode;
  bool failing =
      mode == DEAD || (mode == UNREADABLE && reading) || (mode == INTERMITTENT && draw_failure());
  if (failing) {
    fault->failed_call_count++;
    fault->failed_block_call_count += !strncmp(path + strlen(directory), "blocks/", 7);
    errno = EIO;
  }
  return failing;
}

/* Omits the disk probes, which always use direct I/O. */
static void count_direct_call(int descriptor, bool reading) {
  if (!(fcntl(descriptor, F_GETFL) & O_DIRECT)) return;
  char path[PATH_MAX] = {0};
  if (!is_in_directory(descriptor, path) || strstr(path, ".block")) {
    ++*(reading ? &fault->direct_read_count : &fault->direct_write_count);
  }
}

#define INTERCEPT(type, name, parameters, arguments, reading) \
  type name parameters {                                      \
    static type(*original) parameters;                        \
    if (!original) original = dlsym(RTLD_NEXT, #name);        \
    if (apply_fault(file, reading)) return -1;                \
    type result = original arguments;                         \
    if (result >= 4096) count_direct_call(file, reading);     \
    return result;                                            \
  }

INTERCEPT(ssize_t, read, (int file, void *bytes, size_t size), (file, bytes, size), true)
INTERCEPT(ssize_t, pread64, (int file, void *bytes, size_t size, off64_t offset),
          (file, bytes, size, offset), true)
INTERCEPT(ssize_t, sendfile64, (int socket, int file, off64_t *offset, size_t size),
          (socket, file, offset, size), true)
INTERCEPT(ssize_t, write, (int file, const void *bytes, size_t size), (file, bytes, size), false)
INTERCEPT(ssize_t, pwrite64, (int file, const void *bytes, size_t size, off64_t offset),
          (file, bytes, size, offset), false)
INTERCEPT(int, fsync, (int file), (file), false)
INTERCEPT(int, fdatasync, (int file), (file), false)
