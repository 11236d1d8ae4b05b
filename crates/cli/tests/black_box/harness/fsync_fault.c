// Preloaded into a process, this does $FSYNC_FAULT at each fsync of a path that has $FSYNC_PATH in it.
// Those that end in `at-send` strike elsewhere: just before the first bytes that have those words in them are sent.
// `kill` and `kill-at-send` wait for their $FSYNC_COUNT-th chance.
// And `print-all` is `print` for fdatasync too.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static void kill_if_due(void) {
    static int chances;
    if (__sync_add_and_fetch(&chances, 1) == atoi(getenv("FSYNC_COUNT"))) raise(SIGKILL);
}

int fsync(int fd) {
    static int calls;
    char link[64], path[4096] = {0};
    const char *fault = getenv("FSYNC_FAULT");
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FSYNC_PATH"))) {
        if (!strcmp(fault, "print") || !strcmp(fault, "print-all")) dprintf(1, "synced %s\n", path);
        if (!strcmp(fault, "vanish")) unlink(path);
        if (!strcmp(fault, "spoil")) (void)!pwrite(fd, "?", 1, 0);
        if (!strcmp(fault, "stop-once") && !__sync_fetch_and_add(&calls, 1)) raise(SIGSTOP);
        if (!strcmp(fault, "stop-twice") && __sync_fetch_and_add(&calls, 1) < 2) raise(SIGSTOP);
        if (!strcmp(fault, "kill")) kill_if_due();
        while (!strcmp(fault, "hang")) pause();
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}

int fdatasync(int fd) {
    if (!strcmp(getenv("FSYNC_FAULT"), "print-all")) return fsync(fd);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}

ssize_t writev(int fd, const struct iovec *pieces, int count) {
    static int calls;
    const char *words = getenv("FSYNC_PATH");
    const char *fault = getenv("FSYNC_FAULT");
    for (int i = 0; i < count && strstr(fault, "at-send"); i++) {
        void *found = memmem(pieces[i].iov_base, pieces[i].iov_len, words, strlen(words));
        if (found && !strcmp(fault, "kill-at-send")) kill_if_due();
        else if (found && !__sync_fetch_and_add(&calls, 1)) raise(SIGSTOP);
    }
    return ((ssize_t (*)(int, const struct iovec *, int))dlsym(RTLD_NEXT, "writev"))(fd, pieces, count);
}
