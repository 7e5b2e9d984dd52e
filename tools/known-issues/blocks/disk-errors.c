// Preloaded by DiskErrors in grid.py. Each line of the file RULES is "r|w|s START END MILLISECONDS PATTERN": a read or a write
// of those bytes, in a file whose path fits the pattern, fails after that long. With s, a write is only slow.
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(char access, int fd, long bytes, long offset) {
    char link[64], path[4096] = {0}, pattern[4096], kind;
    long start, end, milliseconds;
    int is_hit = 0;
    FILE *rules = fopen(RULES, "re");
    if (!rules) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0)
        while (!is_hit && fscanf(rules, " %c %ld %ld %ld %4095[^\n]", &kind, &start, &end, &milliseconds, pattern) == 5)
            is_hit = kind == access && offset < end && offset + bytes > start && !fnmatch(pattern, path, 0);
    fclose(rules);
    if (is_hit) {
        usleep(milliseconds * 1000);
        errno = EIO;
    }
    return is_hit;
}

ssize_t pread64(int fd, void *into, size_t bytes, off_t offset) {
    return fails('r', fd, bytes, offset) ? -1 : syscall(SYS_pread64, fd, into, bytes, offset);
}

ssize_t pwrite64(int fd, const void *from, size_t bytes, off_t offset) {
    fails('s', fd, bytes, offset);
    return fails('w', fd, bytes, offset) ? -1 : syscall(SYS_pwrite64, fd, from, bytes, offset);
}
