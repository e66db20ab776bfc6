//! `node.toml`: all that an operator sets. What the committee must agree on is in genesis.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU8, NonZeroU32};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;
use tidewater_api::ApiConfig;
use tidewater_archive::ArchiveConfig;

use crate::Date;
use crate::files::{FileError, InFile, parse_file, write_file};

/// One validator's settings. Each has a default, and `comments.toml` explains each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// The network's genesis file.
    #[default("genesis.json".into())]
    pub genesis: PathBuf,
    /// The opening balances that genesis names.
    #[default("opening-balances.bin".into())]
    pub opening_balances: PathBuf,
    /// This validator's key file.
    #[default("validator.key".into())]
    pub keys: PathBuf,
    /// The folder for all that this validator stores.
    #[default("data".into())]
    pub data: PathBuf,
    /// The mark from before the validator had a signer, if it is not beside the key file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mark: Option<PathBuf>,
    /// A file of handovers that the operator has checked, to start from instead of from genesis.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trusted_handovers: Option<PathBuf>,
    /// Today, after the whole network was down for more than 30 days (T3).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub confirmed_date: Option<Date>,
    /// Whether to tell of the log without witnesses (H11). No file can set it, so it lasts one start.
    #[serde(skip)]
    pub is_alone: bool,
    /// The signer that has the voting key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signer: Option<SignerConfig>,
    /// The links to other validators.
    pub peers: PeersConfig,
    /// The client API.
    pub api: ApiConfig,
    /// Metrics, health and evidence.
    pub admin: AdminConfig,
    /// Where old segments go.
    pub archive: ArchiveConfig,
    /// Reading all history again and again, to find damage.
    pub scrub: ScrubConfig,
    /// Threads and memory.
    pub resources: Resources,
    /// Starting quickly, and joining.
    pub snapshots: SnapshotsConfig,
    /// Logging.
    pub log: LogConfig,
}

/// The `[signer]` table, which has one of these settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SignerConfig {
    /// Where `tidewater signer` listens, on another machine.
    Address(String),
    /// In a test network: the signer's folder. The validator runs that signer, unless it runs already.
    Folder(PathBuf),
}

/// The `[peers]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct PeersConfig {
    /// Where other validators connect.
    #[default((Ipv4Addr::UNSPECIFIED, 7401).into())]
    pub listen: SocketAddr,
    /// The TCP congestion control to ask for. Empty keeps the system's.
    #[default("bbr")]
    pub congestion_control: String,
    /// The peer addresses of some members, from which to learn of handovers if no known one answers.
    pub seeds: Vec<String>,
    /// Where to dial a member, by its name, instead of the address that it has published.
    pub addresses: BTreeMap<String, String>,
}

/// The `[admin]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct AdminConfig {
    /// Where the operator's endpoints listen.
    #[default((Ipv4Addr::LOCALHOST, 7402).into())]
    pub listen: SocketAddr,
    /// Whether look-ups and turns take a login. Left out, they do, unless this port, the API and
    /// every member are on loopback, and `api.open_reads` is left out too.
    pub login: Option<bool>,
}

/// The `[scrub]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScrubConfig {
    /// All history is read at least once in this time.
    pub max_age_s: NonZeroU32,
    /// How many threads share that work.
    pub readers: NonZeroU8,
}

/// The `[resources]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct Resources {
    /// How many cores to plan threads for. Zero means an even share of the machine's.
    pub cores: usize,
    /// How many validators share the machine.
    #[default(1)]
    pub validators_on_machine: usize,
    /// The bound on the process's memory. Zero means what every queue takes at its full size.
    pub memory_mib: u64,
}

/// The `[snapshots]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct SnapshotsConfig {
    /// Older files have it. It has no effect, because the log decides when a checkpoint is taken.
    #[serde(skip_serializing)]
    pub interval_mb: Option<u32>,
    /// How far ahead peers' checkpoints must be for this validator to join from one.
    #[default(60)]
    pub join_lead_s: u32,
}

/// The `[log]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    /// How lines look.
    #[default(LogFormat::Text)]
    pub format: LogFormat,
    /// Which lines appear, in the syntax of `RUST_LOG`, which overrides it.
    #[default("info")]
    pub filter: String,
}

/// How log lines look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// For people.
    Text,
    /// One JSON object a line.
    Json,
}

