//! Tunes glibc's allocator for streams of large buffers. Call the tuning functions before any thread is started.
//!
//! By default each thread has an arena that grows to its own peak, and freed memory goes back to the kernel only to be
//! faulted in again. A put of incompressible data to a slow grid peaked at 136 MiB with the defaults, and at 96 MiB
//! with half the system time when tuned. A tuned node ingests new data with about 6% less CPU.

use std::{sync::Arc, time::Duration};

use gridvault_platform::Host;

/// A process is idle if it uses less than a twentieth of a core for this long. A node of a large grid may do so all
/// night, and has to fault its buffers in again each time that it has given them back.
const IDLE_AFTER: Duration = Duration::from_secs(10);

/// For a client, in which one thread fills buffers and another frees them.
///
/// The threads that read or write files allocate for each leaf and each file. With one arena they spent up to a fifth of their time on its
/// lock, which is worth the 15 to 35 MiB that four take more (journal 3923).
pub fn tune_for_streaming(has_file_threads: bool) {
    glibc::keep_freed_memory(64 << 20, if has_file_threads { 4 } else { 1 });
}

/// Backs the heap with huge pages, for `get` and `put`. They fill some 50 MiB once, and faulting that in page by page is a
/// sixth of the work of a short restore.
///
/// Call this after [`tune_for_streaming`], which makes large buffers use that heap.
pub fn use_huge_pages() {
    glibc::begin_with_huge_pages(64 << 20);
}

/// For a daemon, which must also run [`give_back_when_idle`].
pub fn tune_for_serving(threads: usize) {
    glibc::keep_freed_memory(256 << 20, threads);
}

/// Returns freed memory to the kernel whenever the process becomes idle.
pub async fn give_back_when_idle(host: Arc<dyn Host>) {
    let (mut cpu_ms, mut worked) = (0, true);
    loop {
        tokio::time::sleep(IDLE_AFTER).await;
        let before = std::mem::replace(&mut cpu_ms, host.usage().cpu_ms);
        let is_idle = Duration::from_millis(cpu_ms.saturating_sub(before)) < IDLE_AFTER / 20;
        if is_idle && worked {
            host.compute_boxed(Box::new(glibc::give_back));
        }
        // Even an idle node allocates a little, so trim again after each 100 ms of CPU time.
        worked = !is_idle || cpu_ms / 100 != before / 100;
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
mod glibc {
    use nix::libc::{
        M_ARENA_MAX, M_MMAP_THRESHOLD, M_TOP_PAD, M_TRIM_THRESHOLD, MADV_HUGEPAGE, madvise, malloc_trim, mallopt, sbrk,
    };

    pub fn keep_freed_memory(bytes: i32, arenas: usize) {
        set(M_ARENA_MAX, arenas.clamp(1, 64) as i32);
        set(M_MMAP_THRESHOLD, 16 << 20);
        set(M_TRIM_THRESHOLD, bytes);
    }

    pub fn begin_with_huge_pages(bytes: i32) {
        // SAFETY: with 0 it only reads where the heap ends, and no other thread is moving that.
        let end_of_heap = || unsafe { sbrk(0) };
        let start = end_of_heap();
        set(M_TOP_PAD, bytes);
        // Allocate more than the heap has free, so that it grows by the padding.
        drop(std::hint::black_box(Vec::<u8>::with_capacity(1 << 20)));
        let growth = end_of_heap().addr().saturating_sub(start.addr());
        // SAFETY: this advice changes no byte and no mapping, whatever the range. If it fails, small pages are used.
        unsafe { madvise(start, growth, MADV_HUGEPAGE) };
    }

    pub fn give_back() {
        // SAFETY: it takes no pointers, and locks each arena.
        unsafe { malloc_trim(0) };
    }

    fn set(parameter: i32, value: i32) {
        // SAFETY: it takes no pointers, and no other thread is allocating.
        unsafe { mallopt(parameter, value) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod glibc {
    pub fn keep_freed_memory(_bytes: i32, _arenas: usize) {}

    pub fn begin_with_huge_pages(_bytes: i32) {}

    pub fn give_back() {}
}
