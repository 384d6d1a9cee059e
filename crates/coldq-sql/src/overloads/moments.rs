//! Variance, covariance, regression, skewness and kurtosis, as formulas over sums and central moments.

use std::ops::{Add, Div, Mul, Sub};

use coldq_functions::types::DOUBLE;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Operator};

use super::aggregate::Composer;
use super::{Typed, create_mismatch_error};

/// An expression of type `DOUBLE`, with operators so that formulas read as they are written.
#[derive(Clone)]
struct Term(Typed);

macro_rules! implement_operator {
    ($($operator:ident $method:ident $kernel:literal),*) => {$(
        impl<T: Into<Term>> $operator<T> for &Term {
            type Output = Term;

            fn $method(self, right: T) -> Term {
                Term(self.0.apply($kernel, [right.into().0], DOUBLE).expect("arithmetic on doubles cannot fail"))
            }
        }

        impl<T: Into<Term>> $operator<T> for Term {
            type Output = Term;

            fn $method(self, right: T) -> Term {
                (&self).$method(right)
            }
        }
    )*};
}

implement_operator!(Add add "add", Sub sub "subtract", Mul mul "multiply", Div div "divide");

impl From<f64> for Term {
    fn from(value: f64) -> Self {
        Self(Typed::from_value(value))
    }
}

impl From<&Term> for Term {
    fn from(term: &Term) -> Self {
        term.clone()
    }
}

impl Term {
    fn take_square_root(&self) -> Result<Self> {
        self.0.apply("math", [Typed::from_text("sqrt")], DOUBLE).map(Self)
    }

    fn exceeds(&self, bound: f64) -> Expr {
        self.0.compare_with(Operator::Gt, Typed::from_value(bound))
    }
}

impl Composer<'_> {
    fn count_as_double(&mut self, value: &Typed) -> Result<Term> {
        self.resolver.cast(&self.count(value)?, &DOUBLE).map(Term)
    }

    fn compute_co_moment(&mut self, left: &Typed, right: &Typed) -> Result<Term> {
        self.reduce("co_moment", &[left.clone(), right.clone()], DOUBLE).map(Term)
    }

    /// One value has no spread, even if it is not finite.
    fn clear_single_row(&self, moment: Term, count: &Term) -> Result<Term> {
        let is_single = count.0.compare_with(Operator::Eq, Typed::from_value(1.0));
        self.resolver.create_case(vec![(is_single, Typed::from_value(0.0))], Some(moment.0)).map(Term)
    }

    pub(super) fn compute_deviation(&mut self, name: &str, value: &Typed) -> Result<Typed> {
        let (count, moment) = (self.count_as_double(value)?, self.compute_co_moment(value, value)?);
        let variance = match name {
            "var_pop" | "stddev_pop" => self.clear_single_row(moment, &count)? / &count,
            "sem" => moment / &count,
            _ => Term(self.resolver.keep_if(count.exceeds(1.0), (moment / (&count - 1.0)).0)?),
        };
        Ok(match name {
            "var_pop" | "var_samp" | "variance" => variance.0,
            "sem" => (variance.take_square_root()? / count.take_square_root()?).0,
            _ => variance.take_square_root()?.0,
        })
    }

    pub(super) fn compute_regression(&mut self, name: &str, y: &Typed, x: &Typed) -> Result<Typed> {
        let resolver = self.resolver;
        self.restrict_rows(y.expr.clone().is_not_null().and(x.expr.clone().is_not_null()));
        // Aggregates that the chosen formula does not read are removed by the optimizer.
        let count = self.count_as_double(x)?;
        let (mean_x, mean_y) = (Term(self.sum(x)?) / &count, Term(self.sum(y)?) / &count);
        let (xx, yy, xy) =
            (self.compute_co_moment(x, x)?, self.compute_co_moment(y, y)?, self.compute_co_moment(y, x)?);
        let correlation = (&xy / &count) / ((&xx / &count).take_square_root()? * (&yy / &count).take_square_root()?);
        let slope = (&xy / &count) / (&xx / &count);
        match name {
            "regr_count" => resolver.cast(&self.count(x)?, &DataType::UInt32),
            "regr_avgx" => Ok(mean_x.0),
            "regr_avgy" => Ok(mean_y.0),
            "regr_sxx" => Ok(self.clear_single_row(xx, &count)?.0),
            "regr_syy" => Ok(self.clear_single_row(yy, &count)?.0),
            "regr_sxy" => Ok(xy.0),
            "covar_pop" => Ok((xy / count).0),
            "covar_samp" => resolver.keep_if(count.exceeds(1.0), (xy / (&count - 1.0)).0),
            "corr" => Ok(correlation.0),
            "regr_slope" => Ok(slope.0),
            "regr_intercept" => {
                let has_slope =
                    xx.exceeds(0.0).and(!resolver.call_function("isnan", std::slice::from_ref(&slope.0))?.expr);
                resolver.keep_if(has_slope, (mean_y - slope * mean_x).0)
            }
            "regr_r2" => {
                let explained = vec![(yy.exceeds(0.0), (&correlation * &correlation).0)];
                resolver.keep_if(xx.exceeds(0.0), resolver.create_case(explained, Some(Typed::from_value(1.0)))?)
            }
            _ => Err(create_mismatch_error(name, &[y.clone(), x.clone()])),
        }
    }

    pub(super) fn compute_shape(&mut self, name: &str, value: &Typed) -> Result<Typed> {
        let count = self.count_as_double(value)?;
        let variance = self.compute_co_moment(value, value)? / &count;
        let mut compute_moment =
            |name| self.reduce(name, std::slice::from_ref(value), DOUBLE).map(|sum| Term(sum) / &count);
        let third_moment = compute_moment("third_moment")?;
        let population_kurtosis = compute_moment("fourth_moment")? / (&variance * &variance);
        let (min_count, shape) = match name {
            "skewness" => {
                let correction = (&count * (&count - 1.0)).take_square_root()? / (&count - 2.0);
                (2.0, correction * third_moment / (&variance * &variance * &variance).take_square_root()?)
            }
            "kurtosis" => {
                let excess = (&count + 1.0) * population_kurtosis - (&count - 1.0) * 3.0;
                (3.0, (&count - 1.0) * excess / ((&count - 2.0) * (&count - 3.0)))
            }
            _ => (1.0, population_kurtosis - 3.0),
        };
        self.resolver.keep_if(count.exceeds(min_count).and(variance.exceeds(0.0)), shape.0)
    }
}
