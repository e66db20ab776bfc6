//! What new users have tripped over. Each mistake gets a message that says what to do.

use crate::harness::{ALICE, BOB, Folder};

#[test]
fn amounts_and_references_are_typed_and_shown_as_people_write_them() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let sent =
        folder.run(&format!("send --from {ALICE} --to {BOB} --amount 10.50 --reference INV-42"));
    assert!(sent.output.contains("10.50 USD from tw1") && sent.output.contains("INV-42"));
    assert!(folder.run(&format!("balance {BOB}")).output.starts_with("1000035.50 USD"));
    let log = folder.run("log").output;
    assert!(log.contains(&format!("25.00 USD from {}", folder.wallet(ALICE).id())), "{log}");
}

#[test]
fn mistakes_are_explained_without_a_network_and_before_anything_is_signed() {
    let folder = Folder::new();
    drop(folder.localnet(4));
    let bob = folder.wallet(BOB).id().to_string();
    let mistyped = format!("{}{}", &bob[..60], if bob.ends_with('q') { 'p' } else { 'q' });
    let mistakes = [
        (format!("--to {mistyped} --amount 1"), "mistyped"),
        (format!("--to {} --amount 1", &bob[..12]), "61 characters"),
        (format!("--to {bob} --amount 10,50"), "such as 25 or 25.00"),
        (format!("--to {bob} --amount 0.001"), "2 digits after the point"),
        (format!("--to {bob} --amount 0"), "the amount is zero"),
        (
            format!("--to {bob} --amount 1 --currency EUR"),
            "EUR is none of MXN, USD: cannot tell yet",
        ),
        (format!("--to {bob} --amount 1 --valid-for 10m"), "--valid-for can be at most 1m"),
    ];
    for (options, message) in mistakes {
        let currency = if options.contains("--currency") { "" } else { "--currency USD" };
        folder.run(&format!("send --from {ALICE} {options} {currency}")).assert_fails_with(message);
    }
    for read in ["balance", "statement", "follow", "wallet settings"] {
        folder.run(&format!("{read} {bob} --currency EUR")).assert_fails_with("EUR is none of");
        let unreachable = folder.run(&format!("{read} {bob}"));
        unreachable.assert_fails_with("too few validators answer; `tidewater status`");
        assert!(!unreachable.errors.contains("transport"), "{}", unreachable.errors);
    }
}
