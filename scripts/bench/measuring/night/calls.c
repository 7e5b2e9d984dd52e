// Makes a node's disks, which are folders in memory, as slow as hard disks. It is loaded with LD_PRELOAD into any build.
//
// It replaces no function of libc, since a program may call the kernel without one. Instead a seccomp filter hands it
// every system call that could reach a file. Each is carried out, and then either charged by the rules of `drive.h`, or
// named in the file `uncharged`, which fails the benchmark. Only the calls that look at names and inodes are free.
//
// HARD_DISKS is the folder for the counters. A disk is each folder `NODE/DISK` under HARD_DISKS_UNDER.
#ifndef __x86_64__
#error "the emulation knows only the system calls of x86-64"
#endif
#define _GNU_SOURCE
#include "drive.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// A disk's files get descriptors from here up, so that the filter can let the calls on sockets pass at full speed.
#define FIRST_DESCRIPTOR 2048
#define DESCRIPTORS (1 << 20)
#define BUCKETS (1 << 14)
// A later call than this may do anything, and so counts as uncharged.
#define LAST_KNOWN_CALL SYS_set_mempolicy_home_node
#define COUNT(array) (sizeof(array) / sizeof *(array))

// Calls that are caught whatever their arguments: most of them name a path.
static const int ALWAYS[] = {
    SYS_open, SYS_creat, SYS_openat, SYS_openat2, SYS_open_by_handle_at, SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_unlink,
    SYS_unlinkat, SYS_rename, SYS_renameat, SYS_renameat2, SYS_link, SYS_linkat, SYS_symlink, SYS_symlinkat, SYS_mknod,
    SYS_mknodat, SYS_truncate, SYS_chmod, SYS_fchmodat, SYS_chown, SYS_lchown, SYS_fchownat, SYS_utime, SYS_utimes,
    SYS_futimesat, SYS_utimensat, SYS_setxattr, SYS_lsetxattr, SYS_removexattr, SYS_lremovexattr, SYS_sync, SYS_io_setup,
    SYS_io_uring_setup, SYS_pidfd_getfd, SYS_close_range, SYS_execve, SYS_execveat, SYS_getrusage, SYS_rt_sigprocmask,
};
// Calls that are caught if this argument is the descriptor of a disk's file.
static const struct { int call, argument; } ON_A_FILE[] = {
    {SYS_read, 0}, {SYS_readv, 0}, {SYS_pread64, 0}, {SYS_preadv, 0}, {SYS_preadv2, 0}, {SYS_readahead, 0},
    {SYS_write, 0}, {SYS_writev, 0}, {SYS_pwrite64, 0}, {SYS_pwritev, 0}, {SYS_pwritev2, 0}, {SYS_fadvise64, 0},
    {SYS_fsync, 0}, {SYS_fdatasync, 0}, {SYS_sync_file_range, 0}, {SYS_syncfs, 0}, {SYS_ftruncate, 0}, {SYS_fallocate, 0},
    {SYS_fchmod, 0}, {SYS_fchown, 0}, {SYS_fsetxattr, 0}, {SYS_fremovexattr, 0}, {SYS_ioctl, 0}, {SYS_fcntl, 0},
    {SYS_close, 0}, {SYS_dup, 0}, {SYS_dup2, 0}, {SYS_dup2, 1}, {SYS_dup3, 0}, {SYS_dup3, 1}, {SYS_mmap, 4},
    {SYS_sendfile, 0}, {SYS_sendfile, 1}, {SYS_splice, 0}, {SYS_splice, 2}, {SYS_copy_file_range, 0},
    {SYS_copy_file_range, 2},
};

// The one place from which the filter lets every call pass.
__attribute__((visibility("hidden"))) long pass(long call, long, long, long, long, long, long);
__attribute__((visibility("hidden"))) extern const char after_pass[];
__asm__(".text\npass: mov %rdi, %rax; mov %rsi, %rdi; mov %rdx, %rsi; mov %rcx, %rdx; mov %r8, %r10; mov %r9, %r8\n"
        "mov 8(%rsp), %r9; syscall\nafter_pass: ret");
#define SIX(call, a, b, c, d, e, f, ...) pass(call, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f))
#define PASS(...) SIX(__VA_ARGS__, 0, 0, 0, 0, 0, 0)
#define AS_ASKED PASS(call, a[0], a[1], a[2], a[3], a[4], a[5])

static const char *counters, *under;
static Disk *disks;
static File *files[BUCKETS], *opened[DESCRIPTORS];

