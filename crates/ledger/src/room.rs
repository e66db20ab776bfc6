//! How much of each currency's room is taken (E20).

use tidewater_protocol::{AddedParameter, Currency, CurrencyRules};

use crate::Ledger;

/// One of a currency's limits, and how near it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// Whose.
    pub currency: Currency,
    /// For what: `accounts`, `settings`, `freezes` or `holds`.
    pub kind: &'static str,
    /// How many there are that count.
    pub used: u64,
    /// How many there may be.
    pub limit: u64,
}

impl Ledger {
    /// Every currency's rooms. Unlike other reads it counts tentative blocks, so it is for operators.
    pub fn rooms(&self) -> Vec<Room> {
        let configuration = self.governance.configuration();
        let max_accounts = configuration.parameters.account_limit().into();
        let max_settings = configuration.most_settings();
        let max_holds = configuration.parameters.get(AddedParameter::MaxHolds);
        let rooms = |&CurrencyRules { currency, .. }| {
            let counts = self.controls.counts(currency);
            [
                ("accounts", self.accounts.new_count(currency).into(), max_accounts),
                ("settings", counts.settings, max_settings),
                ("freezes", counts.freezes, max_settings),
                ("holds", self.holds.leg_count(currency), max_holds),
            ]
            .map(|(kind, used, limit)| Room { currency, kind, used, limit })
        };
        let is_limited = |it: &Room| it.kind != "freezes" || !configuration.rules().own_places;
        configuration.currencies.iter().flat_map(rooms).filter(is_limited).collect()
    }
}
