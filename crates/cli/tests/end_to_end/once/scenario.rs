//! The contents of `sdk/once.json`.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

#[derive(Deserialize)]
pub struct Scenario {
    pub name: String,
    pub needs: Vec<String>,
    pub wallets: BTreeMap<String, u64>,
    pub steps: Vec<Step>,
    pub balances: BTreeMap<String, u64>,
}

impl Scenario {
    pub fn all() -> &'static [Self] {
        #[derive(Deserialize)]
        struct File {
            scenarios: Vec<Scenario>,
        }
        static FILE: LazyLock<File> = LazyLock::new(|| {
            serde_json::from_str(include_str!("../../../../../sdk/once.json")).unwrap()
        });
        &FILE.scenarios
    }
}

#[derive(Clone, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Step {
    #[serde(rename = "do")]
    pub verb: String,
    #[serde(default = "main")]
    pub outbox: String,
    pub key: String,
    pub from: String,
    pub to: String,
    pub amount: u64,
    pub legs: Vec<NamedLeg>,
    pub payers: Vec<String>,
    pub memo: String,
    pub with: Vec<String>,
    pub cut_off_ms: Option<i64>,
    pub resolver: String,
    pub life_s: u64,
    pub hold: String,
    pub by: String,
    pub times: Option<u64>,
    pub order: String,
    pub steps: Vec<Step>,
    pub one_of: Vec<Vec<String>>,
    pub wallet: String,
    pub keys: Vec<String>,
    pub threshold: u8,
    pub how: String,
    pub expect: Option<Expected>,
    pub expect_of_gateway: Option<String>,
    pub reason: Option<String>,
    #[serde(rename = "as")]
    pub name: Option<String>,
    pub same: Option<String>,
    pub shown: Option<String>,
}

fn main() -> String {
    "main".into()
}

impl Step {
    /// The wallet that gives the order, if it has no `legs`.
    pub fn giver(&self) -> &str {
        if self.by.is_empty() { &self.from } else { &self.by }
    }

    /// The names of its keys that sign.
    pub fn key_names(&self) -> Vec<&str> {
        if self.with.is_empty() {
            vec![self.giver()]
        } else {
            self.with.iter().map(String::as_str).collect()
        }
    }

    /// Its fields that are not empty.
    pub fn text(&self) -> String {
        let mut fields = serde_json::to_value(self).unwrap();
        let is_empty = |it: &str| ["null", "0", "\"\"", "[]"].contains(&it);
        fields.as_object_mut().unwrap().retain(|_, it| !is_empty(&it.to_string()));
        fields.to_string()
    }
}

#[derive(Clone, Deserialize, Serialize)]
pub struct NamedLeg {
    pub from: String,
    pub to: String,
    pub amount: u64,
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(untagged)]
pub enum Expected {
    One(String),
    Any(Vec<String>),
}

impl Expected {
    pub fn allows(&self, word: &str) -> bool {
        match self {
            Self::One(only) => only == word,
            Self::Any(all) => all.iter().any(|it| it == word),
        }
    }
}