static void uncharged(long call, const char *why) {
    static bool is_named[1024];
    if (__atomic_exchange_n(&is_named[call % COUNT(is_named)], true, __ATOMIC_RELAXED)) return;
    char text[PATH_MAX + 64];
    snprintf(text, sizeof text, "%s/uncharged", counters);
    long list = PASS(SYS_open, text, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    if (PASS(SYS_write, list, text, snprintf(text, sizeof text, "system call %ld %s\n", call, why)) <= 0) abort();
    PASS(SYS_close, list);
}

static Disk *disk_at(const char *path) {
    size_t length = strlen(under);
    const char *name = strncmp(path, under, length) || path[length] != '/' ? NULL : strchr(path + length + 1, '/');
    if (!name) return NULL;
    size_t end = strchrnul(name + 1, '/') - path;
    for (Disk *disk = disks; disk; disk = disk->next)
        if (strlen(disk->path) == end && !strncmp(disk->path, path, end)) return disk;
    Disk *disk = calloc(1, sizeof(Disk));
    *disk = (Disk){.next = disks, .path = strndup(path, end)};
    char page[PATH_MAX];
    snprintf(page, sizeof page, "%s%s.arm", counters, disk->path + length);
    *strrchr(page, '/') = '.';
    long shared = PASS(SYS_open, page, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (PASS(SYS_ftruncate, shared, sizeof(Arm))) abort();
    disk->arm = (Arm *)PASS(SYS_mmap, 0, sizeof(Arm), PROT_READ | PROT_WRITE, MAP_SHARED, shared, 0);
    PASS(SYS_close, shared);
    return disks = disk;
}

static int kind_of(const char *path) {
    static const char *MARKS[] = {"/journal/", "/container-", "/log", "/run-", "/drafts/"};
    for (size_t kind = 0; kind < COUNT(MARKS); kind++)
        if (strstr(path, MARKS[kind])) return kind;
    return OTHER;
}

static File **place_of(uint64_t inode) {
    File **place = &files[inode % BUCKETS];
    while (*place && (*place)->inode != inode) place = &(*place)->next;
    return place;
}

static struct stat about(long descriptor) {
    struct stat it = {0};
    PASS(SYS_fstat, descriptor, &it);
    return it;
}

static void find_path(long descriptor, char path[PATH_MAX]) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", (int)descriptor);
    long length = PASS(SYS_readlink, link, path, PATH_MAX - 1);
    path[length < 0 ? 0 : length] = 0;
}

// NULL unless the descriptor is of something on a disk. All the disks must be in one file system.
static File *identify(long descriptor, char path[PATH_MAX]) {
    find_path(descriptor, path);
    Disk *disk = disk_at(path);
    if (!disk) return NULL;
    struct stat it = about(descriptor);
    File **place = place_of(it.st_ino);
    if (!*place) {
        *place = malloc(sizeof(File));
        **place = (File){.disk = disk, .inode = it.st_ino};
        set_range(&(*place)->placed, (Range){0, it.st_size}, true);
    }
    (*place)->kind = S_ISDIR(it.st_mode) ? FOLDER : kind_of(path + strlen(disk->path));
    return *place;
}

// A file that has no name and is not open is gone, with what it had left to write.
static void forget_if_gone(long descriptor) {
    struct stat it = about(descriptor);
    File **place = place_of(it.st_ino), *file = *place;
    if (file && !file->descriptors && !it.st_nlink) {
        discard(file, (Range){0, END});
        change(file, now());
        *place = file->next;
        free(file->dirty.at), free(file->placed.at), free(file->ahead), free(file);
    }
}

static long pin(long folder, long path) { return PASS(SYS_openat, folder, path, O_PATH | O_NOFOLLOW | O_CLOEXEC); }

static void change_folder_of(long folder, const char *name) {
    char path[PATH_MAX];
    size_t end = strnlen(name, PATH_MAX - 2);
    while (end && name[end - 1] == '/') end--;
    while (end && name[end - 1] != '/') end--;
    snprintf(path, sizeof path, "%.*s.", (int)end, name);
    long pinned = pin(folder, (long)path);
    File *parent = identify(pinned, path);
    if (parent) change_folder(parent);
    PASS(SYS_close, pinned);
}

static long raise_descriptor(long descriptor, File *file, uint64_t from, bool closes_on_exec) {
    long high = PASS(SYS_fcntl, descriptor, closes_on_exec ? F_DUPFD_CLOEXEC : F_DUPFD, most(from, FIRST_DESCRIPTOR));
    if (high >= DESCRIPTORS) abort();
    if (high >= 0) opened[high] = file, file->descriptors++;
    return high;
}

static long open_file(long call, long folder, long name, long flags, long mode) {
    bool is_new = flags & O_CREAT && PASS(SYS_faccessat, folder, name, F_OK);
    long descriptor = PASS(SYS_openat, folder, name, flags, mode);
    if (descriptor < 0) return descriptor;
    char path[PATH_MAX];
    find_path(descriptor, path);
    // `malloc` reads such files, and may do so while this very thread has the lock.
    if (!strncmp(path, "/proc/", 6) || !strncmp(path, "/sys/", 5)) return descriptor;
    pthread_mutex_lock(&lock);
    File *file = identify(descriptor, path);
    if (file) {
        if (is_new) change_folder_of(AT_FDCWD, path);
        if (flags & O_TRUNC) discard(file, (Range){0, END});
        if (is_new || flags & O_TRUNC || (flags & O_TMPFILE) == O_TMPFILE) change(file, now());
        long low = descriptor;
        descriptor = raise_descriptor(low, file, 0, flags & O_CLOEXEC);
        PASS(SYS_close, low);
    } else if (flags & O_ACCMODE && S_ISREG(about(descriptor).st_mode)) {
        uncharged(call, "writes a file that is on no disk");
    }
    pthread_mutex_unlock(&lock);
    return descriptor;
}

// Makes a name, or takes one away, or both. `victim` is the name whose file may be gone afterwards.
static long change_names(long call, const long *a, long folder, long victim, long source_folder, long source) {
    long pinned = pin(folder, victim), moved = source ? pin(source_folder, source) : -1, result = AS_ASKED;
    if (result == 0) {
        char path[PATH_MAX];
        pthread_mutex_lock(&lock);
        change_folder_of(folder, (char *)victim);
        if (source) change_folder_of(source_folder, (char *)source);
        File *file = moved < 0 ? NULL : identify(moved, path);
        if (file) change(file, now());
        // ext4 begins to write a file that replaces another.
        if (file && pinned >= 0) write_back_all(file);
        if (pinned >= 0 && identify(pinned, path)) forget_if_gone(pinned);
        pthread_mutex_unlock(&lock);
    }
    PASS(SYS_close, pinned), PASS(SYS_close, moved);
    return result;
}

static void each_file(Disk *disk, void (*visit)(File *)) {
    for (size_t bucket = 0; bucket < BUCKETS; bucket++)
        for (File *file = files[bucket]; file; file = file->next)
            if (file->disk == disk) visit(file);
}

// The bytes that a read or a write has just moved. An offset of -1 stands for the descriptor's own.
static Range moved_by(long descriptor, long offset, long bytes) {
    if (offset == -1) offset = PASS(SYS_lseek, descriptor, 0, SEEK_CUR) - bytes;
    return (Range){offset, offset + bytes};
}

static Range from_length(long offset, long length) { return (Range){offset, length ? (uint64_t)(offset + length) : END}; }

static void read_ahead(File *file, long descriptor, Range range) {
    fetch(file, (Range){range.from, least(range.to, about(descriptor).st_size)}, true);
}

// Charges a call that has succeeded on a disk's file. Returns false if there is no rule for it.
static bool charge(File *file, long call, const long *a, long result) {
    bool has_offset = call != SYS_read && call != SYS_readv && call != SYS_write && call != SYS_writev;
    long flags = PASS(SYS_fcntl, a[0], F_GETFL), wishes = call == SYS_pwritev2 ? (int)a[5] : 0;
    switch (call) {
    case SYS_read: case SYS_readv: case SYS_pread64: case SYS_preadv: case SYS_preadv2:
        if (result) read_file(file, moved_by(a[0], has_offset ? a[3] : -1, result), flags & O_DIRECT);
        return true;
    case SYS_write: case SYS_writev: case SYS_pwrite64: case SYS_pwritev: case SYS_pwritev2: {
        bool appends = flags & O_APPEND || wishes & RWF_APPEND;
        long offset = appends ? about(a[0]).st_size - result : has_offset ? a[3] : -1;
        if (result) write_file(file, moved_by(a[0], offset, result), flags & O_DIRECT);
        bool with_times = (flags & O_SYNC) == O_SYNC || wishes & RWF_SYNC;
        if (with_times || flags & O_DSYNC || wishes & RWF_DSYNC) sync_file(file, with_times);
        return !(wishes & ~(RWF_APPEND | RWF_SYNC | RWF_DSYNC));
    }
    case SYS_readahead:
        return read_ahead(file, a[0], from_length(a[1], a[2])), true;
    case SYS_fadvise64:
        if ((int)a[3] == POSIX_FADV_WILLNEED) read_ahead(file, a[0], from_length(a[1], a[2]));
        if ((int)a[3] == POSIX_FADV_DONTNEED) write_back(file, from_length(a[1], a[2])), file->aheads = 0;
        return true;
    case SYS_fsync: case SYS_fdatasync:
        return sync_file(file, call == SYS_fsync), true;
    case SYS_sync_file_range:
        if (a[3] & SYNC_FILE_RANGE_WAIT_BEFORE) wait_until(file->written_at);
        if (a[3] & SYNC_FILE_RANGE_WRITE) write_back(file, from_length(a[1], a[2]));
        if (a[3] & SYNC_FILE_RANGE_WAIT_AFTER) wait_until(file->written_at);
        return true;
    case SYS_syncfs:
        each_file(file->disk, write_back_all);
        wait_until(queue(file->disk, WRITE, OTHER, 0, 0));
        return commit(file->disk, OTHER, file->disk->changed_at), true;
    case SYS_ftruncate:
        return discard(file, (Range){a[1], END}), change(file, now()), true;
    case SYS_fallocate:
        // Allocated bytes are not placed: the first write to them changes their extent.
        if (a[1] & FALLOC_FL_PUNCH_HOLE) discard(file, from_length(a[2], a[3]));
        return change(file, now()), true;
    case SYS_ioctl:
        if ((unsigned)a[1] == FS_IOC_GETFLAGS) return true;
        return change(file, now()), (unsigned)a[1] == FS_IOC_SETFLAGS;
    case SYS_fchmod: case SYS_fchown: case SYS_fsetxattr: case SYS_fremovexattr:
        return change(file, now()), true;
    default:
        return call == SYS_fcntl;
    }
}

static File *file_of(long descriptor) { return (unsigned)descriptor < DESCRIPTORS ? opened[(unsigned)descriptor] : NULL; }

static long on_a_file(File *file, long call, const long *a) {
    bool duplicates = call == SYS_dup || (call == SYS_fcntl && ((int)a[1] == F_DUPFD || (int)a[1] == F_DUPFD_CLOEXEC));
    long result = duplicates || call == SYS_close ? 0 : AS_ASKED;
    if (result < 0) return result;
    pthread_mutex_lock(&lock);
    if (call == SYS_close) opened[(int)a[0]] = NULL, file->descriptors--, forget_if_gone(a[0]);
    else if (call == SYS_dup) result = raise_descriptor(a[0], file, 0, false);
    else if (duplicates) result = raise_descriptor(a[0], file, (int)a[2], (int)a[1] == F_DUPFD_CLOEXEC);
    else if (!charge(file, call, a, result)) uncharged(call, "has no rule");
    pthread_mutex_unlock(&lock);
    return call == SYS_close ? AS_ASKED : result;
}

// A thread that blocked SIGSYS would be killed by its next caught call. The mask takes effect when the handler returns.
static long mask_signals(const long *a, uint64_t *mask) {
    uint64_t was = *mask, *given = (uint64_t *)a[1];
    if (given) *mask = (int)a[0] == SIG_BLOCK ? was | *given : (int)a[0] == SIG_UNBLOCK ? was & ~*given : *given;
    *mask &= ~(1ull << (SIGSYS - 1));
    if (a[2]) *(uint64_t *)a[2] = was;
    return 0;
}

static long carry_out(long call, const long *a) {
    switch (call) {
    case SYS_open: return open_file(call, AT_FDCWD, a[0], (int)a[1], a[2]);
    case SYS_openat: return open_file(call, a[0], a[1], (int)a[2], a[3]);
    case SYS_mkdir: case SYS_rmdir: case SYS_unlink: return change_names(call, a, AT_FDCWD, a[0], 0, 0);
    case SYS_mkdirat: case SYS_unlinkat: return change_names(call, a, a[0], a[1], 0, 0);
    case SYS_rename: case SYS_link: return change_names(call, a, AT_FDCWD, a[1], AT_FDCWD, a[0]);
    case SYS_renameat: case SYS_renameat2: case SYS_linkat: return change_names(call, a, a[2], a[3], a[0], a[1]);
    case SYS_getrusage: {
        long result = AS_ASKED;
        if (!result && (int)a[0] == RUSAGE_THREAD) ((struct rusage *)a[1])->ru_inblock += sectors_read;
        return result;
    }
    }
    bool is_on_a_file = false;
    for (size_t at = 0; at < COUNT(ON_A_FILE); at++) {
        if (ON_A_FILE[at].call != call) continue;
        File *file = file_of(a[ON_A_FILE[at].argument]);
        if (file) return on_a_file(file, call, a);
        is_on_a_file = true;
    }
    // A node with very many sockets has some among the high descriptors.
    if (!is_on_a_file) uncharged(call, "has no rule");
    return AS_ASKED;
}

static void catch_call(int, siginfo_t *signal, void *context) {
    int saved = errno;
    ucontext_t *caller = context;
    greg_t *r = caller->uc_mcontext.gregs;
    long call = signal->si_syscall, a[] = {r[REG_RDI], r[REG_RSI], r[REG_RDX], r[REG_R10], r[REG_R8], r[REG_R9]};
    r[REG_RAX] = call == SYS_rt_sigprocmask ? mask_signals(a, (uint64_t *)&caller->uc_sigmask) : carry_out(call, a);
    errno = saved;
}

// What the kernel does without being asked.
static void *tend(void *) {
    pthread_mutex_lock(&lock);
    for (;;) {
        wait_until(now() + 1000 * MS);
        for (Disk *disk = disks; disk; disk = disk->next) each_file(disk, write_back_if_old), commit_if_due(disk);
    }
    return NULL;
}

static void install_filter(void) {
    struct sock_filter steps[512], *end = steps;
#define LOAD(field, plus) *end++ = (struct sock_filter)BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field) + (plus))
#define SKIP(test, value, if_so, if_not) *end++ = (struct sock_filter)BPF_JUMP(BPF_JMP | test | BPF_K, value, if_so, if_not)
#define ANSWER(verdict) *end++ = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, verdict)
    LOAD(arch, 0), SKIP(BPF_JEQ, AUDIT_ARCH_X86_64, 1, 0), ANSWER(SECCOMP_RET_KILL_PROCESS);
    // Each test jumps to the trap or past it. The address is looked at last, so that the kernel can see which calls
    // always pass, and run no filter for them.
    struct sock_filter *to_trap[COUNT(ALWAYS) + COUNT(ON_A_FILE) + 1], **next = to_trap;
#define TRAP *next++ = end, *end++ = (struct sock_filter)BPF_STMT(BPF_JMP | BPF_JA, 0)
    LOAD(nr, 0), SKIP(BPF_JGT, LAST_KNOWN_CALL, 0, 1), TRAP;
    for (size_t at = 0; at < COUNT(ALWAYS); at++) SKIP(BPF_JEQ, ALWAYS[at], 0, 1), TRAP;
    for (size_t at = 0; at < COUNT(ON_A_FILE); at++) {
        SKIP(BPF_JEQ, ON_A_FILE[at].call, 0, 5), LOAD(args, 8 * ON_A_FILE[at].argument);
        SKIP(BPF_JGE, FIRST_DESCRIPTOR, 0, 2), SKIP(BPF_JGE, DESCRIPTORS, 1, 0), TRAP, LOAD(nr, 0);
    }
    ANSWER(SECCOMP_RET_ALLOW);
    for (struct sock_filter **jump = to_trap; jump < next; jump++) (*jump)->k = end - *jump - 1;
    LOAD(instruction_pointer, 0), SKIP(BPF_JEQ, (uint32_t)(uintptr_t)after_pass, 0, 3);
    LOAD(instruction_pointer, 4), SKIP(BPF_JEQ, (uintptr_t)after_pass >> 32, 0, 1), ANSWER(SECCOMP_RET_ALLOW);
    ANSWER(SECCOMP_RET_TRAP);
    struct sock_fprog filter = {end - steps, steps};
    // Without the second flag, some kernels slow the whole process down to guard against speculation.
    long flags = SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || PASS(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &filter)) abort();
}

// The tests call this alone, so that nothing happens unasked.
void catch_calls(void) {
    counters = getenv("HARD_DISKS"), under = getenv("HARD_DISKS_UNDER");
    struct rlimit limit;
    if (!counters || !under || getrlimit(RLIMIT_NOFILE, &limit)) abort();
    limit.rlim_cur = limit.rlim_max = least(limit.rlim_max, DESCRIPTORS);
    struct sigaction action = {.sa_sigaction = catch_call, .sa_flags = SA_SIGINFO | SA_NODEFER};
    if (setrlimit(RLIMIT_NOFILE, &limit) || sigaction(SIGSYS, &action, NULL)) abort();
    install_filter();
}

// `gridvault local` hands its environment to all that it starts, and only nodes have disks.
__attribute__((constructor)) static void begin_if_node(int count, char **words) {
    if (count < 3 || strcmp(words[1], "node") || strcmp(words[2], "run")) return;
    catch_calls();
    pthread_t thread;
    if (pthread_create(&thread, NULL, tend, NULL)) abort();
}
