//! Instructions that depend on the processor.

/// Returns the result of `kernel`. The code that is inlined into it uses AVX2 if the processor has it.
#[inline(always)]
pub fn run_vectorized<R>(kernel: impl FnOnce() -> R) -> R {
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
pub fn map_vectorized<T: Copy, U>(values: &[T], convert: impl Fn(T) -> U) -> Vec<U> {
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

/// Applies `operation` to each value. Also returns whether the flags that it gave are all true.
///
/// The loop is compiled a second time for processors with AVX2, which also round and count bits in one instruction.
pub fn map_values<I: Copy, O>(values: &[I], operation: impl Fn(I) -> (O, bool)) -> (Vec<O>, bool) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("fma") {
        // SAFETY: the processor has these features, and each one that they imply.
        return unsafe { run_loop_with_avx2(values, operation) };
    }
    run_loop(values, operation)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi2,fma,popcnt")]
fn run_loop_with_avx2<I: Copy, O>(values: &[I], operation: impl Fn(I) -> (O, bool)) -> (Vec<O>, bool) {
    run_loop(values, operation)
}

/// `collect` would not be inlined, and so would not get the features of its caller.
#[inline(always)]
fn run_loop<I: Copy, O>(values: &[I], operation: impl Fn(I) -> (O, bool)) -> (Vec<O>, bool) {
    let (mut results, mut are_all_true) = (Vec::with_capacity(values.len()), true);
    for (slot, &value) in results.spare_capacity_mut().iter_mut().zip(values) {
        let (result, flag) = operation(value);
        slot.write(result);
        are_all_true &= flag;
    }
    // SAFETY: the loop has written one result for each value.
    unsafe { results.set_len(values.len()) };
    (results, are_all_true)
}

/// Applies `operation` to each pair of values, where a single value is paired with all others. Also returns whether any
/// of the flags that it gave is true.
pub fn map_pairs<L: Copy, R: Copy, O>(
    left: &[L],
    right: &[R],
    operation: impl Fn(L, R) -> (O, bool),
) -> (Vec<O>, bool) {
    match (left, right) {
        (&[left], _) => collect_results(right.iter().map(|&right| operation(left, right))),
        (_, &[right]) => collect_results(left.iter().map(|&left| operation(left, right))),
        _ => collect_results(left.iter().zip(right).map(|(&left, &right)| operation(left, right))),
    }
}

/// Unlike `collect` with a captured flag, this keeps the flag in a register, so that the loop can be vectorized.
#[inline(always)]
fn collect_results<O>(results: impl ExactSizeIterator<Item = (O, bool)>) -> (Vec<O>, bool) {
    let (mut values, mut count, mut is_any_true) = (Vec::with_capacity(results.len()), 0, false);
    for (slot, (value, flag)) in values.spare_capacity_mut().iter_mut().zip(results) {
        slot.write(value);
        (count, is_any_true) = (count + 1, is_any_true | flag);
    }
    // SAFETY: the loop has written `count` values.
    unsafe { values.set_len(count) };
    (values, is_any_true)
}

/// Starts to load `value` into the cache.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch has no effect on the program's state.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// Starts to load `values` at `indices`. The columns of a batch evict a table of a few thousand groups from the cache,
/// and this loop keeps more loads in flight than one that also updates them.
pub fn prefetch_indices<T>(values: &[T], indices: impl ExactSizeIterator<Item = usize>) {
    const CACHE_LINE_BYTES: usize = 64;
    match size_of_val(values) / CACHE_LINE_BYTES <= indices.len() / 2 {
        true => values.iter().step_by((CACHE_LINE_BYTES / size_of::<T>()).max(1)).for_each(prefetch_value),
        false => indices.for_each(|index| prefetch_value(&values[index])),
    }
}
