//! Asking for memory before it is needed. A miss in the cache takes as long as a whole transfer, but
//! the processor goes on working while a dozen of these are on their way.

/// Starts to bring the first byte of `value` into the cache.
#[inline(always)]
pub(crate) fn prefetch<T: Clone>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse) = pulp::core_arch::x86::Sse::try_new() {
        sse._mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(value.clone());
}
