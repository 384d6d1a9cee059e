//! Division by a value that is the same for a whole batch, as a multiplication and a shift.

#[derive(Debug, Clone, Copy)]
pub struct Divisor {
    value: i64,
    /// `2^(64 + shift) / value`, rounded up. That is precise enough for dividends up to 2^63.
    multiplier: u64,
    shift: u32,
}

impl Divisor {
    /// Returns `None` unless `value` is at least 2 and fits 64 bits.
    pub fn try_new(value: impl TryInto<i64>) -> Option<Self> {
        let value = value.try_into().ok().filter(|&value| value >= 2)?;
        let shift = (value - 1).ilog2();
        Some(Self { value, multiplier: (1_u128 << (64 + shift)).div_ceil(value as u128) as u64, shift })
    }

    pub fn get_value(self) -> i64 {
        self.value
    }

    #[inline(always)]
    fn divide_magnitude(self, magnitude: u64) -> i64 {
        (((u128::from(magnitude) * u128::from(self.multiplier)) >> 64) as u64 >> self.shift) as i64
    }

    /// Rounds towards zero.
    #[inline(always)]
    pub fn divide_truncating(self, dividend: i64) -> i64 {
        let sign_mask = dividend >> 63;
        (self.divide_magnitude(dividend.unsigned_abs()) ^ sign_mask) - sign_mask
    }

    #[inline(always)]
    pub fn divide_flooring(self, dividend: i64) -> i64 {
        let sign_mask = dividend >> 63;
        self.divide_magnitude((dividend ^ sign_mask) as u64) ^ sign_mask
    }

    #[inline(always)]
    pub fn take_remainder(self, dividend: i64) -> i64 {
        dividend - self.divide_truncating(dividend) * self.value
    }

    /// Rounds half away from zero.
    #[inline(always)]
    pub fn divide_rounding(self, dividend: i64) -> i64 {
        let is_rounded_up = self.take_remainder(dividend).unsigned_abs() * 2 >= self.value as u64;
        self.divide_truncating(dividend) + i64::from(is_rounded_up) * dividend.signum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotients_equal_those_of_the_division_instruction() {
        let near_powers = |base: i64| (1..63).filter_map(move |exponent| base.checked_pow(exponent));
        let values =
            near_powers(2).chain(near_powers(10)).chain(near_powers(7)).flat_map(|power| power - 1..=power + 1);
        let values: Vec<i64> = values.chain([0, i64::MAX - 1, i64::MAX]).collect();
        for (value, divisor) in values.iter().filter_map(|&value| Some((value, Divisor::try_new(value)?))) {
            let last_multiple = i64::MAX / value * value;
            let dividends = values.iter().copied().chain([last_multiple - 1, last_multiple]);
            for dividend in dividends.flat_map(|dividend| [dividend, -dividend, !dividend]) {
                let rounded = crate::kernels::cast::divide_rounding(dividend.into(), value.into());
                assert_eq!(divisor.divide_truncating(dividend), dividend / value, "{dividend} / {value}");
                assert_eq!(divisor.divide_flooring(dividend), dividend.div_euclid(value), "{dividend} / {value}");
                assert_eq!(divisor.take_remainder(dividend), dividend % value, "{dividend} % {value}");
                assert_eq!(i128::from(divisor.divide_rounding(dividend)), rounded, "{dividend} / {value}");
            }
        }
    }
}
