// For LD_PRELOAD: holds up the syncs under DIRECTORY/state for as long as DIRECTORY.stalled exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int hold(const char *call, int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    char *state = readlink(link, path, sizeof path - 16) > 0 ? strstr(path, "/state/") : NULL;
    if (state) {
        strcpy(state, ".stalled");
        while (access(path, F_OK) == 0) usleep(20000);
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(descriptor);
}

int fsync(int descriptor) { return hold("fsync", descriptor); }
int fdatasync(int descriptor) { return hold("fdatasync", descriptor); }
