//! The API's certificate, which follows its files, so that a renewal needs no restart.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;

use crate::TlsFiles;

/// How often the files are read again.
const RELOAD_INTERVAL: Duration = Duration::from_secs(10);

/// A TLS file is missing or unusable.
#[derive(Debug, thiserror::Error)]
#[error("the client API cannot use {0}: {1}")]
pub struct TlsError(std::path::PathBuf, String);

/// The certificate that new connections get.
#[derive(Debug)]
pub struct Certificate {
    files: TlsFiles,
    in_use: RwLock<(Arc<CertifiedKey>, SystemTime)>,
}

impl Certificate {
    pub(crate) fn read(files: &TlsFiles) -> Result<Arc<Self>, TlsError> {
        Ok(Arc::new(Self { files: files.clone(), in_use: RwLock::new(read(files)?) }))
    }

    /// When clients begin to refuse it.
    pub fn expiry(&self) -> SystemTime {
        self.in_use.read().1
    }

    pub(crate) fn acceptor(self: Arc<Self>) -> TlsAcceptor {
        let mut config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()
            .expect("the default provider has them")
            .with_no_client_auth()
            .with_cert_resolver(self);
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        TlsAcceptor::from(Arc::new(config))
    }

    /// Never resolves. A renewal that is only half written leaves the former certificate in use.
    pub(crate) async fn follow_files(self: Arc<Self>) {
        loop {
            if self.expiry() < SystemTime::now() {
                let file = self.files.certificate.display();
                tracing::error!(%file, "the client API's certificate has expired; renew it");
            }
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let this = self.clone();
            let reload = move || match read(&this.files) {
                Ok(renewed) => *this.in_use.write() = renewed,
                Err(error) => tracing::warn!(%error, "keeping the certificate that is in use"),
            };
            _ = tokio::task::spawn_blocking(reload).await;
        }
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.in_use.read().0.clone())
    }
}

fn read(
    TlsFiles { certificate, key }: &TlsFiles,
) -> Result<(Arc<CertifiedKey>, SystemTime), TlsError> {
    fn about<E: ToString>(path: &Path) -> impl Fn(E) -> TlsError {
        move |error| TlsError(path.to_owned(), error.to_string())
    }
    let chain: Vec<_> = CertificateDer::pem_file_iter(certificate)
        .and_then(Iterator::collect)
        .map_err(about(certificate))?;
    let leaf = chain.first().ok_or("it holds no certificate").map_err(about(certificate))?;
    let (_, leaf) = x509_parser::parse_x509_certificate(leaf).map_err(about(certificate))?;
    let expiry = leaf.validity().not_after.to_datetime().into();
    let secret = PrivateKeyDer::from_pem_file(key).map_err(about(key))?;
    let certified =
        CertifiedKey::from_der(chain, secret, &default_provider()).map_err(about(key))?;
    Ok((Arc::new(certified), expiry))
}
