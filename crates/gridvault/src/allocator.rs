/// Sets glibc's allocator up for a stream of large buffers that one thread fills and another frees. Call it before any
/// thread is started.
///
/// By default each thread has an arena that grows to its own peak, and freed memory goes back to the kernel only to be
/// faulted in again. A put of incompressible data to a slow grid peaked at 136 MiB that way and 96 MiB this way, and
/// used half the system time.
#[allow(unsafe_code)]
pub fn tune_for_streaming() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        use nix::libc::{M_ARENA_MAX, M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, mallopt};
        for (parameter, value) in [(M_ARENA_MAX, 1), (M_MMAP_THRESHOLD, 8 << 20), (M_TRIM_THRESHOLD, 64 << 20)] {
            // SAFETY: it takes no pointers, and no other thread is allocating.
            unsafe { mallopt(parameter, value) };
        }
    }
}
