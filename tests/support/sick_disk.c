/* A disk that fails, for one process tree, by LD_PRELOAD. The program itself is unchanged.
 *
 * SICK_ROOT is the folder that stands for the disk. SICK_PLAN names a small file that the test
 * changes while the node runs (see `SickDisk` in sick_disk.py). Chances are in thousandths.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

struct plan {
    int on, reads, writes, syncs, names, opens, error, sync_ms, crash_in, read_ms;
    char part[88]; /* Only paths that contain this. */
};
static volatile struct plan *plan;
static const char *root;

__attribute__((constructor)) static void begin(void) {
    const char *path = getenv("SICK_PLAN");
    int fd = path ? syscall(SYS_openat, AT_FDCWD, path, O_RDWR) : -1;
    if (fd < 0) return;
    root = strdup(getenv("SICK_ROOT"));
    plan = mmap(0, sizeof *plan, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
}

static unsigned draw(unsigned below) {
    unsigned value;
    getrandom(&value, sizeof value, 0);
    return below ? value % below : 0;
}

static int named(const char *path) {
    return plan && plan->on && !strncmp(path, root, strlen(root)) &&
           strstr(path + strlen(root), (const char *)plan->part);
}

static int ours(int fd) {
    char link[64], path[1024];
    if (!plan || !plan->on) return 0;
    sprintf(link, "/proc/self/fd/%d", fd);
    int saved = errno;
    ssize_t size = readlink(link, path, sizeof path - 1);
    errno = saved;
    if (size < 0) return 0;
    path[size] = 0;
    return named(path);
}

static int fails(int chance, int error) {
    if ((int)draw(1000) >= chance) return 0;
    errno = error;
    return 1;
}

static int crash_is_due(void) {
    return plan->crash_in > 0 && !__sync_sub_and_fetch(&plan->crash_in, 1);
}

static void crash(void) {
    kill(0, SIGKILL); /* The node's own process group. */
    pause();
}

static int read_fails(int fd) {
    if (!ours(fd)) return 0;
    usleep(1000 * plan->read_ms);
    return fails(plan->reads, EIO);
}

/* A write that fails or is cut by a crash leaves some of its sectors. */
static int write_fails(int fd, const char *from, size_t size, off_t at) {
    if (!ours(fd)) return 0;
    int flags = fcntl(fd, F_GETFL), is_last = crash_is_due();
    if (flags & O_DSYNC) usleep(1000 * plan->sync_ms);
    if (!is_last && !fails(plan->writes, plan->error)) return 0;
    if (at >= 0 && from) {
        off_t end = (at + draw(size + 1)) / 512 * 512;
        if (is_last && draw(4) == 0) end = at + size;
        if (end > at) syscall(SYS_pwrite64, fd, from, end - at, at);
    }
    if (is_last) crash();
    errno = plan->error;
    return 1;
}

static int change_fails(int is_ours) {
    if (!is_ours) return 0;
    if (crash_is_due()) crash();
    return fails(plan->names, plan->error);
}

static int sync_fails(int fd) {
    if (!ours(fd)) return 0;
    if (crash_is_due()) crash();
    usleep(1000 * plan->sync_ms);
    return fails(plan->syncs, plan->error);
}

ssize_t read(int fd, void *to, size_t size) {
    return read_fails(fd) ? -1 : syscall(SYS_read, fd, to, size);
}

ssize_t pread64(int fd, void *to, size_t size, off_t at) {
    return read_fails(fd) ? -1 : syscall(SYS_pread64, fd, to, size, at);
}

ssize_t write(int fd, const void *from, size_t size) {
    return write_fails(fd, from, size, -1) ? -1 : syscall(SYS_write, fd, from, size);
}

ssize_t pwrite64(int fd, const void *from, size_t size, off_t at) {
    return write_fails(fd, from, size, at) ? -1 : syscall(SYS_pwrite64, fd, from, size, at);
}

ssize_t pwritev64v2(int fd, const struct iovec *parts, int count, off_t at, int flags) {
    if (write_fails(fd, parts[0].iov_base, parts[0].iov_len, at)) return -1;
    return ((typeof(&pwritev64v2))dlsym(RTLD_NEXT, "pwritev64v2"))(fd, parts, count, at, flags);
}

ssize_t pwritev64(int fd, const struct iovec *parts, int count, off_t at) {
    return pwritev64v2(fd, parts, count, at, 0);
}

int fsync(int fd) { return sync_fails(fd) ? -1 : syscall(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_fails(fd) ? -1 : syscall(SYS_fdatasync, fd); }

int ftruncate64(int fd, off_t size) {
    return change_fails(ours(fd)) ? -1 : syscall(SYS_ftruncate, fd, size);
}

int truncate64(const char *path, off_t size) {
    return change_fails(named(path)) ? -1 : syscall(SYS_truncate, path, size);
}

int rename(const char *from, const char *to) {
    return change_fails(named(to)) ? -1 : syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}

int unlink(const char *path) {
    return change_fails(named(path)) ? -1 : syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (named(path) && fails(plan->opens, plan->error)) return -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
