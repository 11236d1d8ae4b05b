// Preloaded into a node. It shifts that process's wall clock by the nanoseconds in the file
// CLOCK_FILE, and makes its connections come from the address SOURCE, so that links can be cut.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>

static const int64_t SECOND = 1000000000;
static const int64_t NONE = 0;
static const volatile int64_t *offset = &NONE;

#define REAL(name) \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void map_offset(void) {
  offset = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
  if (offset == MAP_FAILED) abort();
}

static struct timespec shifted(struct timespec time, int64_t by) {
  int64_t nanos = time.tv_sec * SECOND + time.tv_nsec + by;
  return (struct timespec){nanos / SECOND, nanos % SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime);
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) *time = shifted(*time, *offset);
  return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

// The kernel knows nothing of the shift, so a wait until a date is shifted back.
int pthread_cond_timedwait(pthread_cond_t *restrict condition, pthread_mutex_t *restrict mutex,
                           const struct timespec *restrict until) {
  REAL(pthread_cond_timedwait);
  int is_date = until->tv_sec > SECOND && until->tv_sec < 4 * SECOND;
  struct timespec real_until = is_date ? shifted(*until, -*offset) : *until;
  return real(condition, mutex, &real_until);
}

int connect(int socket, __CONST_SOCKADDR_ARG to, socklen_t length) {
  REAL(connect);
  struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr = {inet_addr(getenv("SOURCE"))}};
  if (to.__sockaddr__->sa_family == AF_INET) bind(socket, (struct sockaddr *)&from, sizeof from);
  return real(socket, to, length);
}
