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
            Setting::Policy(None) => format!(
                "{wallet} ends its policy, and its only key is then {}",
                transfer.signers().next().expect("an order has a signer").key
            ),
            Setting::Policy(Some(policy)) => {
                let keys = policy.keys.iter().map(|key| format!("key {key}"));
                let limits = policy.daily_limits.iter().map(|it| {
                    format!(
                        "fewer keys may spend {} a day",
                        amount(committee, it.currency, it.amount)
                    )
                });
                let first = format!(
                    "{wallet} needs {} of these keys, and no other key counts",
                    policy.threshold
                );
                return [first].into_iter().chain(keys).chain(limits).collect();
            }
        },
        Ok(Action::Hold { terms }) => {
            let expiry = humantime::format_rfc3339_seconds(terms.expiry.system_time());
            let mut lines =
                Vec::from_iter(terms.legs.iter().map(|&it| format!("hold {}", leg(it))));
            lines.push(format!("{} may settle it until {expiry}", terms.resolver));
            lines.extend(terms.lock.map(|lock| format!("only with the secret of the lock {lock}")));
            return lines;
        }
        Ok(Action::Settle { terms, hold, amounts, .. }) => {
            let paid = terms.legs.iter().zip(amounts).map(|(&it, amount)| Leg { amount, ..it });
            return paid.map(|it| format!("settle hold {hold} with {}", leg(it))).collect();
        }
        Ok(Action::Release { hold, .. }) => format!("release hold {hold}"),
        Ok(Action::Seize { leg: it }) => format!("seize {}", leg(it)),
        Ok(Action::Note) => "use up its keys without paying".into(),
        Ok(Action::Freeze { wallet, currency, frozen, .. }) => {
            format!("{} the {currency} account of {wallet}", if frozen { "freeze" } else { "thaw" })
        }
        Ok(Action::Govern { entry }) => match *entry {
            GovernanceEntry::Amend(it) => format!("amendment {}", it.document.number),
            GovernanceEntry::GoWithout(_) => "an order to go without some members".into(),
            GovernanceEntry::ChangeKeys(_) => "a member's new keys or addresses".into(),
            GovernanceEntry::Ready(it) => format!("a validator is ready for {}", it.subject),
            GovernanceEntry::Keeps(it) => {
                format!("a validator keeps its pieces of {} cuts", it.cut_count)
            }
        },
        Err(_) => "something that this version does not know".into(),
    }]
}

/// What its parties agree on, as rows of a table.
pub fn terms(committee: &Committee, transfer: &Transfer) -> Vec<[String; 2]> {
    let label = |index| match transfer.action() {
        Ok(Action::Pay { legs }) if legs.len() == 1 => "payment".into(),
        Ok(Action::Pay { .. }) => format!("leg {index}"),
        _ => if index == 0 { "order" } else { "" }.into(),
    };
    let lines = action(committee, transfer).into_iter().enumerate();
    let mut rows: Vec<_> = lines.map(|(index, line)| [label(index), line]).collect();
    let whose = if transfer.resolves() { "signer's reference" } else { "reference" };
    rows.push([whose.into(), transfer.reference_text()]);
    rows.extend((!transfer.memo().is_empty()).then(|| ["memo".into(), memo(transfer)]));
    rows
}

/// Somebody else chose it, so it must not be able to move the cursor or to fake a line.
pub fn memo(transfer: &Transfer) -> String {
    transfer.memo_text().escape_debug().to_string()
}
