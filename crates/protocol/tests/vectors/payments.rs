//! The vectors for orders, addresses and amounts. Each is also held against what this code reads.

use serde_json::{Value, json};
use tidewater_protocol::Timestamp;
use tidewater_protocol::TransferError::*;
use tidewater_protocol::*;

use crate::{NOON, wallet};

const USD_ISSUER: u8 = 9;
/// The seed of a wallet's first key, and that of the key which signs for it.
pub type Seeds = [(u8, u8)];

pub fn leg(from: u8, to: u8, currency: Currency, amount: u64) -> Leg {
    Leg { from: wallet(from).id(), to: wallet(to).id(), currency, amount }
}

pub fn pay(legs: &[Leg]) -> Action {
    Action::Pay { legs: legs.into() }
}

/// Wallet 1 pays dollars, and wallet 2 gets pesos from the provider, wallet 3.
pub fn exchange() -> Action {
    pay(&[leg(1, 3, Currency::USD, 2500), leg(3, 2, Currency::MXN, 42_750)])
}

pub fn change(sequence: u64, setting: Setting) -> Action {
    Action::Change { wallet: wallet(1).id(), currency: Currency::USD, sequence, setting }
}

fn freeze() -> Action {
    Action::Freeze { wallet: wallet(1).id(), currency: Currency::USD, sequence: 2, frozen: true }
}

pub fn order(committee: &Committee, seeds: &Seeds, action: Action) -> Order {
    let signer = |&(owner, key)| Signatory { wallet: wallet(owner).id(), key: wallet(key).id() };
    let (network, signers) = (committee.network(), seeds.iter().map(signer).collect());
    let (reference, memo) = (Reference([0x20; 16]), "INV-42".into());
    Order {
        network,
        reference,
        deadline: NOON,
        signers,
        action,
        memo,
        claims: Vec::new(),
        text: Vec::new(),
    }
}

pub fn sign(order: &Order, seeds: &Seeds) -> Transfer {
    let cosign = |transfer, &(_, key): &(u8, u8)| wallet(key).cosign(&transfer).unwrap();
    seeds.iter().fold(order.unsigned().unwrap(), cosign)
}

pub fn describe_order(committee: &Committee, name: &str, seeds: &Seeds, action: Action) -> Value {
    let order = order(committee, seeds, action);
    let transfer = sign(&order, seeds);
    assert!(committee.verify_transfers(vec![transfer.clone()])[0].is_ok(), "{name}");
    assert_eq!((transfer.action(), transfer.memo()), (Ok(order.action.clone()), &order.memo[..]));
    assert_eq!((transfer.reference(), transfer.deadline()), (order.reference, order.deadline));
    assert!(transfer.signers().eq(order.signers.iter().copied()));
    json!({
        "name": name,
        "seeds": seeds.iter().map(|&(_, key)| hex::encode([key; 32])).collect::<Vec<_>>(),
        "signers": order.signers,
        "action": order.action,
        "reference": order.reference,
        "deadline": order.deadline,
        "memo": hex::encode(&order.memo),
        "unsigned": hex::encode(order.unsigned().unwrap().bytes()),
        "signed_by_first": hex::encode(sign(&order, &seeds[..1]).bytes()),
        "bytes": hex::encode(transfer.bytes()),
        "id": transfer.id(),
        "weight": transfer.weight(),
    })
}

pub fn orders(committee: &Committee) -> Vec<Value> {
    let describe = |name, seeds: &Seeds, action| describe_order(committee, name, seeds, action);
    vec![
        describe("dollars for pesos", &[(1, 1), (3, 3)], exchange()),
        describe(
            "a replaced key pays, and the payee consents",
            &[(2, 2), (1, 4)],
            pay(&[leg(1, 2, Currency::USD, 1)]),
        ),
        describe("eight legs", &[(1, 1)], pay(&[leg(1, 2, Currency::USD, u64::MAX); 8])),
        describe(
            "a recovery key is named",
            &[(1, 1), (1, 5)],
            change(0, Setting::RecoveryKey(wallet(5).id())),
        ),
        describe(
            "the recovery key replaces the signing key",
            &[(1, 5), (1, 4)],
            change(0, Setting::SigningKey(wallet(4).id())),
        ),
        describe("consent is demanded", &[(1, 4)], change(1, Setting::Consent(true))),
        describe("an account is frozen", &[(USD_ISSUER, USD_ISSUER)], freeze()),
    ]
}

