/* Adds DETOUR_OFFSET to the port of each connection to one of the 16 ports from DETOUR_PORT on.
 * A relay listens there, so machines can share one config file and still have separate links. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netinet/in.h>
#include <stdlib.h>

static int first, offset;

/* Read at once, since nginx clears its environment. */
__attribute__((constructor)) static void read_settings(void) {
    first = atoi(getenv("DETOUR_PORT"));
    offset = atoi(getenv("DETOUR_OFFSET"));
}

int connect(int socket, const struct sockaddr *address, socklen_t size) {
    int (*real)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect");
    if (address->sa_family != AF_INET) return real(socket, address, size);
    struct sockaddr_in detour = *(const struct sockaddr_in *)address;
    int port = ntohs(detour.sin_port);
    if (port >= first && port < first + 16) detour.sin_port = htons(port + offset);
    return real(socket, (const struct sockaddr *)&detour, sizeof detour);
}
