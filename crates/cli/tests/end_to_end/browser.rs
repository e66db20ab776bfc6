//! A headless Chromium, driven through ChromeDriver.

use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::harness::{Process, eventually, free_ports};

const ENTER: char = '\u{e007}';

pub struct Browser {
    client: Client,
    runtime: Runtime,
    _driver: Process,
    _profile: TempDir,
}

impl Browser {
    pub fn start() -> Self {
        let (port, profile) = (free_ports(), tempfile::tempdir().unwrap());
        let mut driver = Command::new("chromedriver");
        driver.arg(format!("--port={port}")).env("TMPDIR", profile.path()).stdout(Stdio::null());
        let driver = Process(driver.spawn().expect("this test needs chromedriver and chromium"));
        eventually("it listens", || std::net::TcpStream::connect(("127.0.0.1", port)).is_ok());

        let mut arguments = vec![
            "--headless",
            "--window-size=1920,1200",
            "--disable-gpu",
            "--disable-background-networking",
            "--disable-component-update",
            "--no-proxy-server",
        ];
        let is_root = profile.path().metadata().unwrap().uid() == 0;
        arguments.extend(is_root.then_some("--no-sandbox"));
        let options = [("goog:chromeOptions".into(), json!({ "args": arguments }))];
        let mut builder = ClientBuilder::new(HttpConnector::new());
        builder.capabilities(options.into_iter().collect());
        let runtime = Runtime::new().unwrap();
        let client = runtime.block_on(builder.connect(&format!("http://127.0.0.1:{port}")));
        Self { client: client.unwrap(), runtime, _driver: driver, _profile: profile }
    }

    pub fn resize(&self, width: u32, height: u32) {
        self.runtime.block_on(self.client.set_window_size(width, height)).unwrap();
    }

    pub fn visit(&self, url: &str) {
        self.runtime.block_on(self.client.goto(url)).unwrap();
    }

    pub fn evaluate(&self, script: &str) -> Value {
        self.runtime.block_on(self.client.execute(script, vec![])).unwrap()
    }

    /// The text of each visible element that matches, read at one moment of a page that changes.
    pub fn texts(&self, selector: &str) -> Vec<String> {
        let script = format!(
            "return [...document.querySelectorAll({selector:?})]
                .filter((it) => it.checkVisibility()).map((it) => it.innerText)"
        );
        serde_json::from_value(self.evaluate(&script)).unwrap()
    }

    #[track_caller]
    pub fn expect(&self, selector: &str, text: &str) {
        let shows = || self.texts(selector).iter().any(|shown| shown.contains(text));
        eventually(&format!("{selector} shows {text:?}"), shows);
    }

    pub fn click(&self, selector: &str) {
        let click = async { self.client.find(Locator::Css(selector)).await?.click().await };
        self.runtime.block_on(click).unwrap();
    }

    pub fn enter(&self, selector: &str, text: &str) {
        let field = self.runtime.block_on(self.client.find(Locator::Css(selector))).unwrap();
        self.runtime.block_on(field.send_keys(&format!("{text}{ENTER}"))).unwrap();
    }
}

impl Drop for Browser {
    /// Killing the driver alone would leave Chromium running.
    fn drop(&mut self) {
        let _ = self.runtime.block_on(self.client.clone().close());
    }
}