/// Nine legs, which [`Order::unsigned`] would refuse to write.
fn nine_legs(committee: &Committee) -> Vec<u8> {
    let legs = [leg(1, 2, Currency::USD, 1); 9];
    let (Order { network, reference, signers, .. }, action) =
        (order(committee, &[(1, 1)], exchange()), codec::encode(&pay(&legs)));
    let front = ([17, b'O'], network, reference, NOON, 0u16, action.len() as u16, 1u8, signers[0]);
    let signed_bytes = [codec::encode(&front), action].concat();
    let signature = ed25519_consensus::SigningKey::from([1; 32]).sign(&signed_bytes);
    [&signed_bytes[..], &signature.to_bytes()].concat()
}

pub fn refused_orders(committee: &Committee) -> Vec<Value> {
    let signed =
        |seeds: &Seeds, action| sign(&order(committee, seeds, action), seeds).bytes().to_vec();
    let both = [(1, 1), (3, 3)];
    let good = signed(&both, exchange());
    let (body, signatures) = good.split_at(good.len() - 128);
    let one_leg = |leg| signed(&[(1, 1)], pay(&[leg]));
    let (dollar, euro) = (leg(1, 2, Currency::USD, 1), "EUR".parse().unwrap());
    let new_key = change(0, Setting::SigningKey(wallet(4).id()));
    let mut unknown_kind = good.clone();
    unknown_kind[47 + 128] = 0x7f;
    let cases = [
        ("a signature is cut off", good[..good.len() - 64].to_vec(), MissingSignature),
        ("a signature is all zero", [body, &signatures[..64], &[0; 64]].concat(), MissingSignature),
        ("a debited wallet is not listed", signed(&both[..1], exchange()), MissingSignature),
        ("the new key is not listed", signed(&[(1, 1)], new_key), MissingSignature),
        ("a freeze is not the issuer's", signed(&[(2, 2)], freeze()), MissingSignature),
        ("a signature too many", [&good[..], &signatures[..64]].concat(), SurplusSignature),
        ("a stranger is listed", signed(&[(1, 1), (3, 3), (7, 7)], exchange()), SurplusSignature),
        (
            "a wallet is listed twice",
            signed(&[(1, 1), (3, 3), (1, 4)], exchange()),
            SurplusSignature,
        ),
        (
            "consent has a second signer",
            signed(&[(1, 1), (1, 4)], change(0, Setting::Consent(true))),
            SurplusSignature,
        ),
        (
            "the signatures are swapped",
            [body, &signatures[64..], &signatures[..64]].concat(),
            BadSignature,
        ),
        ("nine legs", nine_legs(committee), TooManyLegs),
        ("no legs", signed(&both, pay(&[])), Malformed("a payment has no legs")),
        ("an unknown kind", unknown_kind, Malformed("unknown or malformed action")),
        ("a leg of nothing", one_leg(Leg { amount: 0, ..dollar }), ZeroAmount),
        ("a leg in euros", one_leg(Leg { currency: euro, ..dollar }), UnknownCurrency(euro)),
        ("a payee of small order", one_leg(Leg { to: WalletId([0; 32]), ..dollar }), WeakKey),
    ];
    cases.map(|case| describe_refusal(committee, case)).into()
}

pub fn describe_refusal(
    committee: &Committee,
    (flaw, bytes, error): (&str, Vec<u8>, TransferError),
) -> Value {
    let parsed = Transfer::parse(bytes.clone().into());
    let verdict = parsed.and_then(|it| committee.verify_transfers(vec![it]).remove(0));
    assert_eq!(verdict.err(), Some(error), "{flaw}");
    json!({ "flaw": flaw, "bytes": hex::encode(bytes), "reason": reason_name(error) })
}

/// `BadSignature` is `bad_signature` in the API.
fn reason_name(error: TransferError) -> String {
    let name = format!("{error:?}");
    let letters = name.chars().take_while(char::is_ascii_alphabetic);
    let spell =
        |letter: char| if letter.is_uppercase() { format!("_{letter}") } else { letter.into() };
    letters.map(spell).collect::<String>()[1..].to_lowercase()
}

pub fn signed_reads() -> (Balance, Settings) {
    let (currency, height, timestamp) = (Currency::USD, Height(77), Timestamp(NOON.0 - 20_000_000));
    let balance = Balance {
        wallet: wallet(2).id(),
        currency,
        amount: 2500,
        count: 7,
        height,
        timestamp,
        date: None,
    };
    let settings = Settings {
        wallet: wallet(1).id(),
        currency,
        signing_key: wallet(4).id(),
        recovery_key: Some(wallet(5).id()),
        consent: true,
        sequence: 2,
        recovery_sequence: 1,
        locked: 200,
        frozen: true,
        freeze_sequence: 3,
        held: 0,
        policy: None,
        spent_today: 0,
        height,
        timestamp,
    };
    (balance, settings)
}

