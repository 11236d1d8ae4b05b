// For LD_PRELOAD: holds up the syncs under DIRECTORY/state for as long as DIRECTORY.stalled exists,
// and the reads there for as long as DIRECTORY.hung does. With DIRECTORY.slow, each takes half a second.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void await(const char *flag, unsigned most_naps, int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    char *state = readlink(link, path, sizeof path - 16) > 0 ? strstr(path, "/state/") : NULL;
    if (state) {
        strcpy(state, flag);
        while (most_naps-- && access(path, F_OK) == 0) usleep(20000);
    }
}

static int hold(const char *call, int descriptor) {
    await(".stalled", UINT_MAX, descriptor);
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(descriptor);
}

int fsync(int descriptor) { return hold("fsync", descriptor); }
int fdatasync(int descriptor) { return hold("fdatasync", descriptor); }

ssize_t pread(int descriptor, void *to, size_t count, off_t at) {
    await(".hung", UINT_MAX, descriptor);
    await(".slow", 25, descriptor);
    return syscall(SYS_pread64, descriptor, to, count, at);
}

ssize_t pread64(int descriptor, void *to, size_t count, off_t at) { return pread(descriptor, to, count, at); }
