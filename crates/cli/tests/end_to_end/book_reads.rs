//! Reading a wallet's book from one validator's process, over HTTP.

use serde_json::Value;
use tidewater_protocol::{BookEntry, BookStatus, Head, NetworkId, WalletId};

use crate::harness::{ALICE, Folder, curl, eventually};

/// Asks again while the validator is behind.
fn read(validator: &str, wallet: WalletId, call: &str) -> Value {
    let (url, mut answer) = (format!("{validator}/v1/wallets/{wallet}/{call}"), (0, Value::Null));
    eventually(&format!("{url} answers"), || {
        answer = curl(&url, &[], None);
        answer.0 != 503
    });
    answer.1
}

/// Holds each page against the head. `None` if the head has grown old before its first page came.
pub fn whole_book(validator: &str, network: NetworkId, wallet: WalletId) -> Option<Vec<BookEntry>> {
    let status: BookStatus = serde_json::from_value(read(validator, wallet, "book")).unwrap();
    let (mut head, mut end, mut book) = (status.head, status.count, Vec::new());
    let mut origin = format!("height={}", status.height);
    while end > 0 {
        let mut page = read(validator, wallet, &format!("book/entries?end={end}&{origin}"));
        if page["reason"] == "height_too_old" {
            return None;
        }
        let bytes = hex::decode(page["entries"].as_str().unwrap()).unwrap();
        let entries = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(BookEntry));
        let before: Head = serde_json::from_value(page["head_before"].take()).unwrap();
        assert_eq!(before.after(&entries), head);
        (head, end) = (before, end - entries.len() as u64);
        origin = format!("position={}", entries[0].position());
        book.splice(0..0, entries);
    }
    assert_eq!(head, Head::first(network, wallet));
    Some(book)
}

/// Alice's opening entry counts the debits that an earlier release has stored, and leads to all of them.
pub fn assert_opens_with_earlier_debits(folder: &Folder) {
    let (genesis, wallet, mut book) = (folder.genesis(), folder.wallet(ALICE).id(), None);
    let validator = &genesis.validators[0].client_url;
    eventually("her book is read", || {
        book = whole_book(validator, genesis.network(), wallet);
        book.is_some()
    });
    let opening = book.unwrap()[0];
    let (currency, count) = opening.earlier_debits().unwrap();
    let debits = |mut cursor: Value| {
        let mut positions = Vec::new();
        while positions.is_empty() || !cursor.is_null() {
            let from = cursor.as_u64().map_or(String::new(), |it| format!("&cursor={it}"));
            let mut page =
                read(validator, wallet, &format!("{currency}/statement?debits=true{from}"));
            let records = page["records"].as_array().unwrap();
            positions.extend(records.iter().map(|it| it["position"].clone()));
            cursor = page["next"].take();
        }
        positions
    };
    let earlier = debits(opening.position().0.into());
    assert!(count >= 2 && earlier.len() as u64 == count && debits(Value::Null).ends_with(&earlier));
}
