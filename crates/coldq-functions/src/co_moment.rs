//! The state from which variances, covariances and regressions are computed.

/// The sum of `(x - mean(x)) * (y - mean(y))` over `count` rows. The default has no rows.
#[derive(Debug, Clone, Copy, Default)]
pub struct CoMomentState {
    pub count: f64,
    pub mean_x: f64,
    pub mean_y: f64,
    pub moment: f64,
}

impl CoMomentState {
    #[inline]
    pub fn from_row(x: f64, y: f64) -> Self {
        // The moment is 0, or NaN if a value is not finite.
        Self { count: 1.0, mean_x: x, mean_y: y, moment: (x * 0.0 * y).abs() }
    }

    /// The pairwise update of Chan, Golub and LeVeque. It loses no precision when the mean is far larger than the
    /// spread, and is exactly 0 for a constant.
    #[inline]
    pub fn merge_states(left: Self, right: Self) -> Self {
        if left.count == 0.0 || right.count == 0.0 {
            return if left.count == 0.0 { right } else { left };
        }
        left.add_rows(right)
    }

    /// `right` must have rows. Without a branch, the states stay in registers.
    #[inline(always)]
    pub(crate) fn add_rows(self, right: Self) -> Self {
        let (left, count) = (self, self.count + right.count);
        let (delta_x, delta_y, weight) = (right.mean_x - left.mean_x, right.mean_y - left.mean_y, right.count / count);
        Self {
            count,
            mean_x: left.mean_x + delta_x * weight,
            mean_y: left.mean_y + delta_y * weight,
            moment: left.moment + right.moment + left.count * weight * delta_x * delta_y,
        }
    }
}
