//! TLS 1.3 with raw public keys (RFC 7250): the roster is the only authority, so there are no
//! certificates to issue, parse or let expire. The application protocol names the network, the key
//! that is called and the lane.

use std::collections::HashSet;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    Error, PeerIncompatible, ServerConfig, SignatureScheme,
};
use tidewater_protocol::Lane;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::socket::{Stream, Transport};

/// The DER that precedes the 32 bytes of an Ed25519 key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// This validator's side of every handshake.
pub(crate) struct Identity {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
    network: [u8; 32],
}

/// Opens one lane to one peer.
pub(crate) struct Connector(TlsConnector);

/// Admits the peers that are meant to dial us, on any lane.
pub(crate) struct Acceptor {
    tls: TlsAcceptor,
    protocols: [Vec<u8>; 3],
}

impl Identity {
    pub(crate) fn new(network: [u8; 32], secret_key: &[u8; 32]) -> Result<Self, Error> {
        let provider = CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..aws_lc_rs::default_provider()
        };
        let secret_key = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, secret_key].concat());
        let key = provider.key_provider.load_private_key(secret_key.into())?;
        let public_key = key.public_key().expect("an Ed25519 key knows its public half").to_vec();
        let key = Arc::new(CertifiedKey::new(vec![public_key.into()], key));
        Ok(Self { provider: Arc::new(provider), key, network })
    }

    pub(crate) fn has_public_key(&self, public_key: &[u8; 32]) -> bool {
        self.public_key() == public_key
    }

    pub(crate) fn public_key(&self) -> &[u8] {
        &self.key.cert[0][PUBLIC_KEY_PREFIX.len()..]
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Vec<u8> {
        let signer = self.key.key.choose_scheme(&[SignatureScheme::ED25519]);
        signer.and_then(|it| it.sign(message).ok()).expect("an Ed25519 key signs any message")
    }

    /// Whether the holder of `key` has signed `message`.
    pub(crate) fn verifies(&self, key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
        let schemes = self.provider.signature_verification_algorithms.mapping.iter();
        let mut ed25519 = schemes.filter(|it| it.0 == SignatureScheme::ED25519).flat_map(|it| it.1);
        ed25519.any(|algorithm| algorithm.verify_signature(key, message, signature).is_ok())
    }

    pub(crate) fn connector(&self, public_key: [u8; 32], lane: Lane) -> Result<Connector, Error> {
        let own_key = AlwaysResolvesClientRawPublicKeys::new(self.key.clone());
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(self.pin([public_key]))
            .with_client_cert_resolver(Arc::new(own_key));
        config.alpn_protocols = vec![self.protocol(&public_key, lane)];
        config.resumption = Resumption::disabled();
        Ok(Connector(Arc::new(config).into()))
    }

    pub(crate) fn acceptor(
        &self,
        peers: impl IntoIterator<Item = [u8; 32]>,
    ) -> Result<Acceptor, Error> {
        let protocols = Lane::ALL.map(|lane| self.protocol(self.public_key(), lane));
        let own_key = OwnKey { key: self.key.clone(), protocols: protocols.clone() };
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(self.pin(peers))
            .with_cert_resolver(Arc::new(own_key));
        config.alpn_protocols = protocols.to_vec();
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Acceptor { tls: Arc::new(config).into(), protocols })
    }

    fn pin(&self, peers: impl IntoIterator<Item = [u8; 32]>) -> Arc<PinnedKeys> {
        Arc::new(PinnedKeys { keys: peers.into_iter().collect(), provider: self.provider.clone() })
    }

    fn protocol(&self, callee: &[u8], lane: Lane) -> Vec<u8> {
        let (network, callee) = (hex::encode(self.network), hex::encode(callee));
        format!("tidewater/4/{network}/{callee}/{}", lane as u8).into_bytes()
    }
}

impl Connector {
    pub(crate) async fn connect(&self, transport: Transport) -> io::Result<Stream> {
        // The key is what is checked. An address as the name keeps it out of the handshake.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        Ok(self.0.connect(name, transport).await.map_err(explain)?.into())
    }
}

