//! Who may look things up at the admin port, and take turns there (known-31).

use std::os::unix::fs::PermissionsExt;

use crate::harness::{Testnet, payer, request, response_on};

/// The statuses of a look-up, a receipt and a request for a turn, which a lone member never gets.
fn statuses(testnet: &Testnet, headers: &str) -> [u16; 3] {
    let look_up = format!("GET /console/look-up?text={}", payer().id());
    let receipt = format!("GET /console/receipt/{}", testnet.transfer().id());
    [&look_up, &receipt, "POST /safe-to-stop"]
        .map(|line| response_on(request(testnet.configs[0].admin.listen, line, headers, "")).0)
}

#[test]
fn only_the_operator_sees_wallets_and_takes_turns_and_probes_need_no_login() {
    let mut testnet = Testnet::write(1);
    testnet.configs[0].api.open_reads = Some(false);
    testnet.start_the_rest();
    assert_eq!(statuses(&testnet, ""), [401, 401, 503]);
    assert_eq!(statuses(&testnet, "Authorization: Basic YWRtaW46\r\n"), [401, 401, 503]);
    let turn = |headers| {
        response_on(request(testnet.configs[0].admin.listen, "POST /safe-to-stop", headers, "")).1
    };
    assert!(turn("").contains("admin.netrc"));
    for path in ["/health", "/ready", "/metrics", "/status", "/", "/console/overview"] {
        assert_eq!(testnet.admin(0, path).0, 200, "{path}");
    }

    let login = testnet.login(0);
    assert_eq!(statuses(&testnet, &login), [200, 200, 503]);
    assert!(turn(&login).contains("other members are whole"));
    let file = testnet.configs[0].data.join("admin.netrc");
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    for page in ["Origin: https://shop.example\r\n", "Sec-Fetch-Site: same-site\r\n"] {
        assert_eq!(statuses(&testnet, &(login.clone() + page)), [403; 3], "{page}");
    }

    testnet.nodes[0] = None;
    testnet.start_the_rest();
    assert_eq!(statuses(&testnet, &login)[0], 401, "the password outlasted a restart");
}

#[test]
fn a_test_network_needs_no_login_unless_a_site_has_pointed_its_name_at_it() {
    let testnet = Testnet::running(1);
    assert_eq!(statuses(&testnet, ""), [200, 200, 503]);
    let mut call = std::net::TcpStream::connect(testnet.configs[0].admin.listen).unwrap();
    let rebound =
        b"GET /console/look-up?text=0 HTTP/1.0\r\nHost: localhost.shop.example:7402\r\n\r\n";
    std::io::Write::write_all(&mut call, rebound).unwrap();
    assert_eq!(response_on(call).0, 401);
}
