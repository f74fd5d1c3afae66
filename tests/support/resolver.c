/* Resolves the names that end in ".test" from the file that RESOLVER_HOSTS names.
 *
 * It has lines of "NAME ADDRESS". The address "none" says that the name has none. A name that is
 * not listed gets no answer for 10 s, as from a silent name server.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    const char *ending = name ? strrchr(name, '.') : NULL;
    if (!ending || strcmp(ending, ".test"))
        return real(name, service, hints, found);

    char listed[256], address[256];
    int is_listed = 0;
    FILE *hosts = fopen(getenv("RESOLVER_HOSTS"), "r");
    while (hosts && !is_listed && fscanf(hosts, "%255s %255s", listed, address) == 2)
        is_listed = !strcmp(listed, name);
    if (hosts)
        fclose(hosts);
    if (!is_listed) {
        sleep(10);
        return EAI_AGAIN;
    }
    return strcmp(address, "none") ? real(address, service, hints, found) : EAI_NONAME;
}
