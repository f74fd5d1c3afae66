/* Disk faults for one process, by LD_PRELOAD.
 *
 * Each line of the file that DISK_FAULTS names is a kind, an inode and a range of bytes:
 *   r  reads there fail with EIO
 *   o  so do they, but only the first one in this process
 *   b  so do writes, as when part of a bad block is written
 *   s  syncs of the file fail with EIO
 *   h  durable writes to any file wait until the line is gone
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int meets(const char *kinds, int fd, off_t at, size_t size) {
    struct stat file;
    char text[4096] = "", kind;
    long inode, start, end;
    if (fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
    int faults = open(getenv("DISK_FAULTS"), O_RDONLY | O_CLOEXEC), used;
    if (faults < 0) return 0;
    syscall(SYS_read, faults, text, sizeof text - 1);
    close(faults);
    for (char *line = text; sscanf(line, " %c %ld %ld %ld%n", &kind, &inode, &start, &end, &used) == 4;
         line += used) {
        int is_file = !inode || inode == (long)file.st_ino;
        if (strchr(kinds, kind) && is_file && at < end && start < at + (off_t)size) return 1;
    }
    return 0;
}

static int fail(void) {
    errno = EIO;
    return -1;
}

static void hang(int fd) {
    while (meets("h", fd, 0, 1)) usleep(50000);
}

ssize_t read(int fd, void *to, size_t size) {
    return meets("rb", fd, lseek(fd, 0, SEEK_CUR), size) ? fail() : syscall(SYS_read, fd, to, size);
}

ssize_t pread64(int fd, void *to, size_t size, off_t at) {
    static int has_failed_once;
    if (!has_failed_once && (has_failed_once = meets("o", fd, at, size))) return fail();
    return meets("rb", fd, at, size) ? fail() : syscall(SYS_pread64, fd, to, size, at);
}

ssize_t pwrite64(int fd, const void *from, size_t size, off_t at) {
    return meets("b", fd, at, size) ? fail() : syscall(SYS_pwrite64, fd, from, size, at);
}

ssize_t pwritev64v2(int fd, const struct iovec *parts, int count, off_t at, int flags) {
    hang(fd);
    return ((typeof(&pwritev64v2))dlsym(RTLD_NEXT, "pwritev64v2"))(fd, parts, count, at, flags);
}

/* A Python that was built for an older C library calls this one. */
ssize_t pwritev64(int fd, const struct iovec *parts, int count, off_t at) {
    return pwritev64v2(fd, parts, count, at, 0);
}

int fsync(int fd) {
    hang(fd);
    return meets("s", fd, 0, 1) ? fail() : syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    hang(fd);
    return meets("s", fd, 0, 1) ? fail() : syscall(SYS_fdatasync, fd);
}
