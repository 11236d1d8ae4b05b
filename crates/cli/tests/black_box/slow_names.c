// Preloaded into a process, this makes each lookup of `localhost` take 3 s, or $LOOKUP_SECONDS, as if a name server were down.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    if (host && !strcmp(host, "localhost")) {
        sleep(atoi(getenv("LOOKUP_SECONDS") ?: "3"));
        host = "127.0.0.1";
    }
    return ((typeof(getaddrinfo) *)dlsym(RTLD_NEXT, "getaddrinfo"))(host, port, hints, found);
}
