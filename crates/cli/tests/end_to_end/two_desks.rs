//! Of two desks that settle one hold, only one hears that it did.

use tidewater_protocol::{Order, Outcome, Rejection, Signatory};

use crate::harness::{ALICE, BOB, Folder};

#[tokio::test]
async fn two_desks_whose_clocks_read_alike_do_not_share_a_receipt() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let terms = format!("--from {ALICE} --to {BOB} --amount 9 --resolver {BOB} --expires-in 1h");
    let placed = folder.run(&format!("--json hold {terms}")).json(0);
    let (client, key) = (folder.client(), folder.wallet(BOB));
    let hold = client.find_hold(placed["id"].as_str().unwrap().parse().unwrap()).await.unwrap();
    let desk = || client.settle(Signatory::first_key_of(key.id()), &hold, hold.terms.whole(), None);
    let first = desk().await;
    let second = Order { deadline: first.deadline, ..desk().await };
    for (order, outcome) in
        [(first, Outcome::Applied), (second, Outcome::rejected(Rejection::NoHold))]
    {
        let signed = key.cosign(&order.unsigned().unwrap()).unwrap();
        assert_eq!(client.submit(signed).await.unwrap().entry().outcome, outcome);
    }
}
