// Preloaded into a node, this moves its time of day by the seconds in the file that CLOCK_FILE names.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static const volatile int64_t *seconds_ahead;
static int (*true_time)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_file(void) {
    void *page = mmap(NULL, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
    if (page == MAP_FAILED) abort();
    seconds_ahead = page;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_time) true_time = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = true_time(clock, time);
    if (!failed && seconds_ahead && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += *seconds_ahead;
    return failed;
}
