// Preloaded into a process, this makes each lookup of `localhost` take 3 s, as if a name server were down.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    if (host && !strcmp(host, "localhost")) {
        sleep(3);
        host = "127.0.0.1";
    }
    return ((typeof(getaddrinfo) *)dlsym(RTLD_NEXT, "getaddrinfo"))(host, port, hints, found);
}
