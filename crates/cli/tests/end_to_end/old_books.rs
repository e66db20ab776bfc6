//! A wallet's book stands for the debits that an earlier release has stored.

use serde_json::Value;
use tidewater_protocol::BookEntry;

use crate::harness::{ALICE, Folder, curl, eventually};

/// Alice's opening entry counts her oldest debits, and its cursor leads to all of them.
pub fn assert_opens_with_earlier_debits(folder: &Folder) {
    let validator = &folder.genesis().validators[0].client_url;
    let read = |call: &str| {
        let url = format!("{validator}/v1/wallets/{}/{call}", folder.wallet(ALICE).id());
        let mut answer = (0, Value::Null);
        eventually(&format!("{url} answers"), || {
            answer = curl(&url, &[], None);
            answer.0 != 503
        });
        answer.1
    };
    let mut page = Value::Null;
    eventually("a page comes while its height is recent", || {
        page = read(&format!("book/entries?end=1&height={}", read("book")["height"]));
        page["reason"] != "height_too_old"
    });
    let opening: BookEntry = serde_json::from_value(page["entries"].take()).unwrap();
    let (currency, count) = opening.earlier_debits().unwrap();
    let debits = |mut cursor: Value| {
        let mut positions = Vec::new();
        while positions.is_empty() || !cursor.is_null() {
            let from = cursor.as_u64().map_or(String::new(), |it| format!("&cursor={it}"));
            let mut page = read(&format!("{currency}/statement?debits=true{from}"));
            let records = page["records"].as_array().unwrap();
            positions.extend(records.iter().map(|it| it["position"].clone()));
            cursor = page["next"].take();
        }
        positions
    };
    let earlier = debits(opening.position().0.into());
    assert!(count >= 2 && earlier.len() as u64 == count && debits(Value::Null).ends_with(&earlier));
}