pub fn outcomes() -> Vec<Value> {
    let rejections = (0..8)
        .chain([0; 24])
        .zip(Rejection::ALL)
        .map(|(leg, reason)| Outcome::Rejected { reason, leg });
    let describe = |outcome: Outcome| {
        assert_eq!(Outcome::from_code(outcome.code()), Some(outcome));
        assert_eq!(serde_json::from_value::<Outcome>(json!(outcome)).unwrap(), outcome);
        json!({ "outcome": outcome, "code": outcome.code() })
    };
    [Outcome::Applied].into_iter().chain(rejections).map(describe).collect()
}

pub fn addresses() -> Vec<Value> {
    let describe = |id: WalletId| {
        assert_eq!(
            [id.to_string(), id.to_string().to_uppercase()].map(|it| it.parse()),
            [Ok(id); 2]
        );
        json!({ "key": hex::encode(id.0), "address": id })
    };
    [wallet(1).id(), wallet(2).id(), WalletId([0xff; 32])].map(describe).into()
}

pub fn bad_addresses() -> Vec<Value> {
    use bech32::{Bech32, Bech32m, ByteIterExt, Fe32, Fe32IterExt, Hrp};

    let (id, [tw, other]) = (wallet(1).id(), ["tw", "tx"].map(Hrp::parse_unchecked));
    let good = id.to_string();
    let mut digits: Vec<Fe32> = id.0.into_iter().bytes_to_fes().collect();
    digits[51] += Fe32::P;
    let typo = if good.as_bytes()[20] == b'q' { "p" } else { "q" };
    let cases = [
        ("one character is wrong", [&good[..20], typo, &good[21..]].concat()),
        ("mixed case", good[..30].to_uppercase() + &good[30..]),
        ("another prefix", bech32::encode::<Bech32m>(other, &id.0).unwrap()),
        ("bech32, not bech32m", bech32::encode::<Bech32>(tw, &id.0).unwrap()),
        ("31 bytes", bech32::encode::<Bech32m>(tw, &id.0[1..]).unwrap()),
        (
            "padding bits are set",
            digits.into_iter().with_checksum::<Bech32m>(&tw).chars().collect(),
        ),
        ("hexadecimal", hex::encode(id.0)),
    ];
    let describe = |(flaw, address): (&str, String)| {
        assert!(address.parse::<WalletId>().is_err(), "{flaw}");
        json!({ "flaw": flaw, "address": address })
    };
    cases.map(describe).into()
}

/// What people type, and how it is shown. Text that is refused has neither `minor_units` nor `shown`.
pub fn amounts(rules: &CurrencyRules) -> Vec<Value> {
    let good = [
        (2, "25.00", 2500, "25.00"),
        (2, "25", 2500, "25.00"),
        (2, "10.5", 1050, "10.50"),
        (2, "0.01", 1, "0.01"),
        (0, "7", 7, "7"),
        (3, "1.005", 1005, "1.005"),
        (2, "184467440737095516.15", u64::MAX, "184467440737095516.15"),
    ];
    let good = good.map(|(exponent, text, amount, shown)| {
        let rules = CurrencyRules { exponent, ..*rules };
        assert_eq!((rules.parse_amount(text), &*rules.format_amount(amount)), (Ok(amount), shown));
        json!({ "exponent": exponent, "text": text, "minor_units": amount.to_string(), "shown": shown })
    });
    let bad =
        ["0.001", "184467440737095516.16", "-1", "+1", "1,00", "1e2", ".5", "5.", ""].map(|text| {
            assert!(rules.parse_amount(text).is_err(), "{text}");
            json!({ "exponent": rules.exponent, "text": text })
        });
    good.into_iter().chain(bad).collect()
}

pub fn references() -> Vec<Value> {
    let texts = [
        "INV-42",
        "exactly 16 bytes",
        "more than sixteen bytes",
        "año",
        "8A562C67-ca16-48ba-b074-65581be6f011",
        "8a562c67ca1648bab07465581be6f011",
        "8a56-2c67ca1648bab07465581be6f011",
    ];
    let vector = |text| {
        let reference = Reference::from_text(text).unwrap();
        json!({ "text": text, "reference": reference, "shown": reference.to_text() })
    };
    texts.map(vector).into()
}
