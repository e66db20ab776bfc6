//! The connector, with a PostgreSQL that fails over, is down, is full, or stands behind a pooler.

use std::fs::File;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::thread;

use crate::connector::Connector;
use crate::feed::{pay, refusal, watching};
use crate::harness::{BOB, Folder, eventually, free_ports, signal};
use crate::postgres::Postgres;

/// A cluster's address. Each new connection goes to the port that is set then.
fn endpoint(first: u16) -> (String, Arc<AtomicU16>) {
    let (listener, port) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicU16::new(first)));
    let (url, target) =
        (format!("postgres://bank@{}/postgres", listener.local_addr().unwrap()), port.clone());
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(("127.0.0.1", target.load(Relaxed))) else { continue };
            for (mut from, mut to) in
                [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)]
            {
                to.set_nodelay(true).unwrap();
                thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            }
        }
    });
    (url, port)
}

fn logging(folder: &Folder, options: &str) -> Connector {
    let log = File::create(folder.path("log")).unwrap();
    let options = format!("{} {options}", watching(folder, &[BOB]));
    Connector::spawn(folder, &options, |command| _ = command.stderr(log))
}

fn assert_files(folder: &Folder, connector: &Connector, amount: &str) {
    pay(folder, BOB, amount);
    eventually("it is filed", || {
        let page = connector.call("movements", None).1;
        page["movements"].as_array().is_some_and(|all| all.iter().any(|it| it["amount"] == amount))
    });
}

#[test]
fn the_feed_goes_on_after_its_address_has_led_to_a_standby() {
    let (folder, old) = (Folder::new(), Postgres::start());
    let (_localnet, new) = (folder.localnet(1), old.standby());
    let (url, target) = endpoint(old.port);
    let connector = logging(&folder, &format!("--database {url}?target_session_attrs=read-write"));
    assert_files(&folder, &connector, "1.00");

    // The new primary has a standby of its own, and the address leads to that first.
    drop(old);
    assert_eq!(new.ask("SELECT pg_promote()"), "t\n");
    let standby = new.standby();
    target.store(standby.port, Relaxed);
    pay(&folder, BOB, "2");
    eventually("it has met the standby", || {
        thread::scope(|scope| (0..10).for_each(|_| _ = scope.spawn(|| connector.status())));
        folder.read("log").contains("read-only")
    });
    target.store(new.port, Relaxed);
    assert_files(&folder, &connector, "3.00");
    connector.wait_for_status(200);
    eventually("it has left the standby", || standby.backends().is_empty());

    let errors = refusal(&folder, &format!("--database {url}?target_session_attrs=standby"), &[]);
    assert!(errors.contains("target_session_attrs"), "{errors}");
}

#[test]
fn a_start_waits_for_a_database_that_is_down_or_read_only() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let (_localnet, standby) = (folder.localnet(1), postgres.standby());
    let mut stopped =
        logging(&folder, &format!("--database postgres://bank@127.0.0.1:{}", free_ports()));
    eventually("it waits", || folder.read("log").contains("waiting for the database"));
    signal("TERM", stopped.process.0.id().into());
    assert!(stopped.process.0.wait().unwrap().success());

    let (url, target) = endpoint(free_ports());
    let connector = logging(&folder, &format!("--database {url}"));
    eventually("it waits", || folder.read("log").contains("waiting for the database"));
    target.store(standby.port, Relaxed);
    eventually("it waits on", || folder.read("log").contains("read-only"));
    target.store(postgres.port, Relaxed);
    assert_files(&folder, &connector, "1.00");

    let errors = refusal(&folder, &format!("--database {url}-misspelt"), &[]);
    assert!(errors.contains("does not exist"), "{errors}");
}

#[test]
fn calls_share_the_connections_that_the_server_grants() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    postgres.ask("CREATE ROLE few LOGIN CONNECTION LIMIT 2; GRANT ALL ON SCHEMA public TO few");
    let few = format!("--database {}", postgres.url.replace("bank", "few"));
    for (options, most, amount) in
        [(few.clone(), 2, "1.00"), (few + " --database-connections 1", 1, "2.00")]
    {
        let connector = logging(&folder, &options);
        assert_files(&folder, &connector, amount);
        thread::scope(|scope| {
            for _ in 0..16 {
                scope.spawn(|| {
                    (0..20).for_each(|_| assert_eq!(connector.call("movements", None).0, 200))
                });
            }
        });
        eventually("it keeps no more", || postgres.backends().len() <= most);
    }
}

#[test]
fn a_pooler_with_few_sessions_keeps_room_for_its_other_clients() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let (_pooler, url) =
        postgres.pooler("pool_mode = session\ndefault_pool_size = 2\nmax_client_conn = 20");
    let connector = logging(&folder, &format!("--database {url}"));
    assert_files(&folder, &connector, "1.00");
    thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| {
                (0..20).for_each(|_| assert_eq!(connector.call("movements", None).0, 200))
            });
        }
    });
    let other = Command::new("psql")
        .args(["-Atc", "SELECT 1", &url.replace("/postgres", "/template1")])
        .output();
    assert_eq!(other.unwrap().stdout, b"1\n");
}

#[test]
fn a_pooler_that_is_reloaded_in_transaction_mode_causes_no_panic() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let (pooler, url) = postgres.pooler("pool_mode = session\nserver_round_robin = 1");
    let connector = logging(&folder, &format!("--database {url}"));
    assert_files(&folder, &connector, "1.00");
    let call =
        || thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(|| connector.status())));
    call();
    postgres.reload(&pooler, "= session", "= transaction");
    for _ in 0..200 {
        call();
        assert!(!folder.read("log").contains("panicked"), "it has panicked");
        let (status, page) = connector.call("movements", None);
        assert!(status == 503 || page["movements"][0]["amount"] == "1.00", "{page}");
    }
    postgres.reload(&pooler, "= transaction", "= session");
    assert_files(&folder, &connector, "2.00");
}

#[test]
fn a_start_waits_while_a_pooler_cannot_reach_its_server() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let (_pooler, url) = postgres.pooler("pool_mode = session\nclient_login_timeout = 1");
    drop(postgres);
    let mut connector = logging(&folder, &format!("--database {url}"));
    eventually("it has tried twice", || {
        folder.read("log").matches("waiting for the database").count() > 1
    });
    assert!(connector.process.0.try_wait().unwrap().is_none());
}

#[test]
fn a_pooler_works_in_session_mode_and_is_refused_in_the_others() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    for settings in [
        "pool_mode = transaction",
        "pool_mode = transaction\nserver_round_robin = 1\nmin_pool_size = 2",
        "pool_mode = statement",
    ] {
        let (_pooler, url) = postgres.pooler(settings);
        let errors = refusal(&folder, &format!("--database {url}?statement-cache-capacity=0"), &[]);
        assert!(errors.contains("a pool in session mode"), "{settings}: {errors}");
        let others = Command::new("psql").args(["-Atc", "SHOW enable_seqscan", &url]).output();
        assert_eq!(others.unwrap().stdout, b"on\n");
    }
    let (_pooler, url) = postgres.pooler("pool_mode = session");
    assert_files(&folder, &logging(&folder, &format!("--database {url}")), "1.00");
}

#[test]
fn a_certificate_of_version_1_is_named_as_the_cause() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let both = include_str!("version-1.pem");
    postgres.serve_tls(both, both);
    let errors = refusal(&folder, &format!("--database {}", postgres.url), &[]);
    assert!(errors.contains("UnsupportedCertVersion") && errors.contains("version 3"), "{errors}");
}