impl Default for ScrubConfig {
    fn default() -> Self {
        let max_age_s = tidewater_storage::Options::default().max_scrub_age.as_secs() as u32;
        let settings = NonZeroU32::new(max_age_s).zip(NonZeroU8::new(4));
        let (max_age_s, readers) = settings.expect("they are not zero");
        Self { max_age_s, readers }
    }
}

impl Resources {
    /// How many cores to count on, which may be less than one.
    pub fn planned_cores(&self) -> f64 {
        let available = std::thread::available_parallelism().map_or(1, usize::from);
        match self.cores {
            0 => available as f64 / self.validators_on_machine.max(1) as f64,
            cores => cores as f64,
        }
    }
}

impl NodeConfig {
    /// Reads a configuration file. Its relative paths start from the folder that it is in.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = parse_file(path, |text| toml::from_str(text))?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let Self { genesis, opening_balances, keys, data, mark, trusted_handovers, api, .. } =
            &mut config;
        let tls = api.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        let optional = mark.iter_mut().chain(trusted_handovers).chain(tls);
        for path in [genesis, opening_balances, keys, data].into_iter().chain(optional) {
            *path = folder.join(&path);
        }
        if let Some(SignerConfig::Folder(path)) = &mut config.signer {
            *path = folder.join(&path);
        }
        config.archive.resolve_paths(folder);
        Ok(config)
    }

    /// Where the mark was before there was a signer: by default `validator.mark` for `validator.key`.
    pub fn mark_path(&self) -> PathBuf {
        let name = self.keys.file_name().unwrap_or_default().to_string_lossy();
        let beside = || self.keys.with_file_name(name.replacen(".key", "", 1) + ".mark");
        self.mark.clone().unwrap_or_else(beside)
    }

    /// Writes a configuration file in which every setting is explained.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        write_file(path, explain(&toml::to_string(self).in_file(path)?))
    }
}

/// Puts the comment for each table and setting above it.
fn explain(settings: &str) -> String {
    let comments: BTreeMap<String, String> =
        toml::from_str(include_str!("comments.toml")).expect("a test reads the comments");
    let mut table = String::new();
    let mut text = String::new();
    for line in settings.lines().filter(|line| !line.is_empty()) {
        let name = if line.starts_with('[') {
            table = line.trim_matches(['[', ']']).to_owned() + ".";
            table.clone()
        } else {
            table.clone() + line.split(' ').next().unwrap_or_default()
        };
        if let Some(comment) = comments.get(&name) {
            text.push('\n');
            text.extend(
                comment.lines().map(|line| format!("# {line}").trim_end().to_owned() + "\n"),
            );
        }
        text.extend([line, "\n"]);
    }
    text.trim_start().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_default_setting_is_explained() {
        let text = explain(&toml::to_string(&NodeConfig::default()).unwrap());
        let lines: Vec<_> = text.lines().collect();
        for pair in lines.windows(2).filter(|pair| !pair[1].is_empty()) {
            assert!(pair[0].starts_with('#') || pair[1].starts_with('#'), "{}", pair[1]);
        }
    }

    #[test]
    fn the_shipped_example_is_the_defaults_with_its_data_under_var_lib() {
        let mut config =
            NodeConfig { data: "/var/lib/tidewater/data".into(), ..Default::default() };
        config.mark = Some("/var/lib/tidewater-mark/validator.mark".into());
        config.archive.location = "/var/lib/tidewater/archive".into();
        let expected = explain(&toml::to_string(&config).unwrap());
        let shipped = include_str!("../../../deploy/node.toml");
        assert!(shipped == expected, "deploy/node.toml should be:\n{expected}");
    }

    #[test]
    fn a_written_file_reads_back_with_paths_from_its_folder() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.toml");
        let mut config = NodeConfig { data: "/srv/data".into(), ..NodeConfig::default() };
        config.peers.addresses.insert("bank-7".into(), "relay:9000".into());
        config.write(&path).unwrap();
        let read = NodeConfig::read(&path).unwrap();
        assert_eq!(read.keys, folder.path().join("validator.key"));
        assert_eq!((read.data, read.peers, read.api), (config.data, config.peers, config.api));
    }

    #[test]
    fn a_misspelt_setting_is_named() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.toml");
        write_file(&path, "[peers]\nlisen = \"0.0.0.0:1\"").unwrap();
        assert!(NodeConfig::read(&path).unwrap_err().problem.contains("unknown field `lisen`"));
    }
}
