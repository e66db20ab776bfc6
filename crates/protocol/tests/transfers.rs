//! Transfers and batches, with the Ed25519 library held against an independent one.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ed25519_consensus::{SigningKey, VerificationKey};
use proptest::prelude::*;
use tidewater_protocol::{
    Action, Batch, Claim, Committee, Currency, GenesisError, Leg, Member, Order, Parameters,
    Setting, Signature, Transfer, TransferError, TransferOrder, Verifier, WalletId, WalletKey,
    codec,
};
use tidewater_testkit::{START, TestNetwork};

/// Every encoding of a point of small order, without its sign bit.
const SMALL_ORDER: [&str; 7] = [
    "0000000000000000000000000000000000000000000000000000000000000000",
    "0100000000000000000000000000000000000000000000000000000000000000",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

fn small_order_points() -> impl Iterator<Item = WalletId> + Clone {
    SMALL_ORDER.into_iter().flat_map(|text| {
        let positive = WalletId::try_from(&hex::decode(text).unwrap()[..]).unwrap();
        let mut negative = positive;
        negative.0[31] |= 0x80;
        [positive, negative]
    })
}

/// Judges a transfer alone and in company, checks that both verdicts are the
/// reference library's, and returns it.
fn agreed_verdict(network: &TestNetwork, transfer: Transfer) -> bool {
    let reference = VerificationKey::try_from(transfer.sender().0)
        .and_then(|key| key.verify(&transfer.signature().into(), transfer.signed_bytes()))
        .is_ok();
    let verifier = network.committee.verifier();
    let company: Vec<_> = (1..20).map(|n| network.transfer(n, 0, n)).chain([transfer]).collect();
    // Each size goes to another verifier.
    for size in [1, 3, 8, 20] {
        assert_eq!(verifier.verify_transfers(&company[20 - size..]), reference);
    }
    reference
}

#[test]
fn any_standard_signer_makes_the_same_transfer() {
    let network = TestNetwork::with_real_keys(1);
    let (ours, standard) = (WalletKey::from_seed(&[5; 32]), SigningKey::from([5; 32]));
    let order = network.order(1, 250);
    let bytes = order.signed_bytes(WalletId(standard.verification_key().to_bytes())).unwrap();
    let signature = standard.sign(&bytes).to_bytes();
    assert_eq!(Transfer::assemble(bytes, &signature), ours.sign(&order));
}

#[test]
fn both_libraries_accept_small_order_signatures_so_such_wallets_are_refused() {
    let network = TestNetwork::with_real_keys(1);
    for sender in small_order_points() {
        for commitment in small_order_points() {
            let bytes = network.order(1, 1).signed_bytes(sender).unwrap();
            let transfer = Transfer::assemble(bytes, &[commitment.0, [0; 32]].concat()).unwrap();
            assert_eq!(transfer.check_fields(&network.committee), Err(TransferError::WeakKey));
            assert!(agreed_verdict(&network, transfer));
        }
    }
}

#[test]
fn a_signature_cannot_be_respelled_by_adding_the_group_order() {
    let network = TestNetwork::with_real_keys(1);
    let order = hex::decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
    let transfer = network.transfer(0, 1, 5);
    let (mut signature, mut carry) = (transfer.signature(), false);
    for (byte, addend) in signature[32..].iter_mut().zip(order.unwrap()) {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    let respelled = Transfer::assemble(transfer.signed_bytes().to_vec(), &signature).unwrap();
    assert_eq!(respelled.id(), transfer.id());
    assert!(!agreed_verdict(&network, respelled));
}

/// Each size goes to another verifier.
#[test]
fn a_forged_signature_is_found_at_every_place_among_any_number() {
    let network = TestNetwork::with_real_keys(1);
    let sound: Vec<_> = (1..=20).map(|amount| network.transfer(0, 1, amount)).collect();
    for (size, place) in
        [1, 3, 8, 20].into_iter().flat_map(|size| (0..size).map(move |it| (size, it)))
    {
        let mut transfers = sound[..size].to_vec();
        let bytes = network.transfer(0, 1, 99).signed_bytes().to_vec();
        transfers[place] = Transfer::assemble(bytes, &sound[place].signature()).unwrap();
        assert!(!network.committee.verifier().verify_transfers(&transfers), "{place} of {size}");
    }
}

#[test]
fn one_bad_transfer_harms_no_other() {
    let network = TestNetwork::with_real_keys(1);
    let good = network.transfer(0, 1, 5);
    let forged = Transfer::assemble(good.signed_bytes().to_vec(), &[1; 64]).unwrap();
    let foreign = TestNetwork::with_real_keys(2).transfer(0, 1, 5);
    let offered = vec![forged, good, network.transfer(0, 1, 0), foreign];
    let errors: Vec<_> =
        network.committee.verify_transfers(offered).into_iter().map(Result::err).collect();
    use TransferError::{BadSignature, WrongNetwork, ZeroAmount};
    assert_eq!(errors, [Some(BadSignature), None, Some(ZeroAmount), Some(WrongNetwork)]);
}

/// Counts how often it is asked to check transfers.
struct Counting(TestNetwork, Arc<AtomicUsize>);

impl Verifier for Counting {
    fn for_members(&self, _: &[Member]) -> Result<Box<dyn Verifier>, GenesisError> {
        unreachable!()
    }
    fn aggregate(&self, _: &[Signature]) -> Option<Signature> {
        unreachable!()
    }
    fn verify(&self, _: &[Claim]) -> bool {
        unreachable!()
    }
    fn verify_transfers(&self, transfers: &[Transfer]) -> bool {
        self.1.fetch_add(1, Relaxed);
        self.0.committee.verifier().verify_transfers(transfers)
    }
}

/// Admission keeps clients apart only after a "bad signature", so nothing else may slow a check.
#[test]
fn a_forgery_that_has_another_fault_does_not_have_the_others_checked_one_by_one() {
    let (network, checks) = (TestNetwork::with_real_keys(1), Arc::<AtomicUsize>::default());
    let counting = Counting(TestNetwork::with_real_keys(1), checks.clone());
    let committee = Committee::new(&network.genesis, Box::new(counting));
    let zero = network.transfer(0, 1, 0).with_signature(network.wallet(0), &[1; 64]).unwrap();
    let legs = vec![network.leg(0, 1, Currency::USD, 1)];
    let unsigned = network.draft(&[(0, 0)], Action::Pay { legs }).unsigned().unwrap();
    for (forgery, fault) in
        [(zero, TransferError::ZeroAmount), (unsigned, TransferError::MissingSignature)]
    {
        let sound = (1..=20).map(|amount| network.transfer(2, 3, amount));
        let verdicts = committee.verify_transfers(sound.chain([forgery]).collect());
        assert!(verdicts.into_iter().filter_map(Result::err).eq([fault]));
        assert_eq!(checks.swap(0, Relaxed), 1, "with {fault:?}");
    }
}

#[test]
fn a_batch_with_another_payload_does_not_decode() {
    let network = TestNetwork::new(4);
    let transfers = [network.transfer(0, 1, 5), network.transfer(1, 2, 6)];
    let mut bytes = codec::encode(&network.batch(2, START, &transfers));
    assert!(codec::decode::<Batch>(&bytes).unwrap().transfers().eq(transfers));
    *bytes.last_mut().unwrap() ^= 1;
    assert!(codec::decode::<Batch>(&bytes).is_err());
}

#[test]
fn no_wallet_or_key_of_an_order_may_be_one_that_anyone_can_sign_for() {
    let network = TestNetwork::new(1);
    let (wallet, currency, sequence) = (network.wallet(0), Currency::USD, 0);
    let pay = |to| Action::Pay { legs: vec![Leg { to, ..network.leg(0, 1, currency, 1) }] };
    for weak in small_order_points() {
        let mut weak_signer = network.draft(&[(0, 0)], pay(wallet));
        weak_signer.signers[0].key = weak;
        let setting = Setting::RecoveryKey(weak);
        let freeze = Action::Freeze { wallet: weak, currency, sequence, frozen: true };
        for order in [
            weak_signer,
            network.draft(&[(0, 0)], pay(weak)),
            network.draft(&[(0, 0)], Action::Change { wallet, currency, sequence, setting }),
            network.draft(&[(TestNetwork::ISSUER, TestNetwork::ISSUER)], freeze),
        ] {
            let verdict = order.unsigned().unwrap().check_fields(&network.committee);
            assert_eq!(verdict, Err(TransferError::WeakKey), "{order:?}");
        }
    }
}

#[test]
fn the_largest_transfers_parse_and_none_that_is_larger_or_cut_short() {
    let network = TestNetwork::new(1);
    let legs = (0..8).map(|it| network.leg(it, 8 + it, Currency::USD, 1)).collect();
    let signers: Vec<_> = (0..17).map(|wallet| (wallet, wallet)).collect();
    let (memo, action) = (vec![7; Transfer::MAX_MEMO_BYTES], Action::Pay { legs });
    let order = Order { memo: memo.clone(), ..network.draft(&signers[..16], action.clone()) };
    let order = network.cosign(&signers[..16], &order);
    assert_eq!(order.bytes().len(), Transfer::MAX_BYTES);
    let plain = network.sign(0, &TransferOrder { memo, ..network.order(1, 1) });
    for (transfer, memo_size_at) in [(order, 42), (plain, 117)] {
        assert_eq!(transfer.check_fields(&network.committee), Ok(()));
        let bytes = transfer.bytes();
        assert!((0..bytes.len()).all(|size| Transfer::parse(bytes.slice(..size)).is_err()));

        let mut longer = [&bytes[..], &[0]].concat();
        assert_eq!(Transfer::parse(longer.clone().into()), Err(TransferError::SurplusSignature));
        longer[memo_size_at] += 1;
        assert_eq!(Transfer::parse(longer.into()), Err(TransferError::MemoTooLong));
    }
    assert_eq!(network.draft(&signers, action).unsigned(), Err(TransferError::SurplusSignature));
}

#[test]
fn a_change_locks_its_reserve_in_a_currency_that_the_network_has() {
    let (network, currency) = (TestNetwork::new(1), "EUR".parse().unwrap());
    let (wallet, setting) = (network.wallet(0), Setting::Consent(true));
    let change =
        network.signed(&[(0, 0)], Action::Change { wallet, currency, sequence: 0, setting });
    assert_eq!(
        change.check_fields(&network.committee),
        Err(TransferError::UnknownCurrency(currency))
    );
}

#[test]
fn an_order_that_no_batch_could_hold_is_refused() {
    let parameters = Parameters { max_batch_bytes: 1_000, ..Parameters::for_committee_of(1) };
    let network = TestNetwork::with(1, 2, parameters);
    let action = Action::Pay { legs: vec![network.leg(0, 1, Currency::USD, 1)] };
    let room = 1_000 - network.signed(&[(0, 0)], action.clone()).bytes().len();
    for (memo, fits) in [(vec![0; room], true), (vec![0; room + 1], false)] {
        let order = Order { memo, ..network.draft(&[(0, 0)], action.clone()) };
        assert_eq!(
            network.cosign(&[(0, 0)], &order).check_fields(&network.committee).is_ok(),
            fits
        );
    }
}

#[test]
fn a_leg_touches_the_accounts_of_its_two_wallets_in_its_currency() {
    let network = TestNetwork::new(1);
    let (leg, [usd, mxn]) = (network.leg(0, 1, Currency::USD, 1), [Currency::USD, Currency::MXN]);
    let touches = |(wallet, currency)| leg.touches(network.wallet(wallet), currency);
    assert_eq!([(0, usd), (1, usd), (2, usd), (0, mxn)].map(touches), [true, true, false, false]);
}

proptest! {
    #[test]
    fn both_libraries_refuse_any_flipped_bit(bit in 0..Transfer::MIN_BYTES * 8) {
        let network = TestNetwork::with_real_keys(1);
        let mut bytes = network.transfer(0, 1, 5).bytes().to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(transfer) = Transfer::parse(bytes.into()) {
            prop_assert!(!agreed_verdict(&network, transfer));
        }
    }
}
