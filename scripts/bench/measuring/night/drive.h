// What a hard disk with a journalling file system would take for each operation. `calls.c` says which operations the
// program asks for. docs/benchmarks.md has these rules in words. All functions here are called under `lock`.
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <time.h>

#define MS 1000000ull
#define PAGE 4096ull
#define END UINT64_MAX
// A seek includes the wait for the sector to come round.
#define SEEK_NS (8 * MS)
#define BYTES_PER_SECOND 150000000ull
// The head passes over a gap up to this size, rather than seek.
#define NEAR_BYTES (256 << 10)
// What the program has asked to be read ahead waits this long for it. Nothing else is cached.
#define AHEAD_NS (1000 * MS)
// Linux's defaults for ext4: when it commits, and when it writes back, without being asked.
#define COMMIT_EVERY_NS (5000 * MS)
#define WRITE_BACK_AFTER_NS (30000 * MS)
// Beyond this much unwritten data on a disk, a write waits for its file to be written.
#define MOST_DIRTY_BYTES (256 << 20)
// A commit writes a header and a last block. Each change adds an inode, a bitmap, and a block of names or extents.
#define BLOCKS_OF_A_COMMIT 2
#define BLOCKS_OF_A_CHANGE 3

// The kinds only sort the counters. They change no cost.
enum { READ, WRITE, COMMIT, WAYS };
enum { JOURNAL, CONTAINER, LOG, CHECKPOINT, DRAFT, FOLDER, OTHER, KINDS };

// A file that the benchmark maps too: see `disks.py`.
typedef struct {
    // Set by the benchmark. A free disk counts, and makes nobody wait.
    volatile uint64_t is_free;
    uint64_t idle_at;
    struct { uint64_t seeks, bytes, ns; } by[WAYS][KINDS];
} Arm;

typedef struct { uint64_t from, to; } Range;
// Sorted, and apart.
typedef struct { Range *at; size_t count; } Ranges;
typedef struct { Range bytes; uint64_t ready_at; } Ahead;

typedef struct Disk {
    struct Disk *next;
    char *path;
    Arm *arm;
    uint64_t head_inode, head, dirty_bytes;
    // The last commit took all changes up to `closed_at`, and is on the disk at `committed_at`.
    uint64_t changed_at, changes, closed_before, closed_at, committed_at;
} Disk;

typedef struct File {
    struct File *next;
    Disk *disk;
    uint64_t inode;
    int kind, descriptors;
    // To write any bytes but those that are `placed` changes the file's extents or length, and so needs a commit.
    Ranges dirty, placed;
    uint64_t dirty_since, written_at;
    // `fdatasync` needs a commit of the first time. `fsync` needs one of the second, since a write changes the file's time.
    uint64_t changed_at, touched_at;
    Ahead *ahead;
    size_t aheads;
} File;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
// In the unit of `getrusage`, by which the program learns that a device has answered.
static __thread __attribute__((tls_model("initial-exec"))) uint64_t sectors_read;

static uint64_t least(uint64_t a, uint64_t b) { return a < b ? a : b; }
static uint64_t most(uint64_t a, uint64_t b) { return a > b ? a : b; }
static Range pages_of(Range it) { return (Range){it.from / PAGE * PAGE, (it.to + PAGE - 1) / PAGE * PAGE}; }

static uint64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 * MS + time.tv_nsec;
}

// Other threads have the lock meanwhile.
static void wait_until(uint64_t end) {
    if (end <= now()) return;
    struct timespec time = {end / (1000 * MS), end % (1000 * MS)};
    pthread_mutex_unlock(&lock);
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL)) {}
    pthread_mutex_lock(&lock);
}

// Takes a range out of a set, or puts it in. Returns how many of its bytes were in the set.
static uint64_t set_range(Ranges *set, Range range, bool is_in) {
    if (range.from >= range.to) return 0;
    Range *kept = malloc((set->count + 2) * sizeof(Range)), whole = range;
    size_t count = 0;
    uint64_t were_in = 0;
    for (Range *it = set->at; it < set->at + set->count && it->from <= range.to; it++) {
        if (it->to >= range.from) {
            were_in += least(it->to, range.to) - most(it->from, range.from);
            whole = (Range){least(whole.from, it->from), most(whole.to, it->to)};
        } else kept[count++] = *it;
    }
    if (is_in) kept[count++] = whole;
    if (!is_in && whole.from < range.from) kept[count++] = (Range){whole.from, range.from};
    if (!is_in && range.to < whole.to) kept[count++] = (Range){range.to, whole.to};
    for (Range *it = set->at; it < set->at + set->count; it++)
        if (it->from > range.to) kept[count++] = *it;
    free(set->at);
    *set = (Ranges){kept, count};
    return were_in;
}

// The one arm serves requests in the order in which they come. Returns when this one is done.
static uint64_t queue(Disk *disk, int way, int kind, uint64_t seeks, uint64_t bytes) {
    Arm *arm = disk->arm;
    uint64_t ns = seeks * SEEK_NS + bytes * 1000 / (BYTES_PER_SECOND / MS);
    arm->by[way][kind].seeks += seeks, arm->by[way][kind].bytes += bytes, arm->by[way][kind].ns += ns;
    return arm->is_free ? now() : (arm->idle_at = most(arm->idle_at, now()) + ns);
}

