//! The vectors for books, on a network of version 7.

use serde_json::{Value, json};
use tidewater_protocol::TransferError::*;
use tidewater_protocol::*;

use crate::payments::*;
use crate::{NOON, genesis, statement, wallet};

const USD: Currency = Currency::USD;
const HEAD: Head = Head([0x4e; 20]);
const LONG: &str = "invoice 2027/42, año nuevo";
const POSITION: Position = Position(1001);

fn key(text: &str) -> Reference {
    Reference::from_text(text).unwrap()
}

fn claim(signer: u8, text: &str) -> BookClaim {
    BookClaim { signer, head: HEAD, key: key(text) }
}

fn claiming(committee: &Committee, seeds: &Seeds, action: Action, claims: &[BookClaim]) -> Order {
    Order { reference: key("INV-42"), claims: claims.into(), ..order(committee, seeds, action) }
}

fn dollar() -> Action {
    pay(&[leg(1, 2, USD, 100)])
}

fn terms() -> Box<HoldTerms> {
    let (legs, resolver) = (vec![leg(1, 2, USD, 2500)], wallet(2).id());
    HoldTerms { legs, resolver, expiry: NOON, lock: None }.into()
}

fn settle() -> Action {
    Action::Settle { terms: terms(), hold: TransferId([7; 32]), amounts: vec![2500], secret: None }
}

fn describe(committee: &Committee, name: &str, seeds: &Seeds, order: Order) -> Value {
    let cosign = |transfer, &(_, key): &(u8, u8)| wallet(key).cosign(&transfer).unwrap();
    let unsigned = order.shortest_unsigned().unwrap();
    let transfer = seeds.iter().fold(unsigned.clone(), cosign);
    assert!(committee.verify_transfers(vec![transfer.clone()])[0].is_ok(), "{name}");
    assert_eq!((transfer.action(), transfer.memo()), (Ok(order.action.clone()), &order.memo[..]));
    assert_eq!((transfer.reference(), transfer.text()), (order.reference, &order.text[..]));
    assert!(transfer.signers().eq(order.signers.iter().copied()));
    assert!(transfer.claims().map(|(_, claim)| claim).eq(order.claims.iter().copied()));
    let rejected = [Rejection::InsufficientFunds, Rejection::WrongKey, Rejection::StaleBook];
    let entries = |outcome| {
        let of = |seed| {
            let entries = transfer.book_entries(wallet(seed).id(), POSITION, outcome);
            json!({ "wallet": wallet(seed).id(), "entries": entries })
        };
        json!({ "outcome": outcome, "position": POSITION, "books": ([1, 2, 3].map(of)) })
    };
    let outcomes = [Outcome::Applied].into_iter().chain(rejected.map(Outcome::rejected));
    json!({
        "name": name,
        "seeds": seeds.iter().map(|&(_, key)| hex::encode([key; 32])).collect::<Vec<_>>(),
        "short": transfer.plain_leg().is_some(),
        "signers": order.signers,
        "action": order.action,
        "reference": order.reference,
        "deadline": order.deadline,
        "memo": hex::encode(&order.memo),
        "text": hex::encode(&order.text),
        "claims": order.claims,
        "unsigned": hex::encode(unsigned.bytes()),
        "bytes": hex::encode(transfer.bytes()),
        "id": transfer.id(),
        "weight": transfer.weight(),
        "shown": transfer.reference_text(),
        "entries": Vec::from_iter(outcomes.map(entries)),
    })
}

fn transfers(committee: &Committee) -> Vec<Value> {
    let changed = |name, seeds: &Seeds, action, claims: &[_], change: &dyn Fn(&mut Order)| {
        let mut order = claiming(committee, seeds, action, claims);
        change(&mut order);
        describe(committee, name, seeds, order)
    };
    let case =
        |name, seeds: &Seeds, action, claims: &[_]| changed(name, seeds, action, claims, &|_| ());
    let long = |it: &mut Order| (it.reference, it.text) = (key(LONG), LONG.into());
    let named = |it: &mut Order| it.deadline = NOON.claiming(1);
    let (own, one, both) = ([claim(0, "INV-42")], [(1, 1)], [(1, 1), (3, 3)]);
    vec![
        case("the short layout", &one, dollar(), &own),
        changed("the short layout with a text", &one, dollar(), &[claim(0, LONG)], &long),
        changed("a text that is not the reference's", &one, dollar(), &own, &|it| {
            it.text = b"INV-43\xff".into()
        }),
        case("a replaced key pays", &[(1, 4)], dollar(), &own),
        case("an exchange that only the customer claims", &both, exchange(), &own),
        case("a group wallet signs only to claim", &both, dollar(), &[own[0], claim(1, "INV-42")]),
        case("two aliases", &one, dollar(), &[own[0], claim(0, "a"), claim(0, "b")]),
        case("a hold", &one, Action::Hold { terms: terms() }, &own),
        case("a settlement", &[(2, 2)], settle(), &own),
        case("a change", &one, change(0, Setting::Consent(true)), &own),
        case("a note", &one, Action::Note, &own),
        changed("a text alone", &both, exchange(), &[], &long),
        changed("its deadline claims nothing", &both, exchange(), &[], &|it| {
            long(it);
            named(it);
        }),
        case("a plain transfer", &one, dollar(), &[]),
        changed("a claim of the old kind, for the first signer", &both, exchange(), &[], &named),
    ]
}

