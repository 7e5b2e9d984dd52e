//! Sets glibc's allocator up for streams of large buffers. Call these before any thread is started.
//!
//! By default each thread has an arena that grows to its own peak, and freed memory goes back to the kernel only to be
//! faulted in again. A put of incompressible data to a slow grid peaked at 136 MiB that way and 96 MiB this way, and
//! used half the system time. A node takes new data for about 6% less CPU.

use std::{sync::Arc, time::Duration};

use gridvault_platform::Host;

/// A process is idle if it uses less than a twentieth of a core for this long.
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// For a client, in which one thread fills buffers and another frees them.
pub fn tune_for_streaming() {
    glibc::keep_freed_memory(64 << 20, 1);
}

/// For a `get`, which fills some 50 MiB once. To fault that in a page at a time is a sixth of the work of a short one.
///
/// Call it after [`tune_for_streaming`], which sends large buffers and all threads to the heap that this prepares.
pub fn use_huge_pages() {
    glibc::begin_with_huge_pages(64 << 20);
}

/// For a daemon, which must also run [`give_back_when_idle`].
pub fn tune_for_serving(threads: usize) {
    glibc::keep_freed_memory(256 << 20, threads);
}

pub async fn give_back_when_idle(host: Arc<dyn Host>) {
    let (mut cpu_ms, mut worked) = (0, true);
    loop {
        tokio::time::sleep(IDLE_AFTER).await;
        let before = std::mem::replace(&mut cpu_ms, host.usage().cpu_ms);
        let is_idle = Duration::from_millis(cpu_ms.saturating_sub(before)) < IDLE_AFTER / 20;
        if is_idle && worked {
            host.compute_boxed(Box::new(glibc::give_back));
        }
        // Even an idle node does a little, so look again now and then.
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
        // More than the heap has, so that it grows by its padding.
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
