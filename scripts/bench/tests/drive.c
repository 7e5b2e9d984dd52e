// Tests the rules of the emulated hard disk, on a clock that moves only when the one thread waits.
#include <assert.h>
#include <stdint.h>
#include <string.h>
#include <time.h>

static uint64_t clock_ns;
#define clock_gettime(_, time) (*(time) = (struct timespec){clock_ns / 1000000000, clock_ns % 1000000000})
#define clock_nanosleep(_, __, time, ___) (clock_ns = (time)->tv_sec * 1000000000ull + (time)->tv_nsec, 0)
#include "../measuring/night/drive.h"

#define MIB (1 << 20)
#define ASSERT_TAKES(ms, ...) do { \
        uint64_t before = ++clock_ns; \
        __VA_ARGS__; \
        assert((clock_ns - before + MS / 2) / MS == (ms)); \
    } while (0)

static Arm arm;
static Disk disk;
static File a, b, folder;

static void begin(void) {
    clock_ns = 100000 * MS, arm = (Arm){0}, disk = (Disk){.arm = &arm, .closed_at = clock_ns++};
    a = (File){.disk = &disk, .inode = 1}, b = (File){.disk = &disk, .inode = 2};
    folder = (File){.disk = &disk, .inode = 3, .kind = FOLDER};
}

static void write_at(File *file, uint64_t offset, uint64_t bytes) { write_file(file, (Range){offset, offset + bytes}, false); }
static void read_at(File *file, uint64_t offset, uint64_t bytes) { read_file(file, (Range){offset, offset + bytes}, false); }

static void growing_costs_a_commit_and_overwriting_does_not(void) {
    ASSERT_TAKES(0, write_at(&a, 0, 100));
    ASSERT_TAKES(16, sync_file(&a, false));
    ASSERT_TAKES(16, write_at(&a, 100, 100), sync_file(&a, false));
    ASSERT_TAKES(8, write_at(&a, 50, 100), sync_file(&a, false));
    ASSERT_TAKES(16, write_at(&a, 50, 100), sync_file(&a, true));
    ASSERT_TAKES(0, sync_file(&a, true));
    ASSERT_TAKES(1016, write_at(&b, 0, 150000000), sync_file(&b, false));
}

static void scattered_writes_seek_one_by_one(void) {
    for (int at = 0; at < 10; at++) write_at(&a, at * MIB, 1);
    ASSERT_TAKES(88, sync_file(&a, false));
}

static void one_arm_serves_all_in_turn_and_one_commit_serves_all_before_it(void) {
    write_at(&a, 0, 15000000), write_at(&b, 0, 1);
    ASSERT_TAKES(0, write_back_all(&a));
    ASSERT_TAKES(108 + 8 + 8, sync_file(&b, false));
    ASSERT_TAKES(0, sync_file(&a, false));
}

static void names_cost_a_commit_and_later_a_write(void) {
    ASSERT_TAKES(8, change_folder(&folder), sync_file(&folder, true));
    ASSERT_TAKES(0, sync_file(&folder, true));
    clock_ns += WRITE_BACK_AFTER_NS;
    ASSERT_TAKES(16, write_back_if_old(&folder), read_at(&a, 0, 1));
}

static void what_is_never_synced_is_paid_for_all_the_same(void) {
    write_at(&a, 0, 15000000);
    ASSERT_TAKES(8, write_back_if_old(&a), commit_if_due(&disk), read_at(&b, 0, 1));
    clock_ns += WRITE_BACK_AFTER_NS;
    ASSERT_TAKES(108 + 8 + 8, write_back_if_old(&a), commit_if_due(&disk), read_at(&b, 0, 1));
    ASSERT_TAKES(2008, write_at(&b, 0, 300000000));
    assert(disk.dirty_bytes == 0);
}

static void no_read_is_cached_and_only_the_next_bytes_need_no_seek(void) {
    ASSERT_TAKES(15, read_at(&a, 0, MIB));
    ASSERT_TAKES(15, read_at(&a, 0, MIB));
    ASSERT_TAKES(7, read_at(&a, MIB, MIB));
    ASSERT_TAKES(8 + 15, read_at(&b, 0, 1), read_at(&a, 2 * MIB, MIB));
    ASSERT_TAKES(8, read_at(&a, 4 * MIB, 1));
}

static void what_is_read_ahead_is_paid_once_and_soon_forgotten(void) {
    ASSERT_TAKES(0, fetch(&a, (Range){0, MIB}, true), fetch(&a, (Range){0, MIB}, true));
    ASSERT_TAKES(15, read_at(&a, 5000, 1));
    ASSERT_TAKES(0, read_at(&a, 0, MIB));
    ASSERT_TAKES(8, read_file(&a, (Range){0, PAGE}, true));
    clock_ns += AHEAD_NS;
    ASSERT_TAKES(15, read_at(&a, 0, MIB));
}

static void a_set_of_ranges_agrees_with_a_row_of_flags(void) {
    Ranges set = {0};
    bool flags[64] = {0};
    srand(1);
    for (int step = 0; step < 20000; step++) {
        uint64_t from = rand() % 56, to = from + rand() % 9, were_in = 0;
        bool is_in = rand() % 2, seen[64] = {0};
        for (uint64_t at = from; at < to; at++) were_in += flags[at], flags[at] = is_in;
        assert(set_range(&set, (Range){from, to}, is_in) == were_in);
        for (Range *it = set.at; it < set.at + set.count; it++) {
            assert(it->from < it->to && (it == set.at || it[-1].to < it->from));
            memset(seen + it->from, true, it->to - it->from);
        }
        assert(!memcmp(seen, flags, sizeof flags));
    }
}

int main(void) {
    pthread_mutex_lock(&lock);
    begin(), growing_costs_a_commit_and_overwriting_does_not();
    begin(), scattered_writes_seek_one_by_one();
    begin(), one_arm_serves_all_in_turn_and_one_commit_serves_all_before_it();
    begin(), names_cost_a_commit_and_later_a_write();
    begin(), what_is_never_synced_is_paid_for_all_the_same();
    begin(), no_read_is_cached_and_only_the_next_bytes_need_no_seek();
    begin(), what_is_read_ahead_is_paid_once_and_soon_forgotten();
    a_set_of_ranges_agrees_with_a_row_of_flags();
}
