//! `tidewater pkcs11`: an outside signer for a key in an HSM.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use cryptoki::context::{self, CInitializeArgs, CInitializeFlags};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::TokenInfo;
use serde_json::json;
use tidewater_protocol::{Digest, WalletId};

use crate::files;
use crate::output::{self, Ending, Output};

const PIN_VARIABLE: &str = "TIDEWATER_PKCS11_PIN";
/// Callers give up after 30 s, and may kill only the shell above this process. It must not keep its turn then.
const TIMEOUT: Duration = Duration::from_secs(35);

/// Since when it has been waiting for the token, or for its turn.
static WAITING_SINCE: Mutex<Option<Instant>> = Mutex::new(None);

#[derive(Args)]
pub struct Pkcs11 {
    /// The HSM's PKCS #11 library, such as /usr/lib/softhsm/libsofthsm2.so.
    #[arg(long, value_name = "FILE")]
    module: PathBuf,
    /// The token's label.
    #[arg(long, value_name = "LABEL")]
    token: String,
    /// The label of an Ed25519 key pair on it.
    #[arg(long)]
    label: String,
    /// A file that holds the user's PIN [default: the variable TIDEWATER_PKCS11_PIN holds it].
    #[arg(long, value_name = "FILE")]
    pin_file: Option<PathBuf>,
    /// Stay logged in, and answer each line of hexadecimal with a line that has its signature.
    #[arg(long)]
    resident: bool,
    /// Print the public key, and sign nothing.
    #[arg(long)]
    public_key: bool,
}

impl Pkcs11 {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        std::thread::spawn(end_if_the_token_hangs);
        let class =
            if self.public_key { ObjectClass::PUBLIC_KEY } else { ObjectClass::PRIVATE_KEY };
        let (session, key) = self.in_turn(|| {
            let session = self.log_in()?;
            self.find(&session, class).map(|key| (session, key))
        })?;
        let plain = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let sign = |message: &[u8]| self.in_turn(|| Ok(session.sign(&plain, key, message)?));
        if self.public_key {
            let attributes =
                self.in_turn(|| Ok(session.get_attributes(key, &[AttributeType::EcPoint])?))?;
            // Some tokens wrap the point in a DER string.
            let key = match &attributes[..] {
                [Attribute::EcPoint(point)] if point.len() <= 34 => point.last_chunk().copied(),
                _ => None,
            };
            let key = WalletId(key.context("it is no Ed25519 key")?);
            output.show(&json!({ "key": key }), key)?;
        } else if self.resident {
            for line in io::stdin().lines() {
                let message =
                    hex::decode(line?).context("a line must be a message in hexadecimal")?;
                writeln!(io::stdout(), "{}", hex::encode(sign(&message)?))?;
            }
        } else {
            let mut message = Vec::new();
            io::stdin().read_to_end(&mut message)?;
            io::stdout().write_all(&sign(&message)?)?;
        }
        Ok(Ending::Success)
    }

    fn in_turn<T>(&self, work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let note = |since| *WAITING_SINCE.lock().expect("nothing panics with it") = since;
        note(Some(Instant::now()));
        let _turn = self.await_turn();
        let result = work();
        note(None);
        result
    }

    /// Some tokens fail under two logins at once. Where no file can be locked, it goes ahead.
    fn await_turn(&self) -> io::Result<File> {
        let pin_file = self.pin_file.as_ref().filter(|it| it.is_file());
        let file = File::open(pin_file.unwrap_or(&self.module))?;
        file.lock().map(|()| file)
    }

    fn log_in(&self) -> anyhow::Result<Session> {
        let pin = match &self.pin_file {
            Some(path) => files::read(path)?,
            None => std::env::var(PIN_VARIABLE)
                .ok()
                .with_context(|| format!("give the PIN in {PIN_VARIABLE}, or with --pin-file"))?,
        };
        let library = context::Pkcs11::new(&self.module)
            .with_context(|| format!("cannot load {}", self.module.display()))?;
        library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
        let mut slots = library.get_slots_with_token()?.into_iter();
        let slot = slots
            .find(|&slot| library.get_token_info(slot).is_ok_and(|it| it.label() == self.token))
            .with_context(|| format!("there is no token with the label {}", self.token))?;
        let session = library.open_ro_session(slot)?;
        let (token, pin) = (library.get_token_info(slot)?, pin.trim_end_matches(['\r', '\n']));
        try_pin(&session, &token, pin).context("cannot log in to the token")?;
        Ok(session)
    }

    fn find(&self, session: &Session, class: ObjectClass) -> anyhow::Result<ObjectHandle> {
        let label = Attribute::Label(self.label.clone().into_bytes());
        let wanted = [Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS), label];
        match &session.find_objects(&wanted)?[..] {
            [key] => Ok(*key),
            keys => {
                bail!("the token has {} Ed25519 keys with the label {}", keys.len(), self.label)
            }
        }
    }
}

fn end_if_the_token_hangs() {
    let since = || *WAITING_SINCE.lock().expect("nothing panics with it");
    while since().is_none_or(|it| it.elapsed() < TIMEOUT) {
        std::thread::sleep(Duration::from_secs(1));
    }
    output::note("the token does not answer\n");
    std::process::exit(1);
}

/// A token locks after a few wrong PINs, and callers ask again and again. So each is tried only once.
fn try_pin(session: &Session, token: &TokenInfo, pin: &str) -> anyhow::Result<()> {
    let advice = "log in once with the token's own tool";
    ensure!(!token.user_pin_final_try(), "one more wrong PIN would lock it; {advice}");
    let path = std::env::home_dir().unwrap_or_default().join(".local/state/tidewater/refused-pins");
    let mut options = File::options();
    options.read(true).append(true).create(true).mode(files::PRIVATE);
    let open = || fs::create_dir_all(path.with_file_name("")).and_then(|()| options.open(&path));

    let (name, hash) =
        (path.display(), Digest::of("pin", &(token.serial_number(), token.label(), pin)));
    ensure!(
        !fs::read(&path).is_ok_and(|it| String::from_utf8_lossy(&it).contains(&hash.to_string())),
        "it has refused this PIN before; if the PIN is right now, delete {name}"
    );
    ensure!(
        !token.user_pin_count_low() || open().and_then(|mut it| writeln!(it)).is_ok(),
        "it has counted a wrong PIN, and another could not be noted in {name}; {advice}"
    );
    let result = session.login(UserType::User, Some(&pin.into()));
    if let Err(Error::Pkcs11(RvError::PinIncorrect, _)) = result {
        // If this fails, the token's count stops the next try.
        _ = open().and_then(|mut it| it.write_all(format!("{hash}\n").as_bytes()));
    }
    Ok(result?)
}
