//! Sums of one key over many accounts, which keep currencies apart.

use crate::numbers;
use quillmark_proto::{CurrencySum, rules::Rules};
use std::collections::BTreeMap;

/// By currency, the sum and how many accounts it covers. Those without rules have the empty currency.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Totals(pub BTreeMap<String, (i128, u64)>);

impl Totals {
    /// Counts an account, given what it holds under the key and as its rules. `None` if that is no number.
    pub fn count(&mut self, value: &[u8], rules: Option<&[u8]>) -> Option<()> {
        let currency = rules.and_then(Rules::parse).map_or("", |it| it.currency);
        self.add(currency, (numbers::parse(Some(value))?.into(), 1));
        Some(())
    }

    /// Takes in the sums of other accounts. `None` if one is malformed.
    pub fn merge(&mut self, sums: &[CurrencySum]) -> Option<()> {
        sums.iter().try_for_each(|it| {
            it.sum.parse().ok().map(|sum| self.add(&it.currency, (sum, it.accounts)))
        })
    }

    /// As the API gives them.
    pub fn to_sums(&self) -> Vec<CurrencySum> {
        let one = |(currency, &(sum, accounts)): (&String, &(i128, u64))| CurrencySum {
            currency: currency.clone(),
            sum: sum.to_string(),
            accounts,
        };
        self.0.iter().map(one).collect()
    }

    /// No real ledger comes near an overflow, but a caller's page token may claim to.
    fn add(&mut self, currency: &str, (sum, accounts): (i128, u64)) {
        match self.0.get_mut(currency) {
            Some(total) => *total = (total.0.saturating_add(sum), total.1.saturating_add(accounts)),
            None => _ = self.0.insert(currency.into(), (sum, accounts)),
        }
    }
}
