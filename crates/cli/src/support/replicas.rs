//! The flag `--replicas`.

use clap::builder::{PossibleValuesParser, TypedValueParser};

pub(crate) fn parser() -> impl TypedValueParser<Value = usize> {
    PossibleValuesParser::new(["3", "5"]).try_map(|count| count.parse())
}
