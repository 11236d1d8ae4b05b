// Preloaded into a node, this moves its wall clock by the seconds that the link DATA.clock points to.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static char link_path[4096];
static int (*real)(clockid_t, struct timespec *);

__attribute__((constructor)) static void find_link(int count, char **arguments) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    for (int i = 1; i < count; i++) {
        const char *data = !strcmp(arguments[i - 1], "--data") ? arguments[i] : NULL;
        if (!strncmp(arguments[i], "--data=", 7)) data = arguments[i] + 7;
        if (data) snprintf(link_path, sizeof link_path, "%s.clock", data);
    }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real ? real(clock, time) : syscall(SYS_clock_gettime, clock, time);
    char seconds[32] = {0};
    if (result == 0 && clock == CLOCK_REALTIME && readlink(link_path, seconds, sizeof seconds - 1) > 0)
        time->tv_sec += atol(seconds);
    return result;
}