// A request needs no seek if it begins just after the arm's last one. A write must also have been queued in time.
static uint64_t transfer(File *file, int way, Range range, bool is_in_time) {
    Disk *disk = file->disk;
    bool follows = is_in_time && disk->head_inode == file->inode && range.from - disk->head <= NEAR_BYTES;
    Range pages = pages_of((Range){follows ? disk->head : range.from, range.to});
    disk->head_inode = file->inode, disk->head = range.to;
    if (way == READ) sectors_read += (pages.to - pages.from) / 512;
    return queue(disk, way, file->kind, !follows, pages.to - pages.from);
}

// A change of a name, a length or an extent, which the file system has to commit.
static void change(File *file, uint64_t at) {
    file->changed_at = most(file->changed_at, at);
    file->disk->changed_at = most(file->disk->changed_at, at);
    file->disk->changes++;
}

static void begin_commit(Disk *disk, int kind) {
    disk->closed_before = disk->closed_at, disk->closed_at = now(), disk->head_inode = 0;
    disk->committed_at = queue(disk, COMMIT, kind, 1, (BLOCKS_OF_A_COMMIT + BLOCKS_OF_A_CHANGE * disk->changes) * PAGE);
    disk->changes = 0;
}

// One commit is under way at a time, and all who come meanwhile share the next.
static void commit(Disk *disk, int kind, uint64_t changed_at) {
    changed_at = least(changed_at, now());
    while (disk->closed_at < changed_at) {
        if (disk->committed_at > now()) wait_until(disk->committed_at);
        else begin_commit(disk, kind);
    }
    if (changed_at > disk->closed_before) wait_until(disk->committed_at);
}

static void make_dirty(File *file, Range range) {
    if (!file->dirty.count) file->dirty_since = now();
    file->disk->dirty_bytes += range.to - range.from - set_range(&file->dirty, range, true);
}

// The bytes are gone, by truncation for example, and need not be written.
static void discard(File *file, Range range) {
    file->disk->dirty_bytes -= set_range(&file->dirty, range, false);
    set_range(&file->placed, range, false);
}

// Queues the file's unwritten bytes within the range, and does not wait.
static void write_back(File *file, Range within) {
    bool is_in_time = file->disk->arm->idle_at > now(), has_grown = false;
    for (Range *it = file->dirty.at; it < file->dirty.at + file->dirty.count; it++) {
        Range range = {most(it->from, within.from), least(it->to, within.to)};
        if (range.from >= range.to) continue;
        file->written_at = transfer(file, WRITE, range, is_in_time);
        has_grown |= set_range(&file->placed, range, true) < range.to - range.from;
        is_in_time = true;
    }
    file->disk->dirty_bytes -= set_range(&file->dirty, within, false);
    if (has_grown && file->kind != FOLDER) change(file, file->written_at);
}

static void write_back_all(File *file) { write_back(file, (Range){0, END}); }

static void write_back_if_old(File *file) {
    if (file->dirty.count && file->dirty_since + WRITE_BACK_AFTER_NS <= now()) write_back_all(file);
}

static void commit_if_due(Disk *disk) {
    if (disk->changed_at > disk->closed_at && most(disk->closed_at + COMMIT_EVERY_NS, disk->committed_at) <= now())
        begin_commit(disk, OTHER);
}

// Even a sync with nothing to write flushes the drive's cache, and so waits for all that is queued.
static void sync_file(File *file, bool with_times) {
    Disk *disk = file->disk;
    if (file->kind != FOLDER) write_back_all(file);
    uint64_t changed_at = file->kind == FOLDER ? disk->changed_at : most(file->changed_at, with_times * file->touched_at);
    wait_until(queue(disk, WRITE, file->kind, 0, 0));
    commit(disk, file->kind, changed_at);
}

static void write_file(File *file, Range range, bool is_direct) {
    make_dirty(file, range);
    file->touched_at = now();
    if (!is_direct && file->disk->dirty_bytes <= MOST_DIRTY_BYTES) return;
    write_back(file, is_direct ? range : (Range){0, END});
    wait_until(file->written_at);
}

// A changed folder is committed, and later also written in its own place.
static void change_folder(File *folder) {
    change(folder, now());
    make_dirty(folder, (Range){0, PAGE});
}

// Queues what has not been read ahead. Returns when all of the range is there.
static uint64_t fetch(File *file, Range range, bool is_ahead) {
    Ranges missing = {0};
    set_range(&missing, range, true);
    uint64_t ready_at = 0, time = now();
    size_t kept = 0;
    for (Ahead *it = file->ahead; it < file->ahead + file->aheads; it++) {
        if (it->ready_at + AHEAD_NS < time) continue;
        if (set_range(&missing, it->bytes, false)) ready_at = most(ready_at, it->ready_at);
        file->ahead[kept++] = *it;
    }
    file->aheads = kept;
    if (is_ahead) file->ahead = realloc(file->ahead, (kept + missing.count + 1) * sizeof(Ahead));
    for (Range *it = missing.at; it < missing.at + missing.count; it++) {
        ready_at = transfer(file, READ, *it, true);
        if (is_ahead) file->ahead[file->aheads++] = (Ahead){pages_of(*it), ready_at};
    }
    free(missing.at);
    return ready_at;
}

static void read_file(File *file, Range range, bool is_direct) {
    wait_until(is_direct ? transfer(file, READ, range, true) : fetch(file, range, false));
}
