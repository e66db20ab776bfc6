//! Transfers and amounts, in words. Addresses and ids are always whole, so that they can be pasted.

use tidewater_protocol::{Action, Committee, Currency, GovernanceEntry, Leg, Setting, Transfer};

/// Such as `25.00 USD`.
pub fn amount(committee: &Committee, currency: Currency, amount: u64) -> String {
    match committee.currency(currency) {
        Some(rules) => format!("{} {currency}", rules.format_amount(amount)),
        None => format!("{amount} minor units of {currency}, which this network does not have"),
    }
}

/// What it does: one line for each leg, and otherwise one.
pub fn action(committee: &Committee, transfer: &Transfer) -> Vec<String> {
    let leg = |Leg { from, to, currency, amount: units }| {
        format!("{} from {from} to {to}", amount(committee, currency, units))
    };
    vec![match transfer.action() {
        Ok(Action::Pay { legs }) => return legs.into_iter().map(leg).collect(),
        Ok(Action::Change { wallet, setting, .. }) => match setting {
            Setting::SigningKey(key) => format!("{wallet} gets the signing key {key}"),
            Setting::RecoveryKey(key) => format!("{wallet} gets the recovery key {key}"),
            Setting::Consent(true) => format!("{wallet} must sign the payments that credit it"),
            Setting::Consent(false) => format!("{wallet} takes credits without signing"),
        },
        Ok(Action::Freeze { wallet, currency, frozen, .. }) => {
            format!("{} the {currency} account of {wallet}", if frozen { "freeze" } else { "thaw" })
        }
        Ok(Action::Govern { entry }) => match *entry {
            GovernanceEntry::Amend(it) => format!("amendment {}", it.document.number),
            GovernanceEntry::GoWithout(_) => "an order to go without some members".into(),
            GovernanceEntry::ChangeKeys(_) => "a member's new keys or addresses".into(),
            GovernanceEntry::Ready(it) => format!("a validator is ready for {}", it.subject),
        },
        Err(_) => "something that this version does not know".into(),
    }]
}

/// What its parties agree on, as rows of a table.
pub fn terms(committee: &Committee, transfer: &Transfer) -> Vec<[String; 2]> {
    let label = |index| match transfer.legs().count() {
        0 => "order".into(),
        1 => "payment".into(),
        _ => format!("leg {index}"),
    };
    let lines = action(committee, transfer).into_iter().enumerate();
    let mut rows: Vec<_> = lines.map(|(index, line)| [label(index), line]).collect();
    rows.push(["reference".into(), transfer.reference().to_text()]);
    rows.extend((!transfer.memo().is_empty()).then(|| ["memo".into(), memo(transfer)]));
    rows
}

/// Somebody else chose it, so it must not be able to move the cursor or to fake a line.
pub fn memo(transfer: &Transfer) -> String {
    transfer.memo_text().escape_debug().to_string()
}