fn refused(committee: &Committee) -> Vec<Value> {
    let signed = |seeds: &Seeds, action, claims: &[_]| {
        sign(&claiming(committee, seeds, action, claims), seeds).bytes().to_vec()
    };
    let (own, one, both) = (claim(0, "INV-42"), [(1, 1)], [(1, 1), (3, 3)]);
    let good = signed(&one, dollar(), &[own]);
    let claim_at = good.len() - 64 - "INV-42".len() - 37;
    let with_claims = |claims: &[BookClaim]| {
        let listed = [&[claims.len() as u8], &codec::encode(claims)[4..]].concat();
        [&good[..claim_at - 1], &listed, &good[claim_at + 37..]].concat()
    };
    let nine = Vec::from_iter((0..9).map(|it| claim(0, &it.to_string())));
    let cases = [
        ("nine claims", with_claims(&nine), Malformed("an order has at most 8 claims")),
        (
            "a claim of nobody",
            with_claims(&[claim(1, "a")]),
            Malformed("a claim names a signer that is not listed"),
        ),
        (
            "no claim, no text",
            with_claims(&[]),
            Malformed("this format tag needs a claim or a text"),
        ),
        (
            "one key twice",
            signed(&one, dollar(), &[own, own]),
            Malformed("a wallet claims one key twice"),
        ),
        (
            "a note without a claim",
            signed(&both, Action::Note, &[]),
            Malformed("a note needs a claim"),
        ),
        ("a stranger signs a note", signed(&both, Action::Note, &[own]), SurplusSignature),
        ("a stranger signs and claims nothing", signed(&both, dollar(), &[own]), SurplusSignature),
        (
            "a group wallet signs before the resolver",
            signed(&[(3, 3), (2, 2)], settle(), &[own]),
            Malformed("the resolver signs first"),
        ),
    ];
    cases.map(|case| describe_refusal(committee, case)).into()
}

fn book(committee: &Committee) -> (Value, BookStatus) {
    let (wallet, mut entries) = (wallet(1).id(), Vec::new());
    let first = Head::first(committee.network(), wallet);
    let mut head = first;
    for entry in [
        BookEntry::opening(USD, 41, Position(900)),
        BookEntry::opening(Currency::MXN, 1, Position(17)),
        BookEntry::new(key("INV-42"), POSITION, true),
        BookEntry::new(key(LONG), Position((1 << 48) - 1), false),
    ] {
        head = head.next(&entry);
        let earlier = entry.earlier_debits().map(|it| json!({ "currency": it.0, "count": it.1 }));
        entries.push(json!({
            "bytes": entry,
            "key": entry.key(),
            "earlier_debits": earlier,
            "position": entry.position(),
            "paid": entry.is_paid(),
            "head": head,
        }));
    }
    let status = BookStatus { wallet, head, count: 4, height: Height(77), timestamp: NOON };
    (json!({ "wallet": wallet, "first_head": first, "entries": entries }), status)
}

pub fn vectors() -> Value {
    let genesis = Genesis { version: 7, ..genesis() };
    let committee = genesis.committee().unwrap();
    let (book, status) = book(&committee);
    let (longest, too_long) = ("x".repeat(255), "x".repeat(256));
    let texts = ["INV-42", "año", LONG, "8A562C67ca1648bab07465581be6f011", &longest, &too_long];
    let carried =
        |text| json!({ "text": text, "carried": hex::encode(Reference::text_to_carry(text)) });
    let stale = Outcome::rejected(Rejection::StaleBook);
    json!({
        "genesis": genesis,
        "network": genesis.network(),
        "transfers": transfers(&committee),
        "refused": refused(&committee),
        "book": book,
        "status": statement(&committee, status),
        "texts": texts.map(carried),
        "outcomes": [{ "outcome": stale, "code": stale.code() }],
    })
}

#[test]
fn version_6_takes_neither_new_tag() {
    let committee = Genesis { version: 6, ..genesis() }.committee().unwrap();
    let order = claiming(&committee, &[(1, 1)], dollar(), &[claim(0, "INV-42")]);
    for unsigned in [order.unsigned(), order.shortest_unsigned()] {
        let refusal = wallet(1).cosign(&unsigned.unwrap()).unwrap().check_fields(&committee);
        assert_eq!(refusal, Err(Malformed("claims and texts need protocol version 7")));
    }
}
