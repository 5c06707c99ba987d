/* Preloaded into a node to fail or delay its access to the files under WINNOW_FAULTY_DIRECTORY.
 * The first byte of the file WINNOW_DISK_FAULT_FILE selects the fault while the node runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

/* The ordinals of DiskFaultLibrary.Mode. */
enum { HEALTHY, UNREADABLE, HUNG, SLOW };

static const char healthy = HEALTHY;
static const volatile char *mode = &healthy;
static const char *directory;

__attribute__((constructor)) static void map_fault_file(void) {
  int descriptor = open(getenv("WINNOW_DISK_FAULT_FILE"), O_RDONLY);
  directory = getenv("WINNOW_FAULTY_DIRECTORY");
  mode = mmap(NULL, 1, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

static bool is_in_directory(int descriptor) {
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, directory, strlen(directory));
}

/* Applies the delay of the current fault, and returns whether the call must fail. */
static bool apply_fault(int descriptor, bool reading) {
  if (*mode == HEALTHY || !is_in_directory(descriptor)) return false;
  if (*mode == SLOW) usleep(500000);
  while (*mode == HUNG) usleep(20000);
  bool failing = reading && *mode == UNREADABLE;
  if (failing) errno = EIO;
  return failing;
}

#define INTERCEPT(type, name, parameters, arguments, reading) \
  type name parameters {                                      \
    static type(*original) parameters;                        \
    if (!original) original = dlsym(RTLD_NEXT, #name);        \
    return apply_fault(file, reading) ? -1 : original arguments; \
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