/// The key that the peer has proven in the handshake.
pub(crate) fn peers_key(stream: &Stream) -> Option<[u8; 32]> {
    let key = stream.get_ref().1.peer_certificates()?.first()?;
    key.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()
}

/// [`OwnKey`] can say no more than "access denied".
fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(Error::AlertReceived(AlertDescription::AccessDenied)) => {
            io::Error::new(error.kind(), "the validator there has another key, or another genesis")
        }
        _ => error,
    }
}

impl Acceptor {
    pub(crate) async fn accept(
        &self,
        transport: Transport,
    ) -> io::Result<([u8; 32], Lane, Stream)> {
        let stream = Stream::from(self.tls.accept(transport).await?);
        let (peer, session) = (peers_key(&stream), stream.get_ref().1);
        let lane = Lane::ALL
            .into_iter()
            .find(|&lane| session.alpn_protocol() == Some(&self.protocols[lane as usize]));
        let (peer, lane) = peer.zip(lane).ok_or_else(|| io::Error::other("no lane was named"))?;
        Ok((peer, lane, stream))
    }
}

/// Refuses a call that is meant for another key, at its first message and before any cryptography.
///
/// Liars can publish our address as theirs. Their peers' calls then come from honest addresses. If
/// each kept its place for a round trip, they would displace every true handshake.
#[derive(Debug)]
struct OwnKey {
    key: Arc<CertifiedKey>,
    protocols: [Vec<u8>; 3],
}

impl ResolvesServerCert for OwnKey {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_ours = |named: &[u8]| self.protocols.iter().any(|own| own == named);
        hello.alpn()?.any(is_ours).then(|| self.key.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

/// Trusts these Ed25519 keys and nothing else, at either end of a handshake.
#[derive(Debug)]
struct PinnedKeys {
    keys: HashSet<[u8; 32]>,
    provider: Arc<CryptoProvider>,
}

type Verdict = Result<HandshakeSignatureValid, Error>;

impl PinnedKeys {
    fn recognize(&self, key: &CertificateDer<'_>) -> Result<[u8; 32], Error> {
        let pinned = key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| self.keys.get(key));
        pinned.copied().ok_or(Error::InvalidCertificate(CertificateError::UnknownIssuer))
    }

    fn verify(&self, message: &[u8], key: &[u8], signature: &DigitallySignedStruct) -> Verdict {
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &key.into(), signature, algorithms)
    }
}

/// rustls asks the same of a client's and of a server's verifier, in two traits.
macro_rules! signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Verdict {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Verdict {
            self.verify(message, key, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeys {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.recognize(key).map(|_| ServerCertVerified::assertion())
    }

    signature_methods!();
}

impl ClientCertVerifier for PinnedKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.recognize(key).map(|_| ClientCertVerified::assertion())
    }

    signature_methods!();
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::socket::transport;

    /// An impostor answers whichever key is called, so only the caller's own check keeps it out.
    #[tokio::test]
    async fn a_caller_refuses_another_key_that_answers_in_its_peers_name() {
        let [caller, peer, impostor] =
            [0, 1, 2].map(|it| Identity::new([7; 32], &[it; 32]).unwrap());
        let key_of = |it: &Identity| it.public_key().try_into().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (answering, is_taken) in [(&peer, true), (&impostor, false)] {
            let Acceptor { tls, protocols } = peer.acceptor([key_of(&caller)]).unwrap();
            let mut config = ServerConfig::clone(tls.config());
            config.cert_resolver = Arc::new(OwnKey { key: answering.key.clone(), protocols });
            let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (far, _) = listener.accept().await.unwrap();
            let connector = caller.connector(key_of(&peer), Lane::Control).unwrap();
            let answer = TlsAcceptor::from(Arc::new(config)).accept(far);
            let (called, _) = tokio::join!(connector.connect(transport(near).unwrap()), answer);
            assert_eq!(called.is_ok(), is_taken);
        }
    }
}
