//! The connector changes no table, and no SQLite file, that another program has made.

use std::process::Command;

use crate::connector::Connector;
use crate::feed::refusal;
use crate::harness::Folder;
use crate::postgres::Postgres;

fn banks_table(name: &str) -> String {
    format!(
        "CREATE TABLE {name} (id BIGINT PRIMARY KEY, customer TEXT); \
        INSERT INTO {name} VALUES (1, 'Ada'), (2, 'Bo');"
    )
}

#[test]
fn a_first_start_refuses_a_postgresql_table_with_one_of_its_names() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    let options = format!("--database {}", postgres.url);
    let count = "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'";
    // Later steps empty the first two, alter the third, and drop the fourth.
    for name in ["webhooks", "bookmarks", "orders", "doubts", "feed"] {
        postgres.ask(&banks_table(name));
        let errors = refusal(&folder, &options, &[]);
        assert!(errors.contains(&format!("not the connector's: {name};")), "{errors}");
        assert_eq!(postgres.ask(&format!("SELECT * FROM {name}")), "1|Ada\n2|Bo\n");
        assert_eq!(postgres.ask(count), "1\n");
        postgres.ask(&format!("DROP TABLE {name}"));
    }

    // The same columns prove nothing without the feed.
    postgres.ask("CREATE TABLE spelled (id TEXT); INSERT INTO spelled VALUES ('ours')");
    assert!(refusal(&folder, &options, &[]).contains("not the connector's: spelled;"));

    // The advice works, and a table with another name may stand beside the connector's.
    postgres.ask(&format!("CREATE SCHEMA tidewater; {}", banks_table("tidewater.customers")));
    let connector = Connector::start(&folder, &format!("{options}?options[search_path]=tidewater"));
    assert_eq!(connector.call("status", None).0, 200);
    assert_eq!(postgres.ask("SELECT * FROM spelled"), "ours\n");
    assert_eq!(postgres.ask("SELECT count(*) FROM tidewater.customers"), "2\n");
}

#[test]
fn an_upgrade_refuses_a_table_that_only_a_later_step_would_take() {
    let (folder, postgres) = (Folder::new(), Postgres::start());
    let _localnet = folder.localnet(1);
    // The tables of b1e7e849, which had none named `webhooks`.
    postgres.ask(include_str!("../../../connector/src/schema/1.sql"));
    postgres.ask(&banks_table("webhooks"));
    let errors = refusal(&folder, &format!("--database {}", postgres.url), &[]);
    assert!(errors.contains("not the connector's: webhooks;"), "{errors}");
    assert_eq!(postgres.ask("SELECT count(*) FROM webhooks"), "2\n");
}

#[test]
fn another_programs_sqlite_file_keeps_every_byte() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    for name in ["Webhooks", "customers"] {
        let run = "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])";
        let script = banks_table(name) + "PRAGMA user_version = 7";
        let mut command = Command::new("python3");
        command.args(["-c", run]).arg(folder.path(name)).arg(script);
        assert!(command.status().unwrap().success());
        let before = std::fs::read(folder.path(name)).unwrap();
        let errors = refusal(&folder, &format!("--database sqlite:{name}"), &[]);
        assert!(errors.contains("not the connector's"), "{errors}");
        assert!(std::fs::read(folder.path(name)).unwrap() == before);
    }
}
