//! Compiles a loop a second time for AVX2, which the build's baseline target lacks.

/// Returns the result of `kernel`. The code that is inlined into it uses AVX2 if the processor has it.
#[inline(always)]
pub(super) fn run_vectorized<R>(kernel: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn run_with_avx2<R>(kernel: impl FnOnce() -> R) -> R {
            kernel()
        }
        // SAFETY: the processor has AVX2.
        return unsafe { run_with_avx2(kernel) };
    }
    kernel()
}

/// Like `values.iter().map(convert).collect()`, whose loop is not inlined.
#[inline(always)]
pub(super) fn map_vectorized<T: Copy, U>(values: &[T], convert: impl Fn(T) -> U) -> Vec<U> {
    let mut output = Vec::with_capacity(values.len());
    let slots = output.spare_capacity_mut();
    run_vectorized(move || {
        for (slot, &value) in slots.iter_mut().zip(values) {
            slot.write(convert(value));
        }
    });
    // SAFETY: the loop has initialized one slot for each value.
    unsafe { output.set_len(values.len()) };
    output
}
