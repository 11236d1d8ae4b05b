// For LD_PRELOAD: holds up the syncs under DIRECTORY/state for as long as DIRECTORY.stalled exists,
// and the reads there for as long as DIRECTORY.hung does.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void await(const char *flag, int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    char *state = readlink(link, path, sizeof path - 16) > 0 ? strstr(path, "/state/") : NULL;
    if (state) {
        strcpy(state, flag);
        while (access(path, F_OK) == 0) usleep(20000);
    }
}

static int hold(const char *call, int descriptor) {
    await(".stalled", descriptor);
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(descriptor);
}

int fsync(int descriptor) { return hold("fsync", descriptor); }
int fdatasync(int descriptor) { return hold("fdatasync", descriptor); }

ssize_t pread(int descriptor, void *to, size_t count, off_t at) {
    await(".hung", descriptor);
    return syscall(SYS_pread64, descriptor, to, count, at);
}

ssize_t pread64(int descriptor, void *to, size_t count, off_t at) { return pread(descriptor, to, count, at); }
