//! What people type or edit: ids, addresses, amounts, durations, passes, settings, and saved handovers.
//!
//! A value that is accepted is written in a way that reads back the same.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use tidewater_client::{FullId, SavedHandovers};
use tidewater_connector::{Directory, Payee};
use tidewater_node::NodeConfig;
use tidewater_protocol::{AddedParameter, Currency, Epochs, Pass, Scope, WalletId, WalletKey};
use tidewater_testkit::{START, wallet_key};

use super::proofs::{NETWORK, settled};

pub fn examples() -> Vec<Vec<u8>> {
    let (committee, key) = (&NETWORK.committee, WalletKey::from_seed(&[1; 32]));
    let mut epochs = Epochs::new(committee.clone());
    epochs.extend(NETWORK.hand_over(committee, 1, &[1], |_| {})).expect("it is sound");
    let texts = [
        FullId::from(&settled().0).to_string(),
        key.id().to_string(),
        format!("{}:007-84", key.id()),
        Pass::sign(committee.network(), Scope::Wallet(key.id()), START, &key).to_string(),
        super::connector::directory(committee.network(), [([127, 0, 0, 1], 7500).into(); 2]),
        "1250.50".into(),
        "18446744073709551615s 999999999ns".into(),
        "1y 2.5h 30ms".into(),
        "cut_weight".into(),
        "confirmed_date = 2027-01-31\nsigner = { address = 'a:1' }\n[archive]\nlocation = 's3://a/b'".into(),
        serde_json::to_string(&SavedHandovers::of(&epochs)).expect("plain data"),
    ];
    texts.map(Vec::from).into()
}

fn reads_back<T: FromStr + Display + PartialEq + Debug>(text: &str) -> bool {
    text.parse().map(|value: T| assert_eq!(value.to_string().parse().ok(), Some(value))).is_ok()
}

pub fn run(input: &[u8]) -> bool {
    let (text, rules) = (&*String::from_utf8_lossy(input), &NETWORK.committee.currencies()[0]);
    let amount = rules
        .parse_amount(text)
        .map(|it| assert_eq!(rules.parse_amount(&rules.format_amount(it)).ok(), Some(it)));
    let handovers = serde_json::from_str(text)
        .map(|it: SavedHandovers| it.add_to(&mut Epochs::new(NETWORK.committee.clone())));
    let directory = Directory::verify(text, NETWORK.committee.network(), wallet_key(2).id());
    // A changed one has lost its signature, so its entries are checked by themselves too.
    let mut firms = serde_json::from_str::<serde_json::Value>(text).unwrap_or_default();
    let firms =
        serde_json::from_value(firms.get_mut("firms").map(|it| it.take()).unwrap_or_default());
    amount.is_ok()
        | directory.is_ok()
        | firms.is_ok_and(|it| Directory::new(it, std::time::UNIX_EPOCH).is_ok())
        | handovers.is_ok()
        | reads_back::<FullId>(text)
        | reads_back::<WalletId>(text)
        | reads_back::<Currency>(text)
        | reads_back::<Pass>(text)
        | tidewater_protocol::parse_duration(text).is_ok()
        | text.parse::<Payee>().is_ok()
        | text.parse::<AddedParameter>().is_ok()
        | toml::from_str::<NodeConfig>(text).is_ok()
}
